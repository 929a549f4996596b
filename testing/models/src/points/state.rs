//! The writes, the logs and the taker.

use stateright::Representative;

pub(super) const NODES: usize = 2;
pub(super) const CHILD: usize = 2;
pub(super) const MAP: usize = 3;

/// A bit for each write.
type Writes = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stamp {
    #[default]
    None,
    Before(u8),
    After(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    #[default]
    Unmade,
    Made,
    Sent(Stamp),
    Committed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Write {
    pub stage: Stage,
    pub node: usize,
    pub depends_on: Writes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    #[default]
    Idle,
    Open,
    Holding,
    MapRead,
    Struck,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cut {
    pub position: usize,
    pub is_behind: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) writes: [Write; 4],
    /// Each entry is a write's index, and its stamp.
    pub(super) logs: [Vec<(usize, Stamp)>; 4],
    pub(super) number: u8,
    pub(super) phase: Phase,
    /// These two are followed only in a calm scene.
    pub(super) is_alert: [bool; NODES],
    pub(super) has_reported: [bool; NODES],
    pub(super) lows: [usize; MAP],
    pub(super) cuts: [Option<Cut>; 4],
    /// What was committed when the point was begun, which `backup wait` promises.
    pub(super) promised: Writes,
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

fn writes_of(entries: &[(usize, Stamp)]) -> Writes {
    entries.iter().map(|(write, _)| 1 << write).sum()
}

impl State {
    pub(super) fn committed(&self) -> Writes {
        self.logs.iter().map(|log| writes_of(log)).sum()
    }

    fn cut_logs(&self) -> impl Iterator<Item = (&[(usize, Stamp)], Cut)> {
        self.logs.iter().zip(self.cuts).filter_map(|(log, cut)| Some((&log[..], cut?)))
    }

    pub(super) fn held(&self) -> Writes {
        self.cut_logs().map(|(log, cut)| writes_of(&log[..cut.position])).sum()
    }

    /// On the shards that are not marked as behind.
    pub(super) fn lacked(&self) -> Writes {
        let exact = self.cut_logs().filter(|(_, cut)| !cut.is_behind);
        exact.map(|(log, cut)| writes_of(&log[cut.position..])).sum()
    }

    /// What the point's writes depend on.
    pub(super) fn needed(&self) -> Writes {
        let held =
            self.writes.iter().enumerate().filter(|(index, _)| self.held() >> index & 1 == 1);
        held.fold(0, |all, (_, write)| all | write.depends_on)
    }

    pub(super) fn has_shard_behind(&self) -> bool {
        self.cut_logs().any(|(_, cut)| cut.is_behind)
    }
}
