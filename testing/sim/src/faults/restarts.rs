//! Restarts that a bare majority must get over by itself.

use std::time::Duration;

use stratum_types::NodeId;

use super::Nemesis;
use crate::meta::site::Site;
use crate::ms;

/// The MetaStore's members have checked their tokens by then, whatever came late.
const CALM: Duration = ms(7000);
/// Enough to notice the dead, elect a leader, and seal them out once patience has ended.
const SEALING_OUT_TIME_MAX: Duration = ms(6000);

impl Nemesis {
    /// Takes two nodes of a healthy cluster out until they are brought back, and may restart the
    /// rest. Returns the rest, which must serve.
    pub async fn leave_bare_majority(&self, site: &Site) -> Vec<NodeId> {
        let (sim, scene) = (self.sim(), self.sim().below(3));
        if scene == 0 {
            return self.take_out_minority();
        }
        sim.sleep(CALM).await;
        let survivors = self.take_out_minority();
        let mut restarted = survivors.clone();
        sim.shuffle(&mut restarted);
        restarted.truncate(1 + sim.below(3) as usize);
        let (first, machine) = (restarted[0], self.cluster.machine(restarted[0]));
        if scene == 1 {
            self.announce("fault.kill_beside_the_newly_dead", &restarted);
            restarted.iter().for_each(|&node| self.cluster.machine(node).kill());
        } else {
            let copy = machine.copy_disk();
            sim.sleep(site.settings.seal_out_after + SEALING_OUT_TIME_MAX).await;
            self.announce("fault.power_loss_beside_the_long_dead", &restarted);
            restarted.iter().for_each(|&node| self.cluster.machine(node).lose_power());
            if sim.chance(0.5) {
                self.note_harm("fault.old_disk_beside_the_long_dead", first);
                machine.restore_disk(&copy);
            }
        }
        let is_starting = |node: &&NodeId| {
            !self.cluster.machine(**node).is_up() || self.cluster.system.awaited(**node).is_some()
        };
        let awaited = || {
            restarted
                .iter()
                .filter(is_starting)
                .map(|&it| format!("{it}: {:?}", self.cluster.system.awaited(it)))
                .collect()
        };
        self.cluster.expect_progress("the restarted are healthy beside two dead", awaited).await;
        survivors
    }
}
