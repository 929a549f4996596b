//! Faults that wait for a node to reach a marked path, and strike it there. Chance alone seldom
//! lands inside a snapshot's transfer, or between the taking of a read and its answer.

use stratum_types::NodeId;

use super::Nemesis;
use crate::ms;

impl Nemesis {
    /// Now and then ends the process that marks `path`, and marks `fault` if it does.
    pub async fn crash_at(self, path: &'static str, fault: &'static str) {
        loop {
            let node = self.lie_in_wait(path).await;
            if self.sim().chance(0.15) {
                self.announce(fault, node);
                self.cluster.hold_down(node, self.outage());
                match self.sim().chance(0.5) {
                    true => self.cluster.machine(node).kill(),
                    false => self.cluster.machine(node).lose_power(),
                }
                self.sim().sleep(self.outage()).await;
            }
        }
    }

    /// Now and then cuts every node's power, soon after one of them marks `path`.
    pub async fn black_out_after(self, path: &'static str) {
        loop {
            self.lie_in_wait(path).await;
            if self.sim().chance(0.15) {
                self.sim().sleep(self.up_to(ms(20))).await;
                self.cut_power(&self.cluster.nodes).await;
            }
        }
    }

    /// Now and then pauses the process that marks `path`, within its next few steps. Half of the
    /// time it wakes cut off, with only its clock to warn it.
    pub async fn pause_at(self, path: &'static str, fault: &'static str) {
        loop {
            self.sim().sleep(self.up_to(ms(5000))).await;
            let (node, length) = (self.lie_in_wait(path).await, self.span(ms(200), ms(3200)));
            self.announce(fault, (node, length));
            self.cluster.machine(node).pause_after(self.sim().below(10) as u32);
            let waking = async {
                self.sim().sleep(length).await;
                self.cluster.machine(node).resume();
            };
            let parting = async {
                if self.sim().chance(0.5) {
                    self.isolate(node, length + self.span(ms(10), ms(1000))).await;
                }
            };
            futures::join!(waking, parting);
        }
    }

    async fn lie_in_wait(&self, path: &'static str) -> NodeId {
        let name = self.sim().next_mark(path).await.name();
        let marker = self.cluster.nodes.iter().find(|node| node.to_string() == name);
        *marker.expect("only nodes mark the paths that are waited at")
    }
}
