//! Tells nodes that are dead from those that are restarting, and both from an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::NodeId;

use crate::map::Roll;

/// More than one node in this many, gone at once, is a zone, a switch or a restart. They will most
/// likely be back before their shards could be copied, and the rest have enough to do meanwhile.
const OUTAGE_SHARE: usize = 4;
/// Any two nodes may die together, however small the cluster.
const OUTAGE_MIN: usize = 3;
/// How many times longer than a death an outage is waited out.
const OUTAGE_PATIENCE: u32 = 30;

/// A new controller starts with none, so it only ever waits longer than it need have.
#[derive(Default)]
pub(super) struct Absences {
    since: BTreeMap<NodeId, Instant>,
    is_outage: bool,
}

impl Absences {
    /// `down` is of `nodes` on the map in all.
    pub fn observe(&mut self, now: Instant, down: &BTreeSet<NodeId>, nodes: usize, roll: &Roll) {
        let missed = down.iter().filter(|&&node| !roll.is_leaving(node)).count();
        let staying = nodes.saturating_sub(roll.draining.union(&roll.lost).count());
        let is_outage = is_outage(missed, staying);
        // The last to come back from an outage are late, not dead.
        let has_ended = std::mem::replace(&mut self.is_outage, is_outage) && !is_outage;
        self.since.retain(|node, _| down.contains(node) && !has_ended);
        down.iter().for_each(|&node| _ = self.since.entry(node).or_insert(now));
    }

    pub fn is_outage(&self) -> bool {
        self.is_outage
    }

    pub fn down_for(&self, now: Instant, time: Duration) -> impl Iterator<Item = NodeId> {
        self.since.iter().filter(move |(_, since)| now - **since >= time).map(|(&node, _)| node)
    }

    /// Who has been down for less time than an outage is given.
    pub fn awaited(&self, now: Instant, patience: Duration) -> impl Iterator<Item = NodeId> {
        let is_recent = move |since: Instant| now - since < patience * OUTAGE_PATIENCE;
        self.since.iter().filter(move |(_, since)| is_recent(**since)).map(|(&node, _)| node)
    }

    /// Who is to be replaced: those who were and are still down, and those who have outstayed
    /// `patience`.
    pub fn lost(&self, now: Instant, patience: Duration, roll: &Roll) -> BTreeSet<NodeId> {
        let patience = if self.is_outage { patience * OUTAGE_PATIENCE } else { patience };
        let still = roll.lost.iter().copied().filter(|node| self.since.contains_key(node));
        still.chain(self.down_for(now, patience)).collect()
    }
}

fn is_outage(missed: usize, staying: usize) -> bool {
    missed >= OUTAGE_MIN && missed * OUTAGE_SHARE > staying
}

/// How long nodes must be down to be replaced, while so many are `missed` of those that are `staying`.
pub(crate) fn repair_delay(missed: usize, staying: usize, replace_after: Duration) -> Duration {
    replace_after * if is_outage(missed, staying) { OUTAGE_PATIENCE } else { 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 nodes are lost, after so many are down for so many seconds, in turn.
    fn lost_after(phases: &[(u32, u64)]) -> usize {
        let (mut absences, mut roll, mut now) =
            (Absences::default(), Roll::default(), Instant::default());
        for &(down, seconds) in phases {
            let down = (1..=down).map(NodeId).collect();
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                absences.observe(now, &down, 1000, &roll);
                roll.lost = absences.lost(now, Duration::from_secs(60), &roll);
            }
        }
        roll.lost.len()
    }

    #[test]
    fn a_tenth_of_the_nodes_are_replaced_but_not_at_once_nor_after_they_return() {
        assert_eq!(lost_after(&[(100, 59)]), 0);
        assert_eq!(lost_after(&[(100, 59), (0, 1), (100, 59)]), 0);
        assert_eq!(lost_after(&[(100, 61)]), 100);
        assert_eq!(lost_after(&[(100, 61), (30, 1)]), 30);
    }

    #[test]
    fn an_outage_is_waited_out_and_so_are_its_stragglers_but_not_for_ever() {
        assert_eq!(lost_after(&[(333, 1700)]), 0);
        assert_eq!(lost_after(&[(900, 600), (200, 30), (10, 29)]), 0);
        assert_eq!(lost_after(&[(900, 600), (10, 61)]), 10);
        assert_eq!(lost_after(&[(333, 1802)]), 333);
    }
}
