//! Processes that die, stop for a while, or misjudge the time.

use stratum_types::NodeId;

use super::Nemesis;
use crate::ms;

/// The 1% that leases allow for.
const DRIFT_PPM_MAX: u64 = 10_000;
const DAY_MS: u64 = 86_400_000;

impl Nemesis {
    pub(super) fn kill(&self) {
        let node = self.victim();
        self.announce("fault.kill", node);
        self.cluster.hold_down(node, self.outage());
        self.cluster.machine(node).kill();
    }

    /// Blocking work takes no time here, so each node is given a moment to be caught inside some.
    pub(super) async fn cut_power(&self, nodes: &[NodeId]) {
        let of_all = nodes.len() == self.cluster.nodes.len();
        self.announce(if of_all { "fault.power_loss_of_all" } else { "fault.power_loss" }, nodes);
        for &node in nodes {
            self.cluster.hold_down(node, self.outage());
            self.cluster.machine(node).lose_power_after_disk_calls(1);
        }
        self.sim().sleep(self.up_to(ms(20))).await;
        nodes.iter().for_each(|&node| self.cluster.machine(node).lose_power());
    }

    /// The victim may have just been started, so this strikes recovery too.
    pub(super) fn crash_while_writing(&self) {
        let (node, calls) = (self.victim(), self.sim().below(12) as u32);
        self.announce("fault.crash_while_writing", node);
        self.cluster.hold_down(node, self.outage());
        if self.sim().chance(0.3) {
            self.cluster.machine(node).kill_after_disk_calls(calls);
        } else {
            self.cluster.machine(node).lose_power_after_disk_calls(calls);
        }
    }

    pub(super) async fn pause(&self) {
        let (node, length) = (self.victim(), self.outage());
        self.announce("fault.pause", (node, length));
        let machine = self.cluster.machine(node);
        machine.pause_after(self.sim().below(40) as u32);
        self.sim().sleep(length).await;
        machine.resume();
    }

    pub(super) async fn freeze(&self) {
        let (node, length) = (self.victim(), self.outage());
        self.announce("fault.freeze", (node, length));
        self.cluster.machine(node).freeze();
        self.sim().sleep(length).await;
        self.cluster.machine(node).resume();
    }

    pub(super) fn change_clock(&self) {
        let around_zero = |most| self.sim().below(2 * most + 1) as i64 - most as i64;
        let (node, drift, step) = (self.victim(), around_zero(DRIFT_PPM_MAX), around_zero(DAY_MS));
        self.announce("fault.clock_change", (node, drift, step));
        self.cluster.machine(node).set_drift(drift as i32);
        self.cluster.machine(node).step_wall_clock(step);
    }
}
