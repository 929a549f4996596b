//! Reads of one replica that have passed one barrier.

use std::collections::VecDeque;

use stratum_host::Instant;
use stratum_stack::{Abort, Database, Failure, Handle, HeldView, Place, Position, View};
use stratum_types::LogId;

use super::{Aside, Outlet, Read, Work, failure_of};

/// What reads are to see. It is no view, since a client may take for ever to read its replies, and
/// a view keeps old data.
#[derive(Clone)]
pub(crate) enum Source {
    /// Any view from this position on.
    From(Position),
    /// The same, for a read of one place that need not wait for the intent there.
    PastIntent(Position),
    Exactly(HeldView),
}

/// What is known of a group's reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Untried,
    /// Their rows have been brought into memory.
    Warmed,
    /// They have proved too long for the caller's thread.
    Long,
}

pub(crate) struct Group<D: Database, W> {
    pub replica: Handle<D>,
    pub source: Source,
    pub stage: Stage,
    pub reads: VecDeque<Read<W>>,
}

impl Source {
    pub(super) fn view<D: Database>(&self, replica: &Handle<D>) -> Result<View, Failure> {
        match self {
            Self::From(position) | Self::PastIntent(position) => replica.read_again(*position),
            Self::Exactly(held) => held.view(),
        }
    }
}

impl<D: Database, W: Work> Group<D, W> {
    pub(super) fn with(&self, stage: Stage, reads: VecDeque<Read<W>>) -> Self {
        Self { replica: self.replica.clone(), source: self.source.clone(), stage, reads }
    }

    /// Splits off up to `count` of its first reads, if any are left.
    pub(super) fn take(&mut self, count: usize) -> Option<Self> {
        let reads = match self.reads.len() {
            0 => return None,
            left if left <= count => std::mem::take(&mut self.reads),
            _ => self.reads.drain(..count).collect(),
        };
        Some(self.with(self.stage, reads))
    }

    /// When its first read reached the node.
    pub(super) fn arrived(&self, now: Instant) -> Instant {
        self.reads.front().and_then(|read| read.owed.arrived).unwrap_or(now)
    }

    /// Fails all of the reads if there is none. Those that it may not answer are taken out: a shard
    /// keeps the rows that it has given away for a while, and they grow stale. So are those that must wait for a
    /// transaction.
    pub(super) fn view(
        &mut self,
        outlet: &mut impl Outlet<W>,
        moved: &mut Vec<(LogId, Read<W>)>,
        aside: &mut Vec<Aside<D, W>>,
    ) -> Option<View> {
        let view = self.source.view(&self.replica).map_err(|why| self.fail(&why, outlet)).ok()?;
        let ownership = view.ownership();
        let is_own = |read: &Read<W>| read.work.must_own().is_none_or(|it| ownership.owns(it));
        if !ownership.is_undivided() && !self.reads.iter().all(is_own) {
            let (own, foreign): (_, VecDeque<_>) = self.reads.drain(..).partition(is_own);
            let shard = self.replica.replica().shard();
            moved.extend(foreign.into_iter().map(|read| (shard, read)));
            self.reads = own;
        }
        if view.has_holds() && self.reads.iter().any(|read| self.held(read, &view).is_some()) {
            for read in std::mem::take(&mut self.reads) {
                match self.held(&read, &view) {
                    Some(place) => {
                        aside.push(Aside::Held(self.with(Stage::Untried, [read].into()), place))
                    }
                    None => self.reads.push_back(read),
                }
            }
        }
        Some(view)
    }

    /// A place that the read must wait for.
    fn held(&self, read: &Read<W>, view: &View) -> Option<Place> {
        let Source::From(barrier) = self.source else { return None };
        let (first, is_held) =
            (read.work.must_own()?, |it: &Place| view.is_held_before(*it, barrier));
        match read.work.reads_up_to() {
            Some(last) => {
                view.held_within(first.dataset, first.hash..=last).into_iter().find(is_held)
            }
            None => Some(first).filter(is_held),
        }
    }

    pub(super) fn answer(
        &self,
        read: Read<W>,
        found: Result<W::Output, Abort<Failure>>,
        outlet: &mut impl Outlet<W>,
    ) {
        outlet.answer(read, found.map_err(|abort| failure_of(abort, &self.replica)));
    }

    pub(super) fn fail(&mut self, why: &Failure, outlet: &mut impl Outlet<W>) {
        self.reads.drain(..).for_each(|read| outlet.answer(read, Err(why.clone())));
    }

    pub(super) fn shed(&mut self, outlet: &mut impl Outlet<W>) {
        self.reads.drain(..).for_each(|read| outlet.shed(read.owed));
    }
}
