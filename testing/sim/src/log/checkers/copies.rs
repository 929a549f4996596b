//! Entries are really on disks. These look at what would survive a loss of power, and take no
//! node's word for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_host::sim::{Sim, SimMachine};
use stratum_types::{NodeId, Position};

use super::{CheckResult, Checker, Entry, Event, require};
use crate::faults::HarmedDisks;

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
    fn observe(&mut self, event: Event) -> CheckResult {
        if let Event::Offered(entry) = event {
            self.offered.insert(entry, self.sim.elapsed());
        }
        let Some((entry, at)) = event.placement() else { return Ok(()) };
        let Some(offered) = self.offered.remove(&entry) else { return Ok(()) };

        let excused = self.harmed_disks.since(offered);
        let has_saved = |machine: &SimMachine| {
            machine
                .saved_since(offered)
                .iter()
                .any(|file| Entry::all_in(file).any(|it| it == entry))
        };
        let holders = self.machines.iter().filter(|(n, it)| excused.contains(n) || has_saved(it));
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
    let files = server.saved_since(Duration::ZERO);
    let saved: BTreeSet<Entry> = files.iter().flat_map(|file| Entry::all_in(file)).collect();
    let (at, _) = entries.into_iter().find(|(_, entry)| !saved.contains(entry))?;
    Some(format!("{} has no copy of position {at}", server.name()))
}
