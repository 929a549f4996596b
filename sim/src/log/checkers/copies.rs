//! Entries are really on disks. These look at what would survive a loss of power, and take no
//! node's word for it.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::sim::{Sim, SimMachine};
use stratum_types::{NodeId, Position};

use super::{Checker, Entry, Event, Verdict, require};
use crate::faults::HarmedDisks;

/// Searching the disks is slow, so one entry in this many is looked for.
const SAMPLE_GAP: u64 = 4;

/// Nothing is acknowledged, or shown to a reader, before a majority has saved it.
pub struct AckedByMajority {
    sim: Sim,
    machines: Vec<(NodeId, SimMachine)>,
    majority: usize,
    harmed_disks: HarmedDisks,
    /// When each entry that nobody has seen in the log yet was offered.
    offered: BTreeMap<Entry, Duration>,
}

impl AckedByMajority {
    pub fn new(sim: &Sim, nodes: &[NodeId], majority: usize, harmed_disks: HarmedDisks) -> Self {
        let machines = nodes.iter().map(|&node| (node, sim.machine(&node.to_string()))).collect();
        Self { sim: sim.clone(), machines, majority, harmed_disks, offered: BTreeMap::new() }
    }
}

impl Checker for AckedByMajority {
    fn observe(&mut self, event: Event) -> Verdict {
        if let Event::Offered(entry) = event {
            self.offered.insert(entry, self.sim.elapsed());
        }
        let sampled = |(_, at): &(Entry, Position)| at.0.is_multiple_of(SAMPLE_GAP);
        let Some((entry, at)) = event.placement().filter(sampled) else { return Ok(()) };
        let Some(offered) = self.offered.remove(&entry) else { return Ok(()) };

        let (tag, excused) = (entry.tag(), self.harmed_disks.since(offered));
        let holders =
            self.machines.iter().filter(|(n, it)| excused.contains(n) || it.has_saved(&tag));
        let holders: Vec<_> = holders.map(|(node, _)| node).take(self.majority).collect();
        require(holders.len() == self.majority, || {
            format!("{entry:?} was shown at {at} while only {holders:?} could have saved it")
        })
    }
}

/// The first of `entries` that `server` has not saved. In a healthy cluster there is none.
pub fn copies_missing(
    server: &SimMachine,
    entries: impl IntoIterator<Item = (Position, Entry)>,
) -> Option<String> {
    let mut sample = entries.into_iter().step_by(SAMPLE_GAP as usize);
    let (at, _) = sample.find(|(_, entry)| !server.has_saved(&entry.tag()))?;
    Some(format!("{} has no copy of position {at}", server.name()))
}
