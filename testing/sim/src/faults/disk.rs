//! Disks that are slow, hang or refuse, but do not lie.

use std::ops::Range;
use std::time::Duration;

use stratum_types::NodeId;

use super::Nemesis;
use crate::ms;

pub(crate) const USUAL_LATENCY: Range<Duration> = Duration::from_micros(100)..ms(2);

impl Nemesis {
    pub(super) async fn slow_disk(&self) {
        let (node, slowest, length) = (self.victim(), self.span(ms(10), ms(2500)), self.outage());
        self.announce("fault.slow_disk", (node, slowest, length));
        self.cluster.machine(node).set_disk_latency(slowest / 4..slowest);
        self.sim().sleep(length).await;
        self.cluster.machine(node).set_disk_latency(USUAL_LATENCY);
    }

    pub(super) async fn fill_disk(&self) {
        let node = self.victim();
        self.cluster.machine(node).set_disk_full(true);
        self.mend_later("fault.full_disk", node).await;
    }

    pub(super) async fn fail_syncs(&self, node: NodeId) {
        self.cluster.machine(node).set_sync_failing(true);
        self.mend_later("fault.failing_sync", node).await;
    }

    /// On every node at once, as when the disks' network changes paths. It harms no copy.
    pub(super) fn fail_reads(&self) {
        let count = *self.sim().pick(&[1, 1, 4]);
        self.announce("fault.failing_reads", count);
        self.cluster.nodes.iter().for_each(|&node| self.cluster.machine(node).fail_reads(count));
    }

    pub(super) async fn hang_disk(&self) {
        let node = self.victim();
        self.cluster.machine(node).set_disk_hung(true);
        self.mend_later("fault.hung_disk", node).await;
    }

    /// Most nodes are left to heal by themselves. A restart keeps the page cache, in which a failed
    /// sync may have left bytes that look saved and are not.
    async fn mend_later(&self, mark: &'static str, node: NodeId) {
        let length = self.outage() * if self.sim().chance(0.5) { 1 } else { 3 };
        self.announce(mark, (node, length));
        if self.sim().chance(0.3) {
            self.to_restart.lock().insert(node);
        }
        self.sim().sleep(length).await;
        self.mend_disk(node);
    }

    pub(super) fn mend_disk(&self, node: NodeId) {
        let machine = self.cluster.machine(node);
        machine.set_disk_full(false);
        machine.set_sync_failing(false);
        machine.fail_reads(0);
        machine.set_disk_hung(false);
        machine.set_disk_latency(USUAL_LATENCY);
        if self.to_restart.lock().remove(&node) {
            tracing::info!("restarting {node}, whose disk is mended");
            machine.kill();
        }
    }
}
