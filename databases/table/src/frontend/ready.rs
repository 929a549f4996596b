//! The reads of one stream that have passed their barriers. Small ones overtake large ones, and
//! those that wait for the disk.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::{Congestion, Instant, Wait};
use stratum_stack::{Handle, Position, View};
use stratum_types::LogId;

use super::outbox::{BATCH_BYTES_MAX, Outbox};
use super::reads::{Read, Slow};
use super::translate;
use super::warming::{GETS_A_THREAD, Warmed};
use crate::Table;

/// With this many waiting, the stream takes no more calls.
const SLOW_WAITING_MAX: usize = 2048;
const LARGE_A_TURN_MAX: usize = 128;
const LARGE_WAIT_TOLERATED: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Ready {
    small: VecDeque<Group>,
    /// Scans, and gets that found a large row, with when they were set aside.
    large: VecDeque<(Group, Instant)>,
    large_waiting: usize,
    congestion: Congestion,
    /// Gets whose rows are on the disk, for the exchange to have warmed.
    pub cold: Vec<Group>,
    /// Those, and the ones that it has not given back yet.
    cold_waiting: usize,
    /// A scan for the exchange to run on another thread. Large reads wait until it is answered.
    pub long_scan: Option<(Handle<Table>, View, Read)>,
    pub awaits_long_scan: bool,
    /// Reads whose shard has given their place away, for the exchange to send on.
    pub misrouted: Vec<(LogId, Read)>,
}

/// Reads of one shard. They keep a position and not a view, since a client may take for ever to
/// read its replies, and a view keeps old data. Any later view does as well.
pub(super) struct Group {
    pub replica: Handle<Table>,
    pub position: Position,
    pub reads: VecDeque<Read>,
}

impl Ready {
    /// `view` was taken after all of the reads arrived.
    pub fn add(&mut self, replica: Handle<Table>, view: &View, reads: Vec<Read>) {
        replica.count_reads(reads.len());
        self.small.push_back(Group { replica, position: view.position(), reads: reads.into() });
    }

    /// Takes back cold gets. They are answered as large ones are, so none is set aside twice.
    pub fn add_warmed(&mut self, warmed: Warmed, outbox: &mut Outbox, now: Instant) {
        let Warmed { group, is_shed } = warmed;
        self.cold_waiting -= group.reads.len();
        if is_shed {
            group.reads.into_iter().for_each(|read| outbox.shed_owed(read.owed));
        } else {
            self.large_waiting += group.reads.len();
            self.large.push_back((group, now));
        }
    }

    pub fn has_room(&self) -> bool {
        self.small.is_empty() && self.large_waiting + self.cold_waiting < SLOW_WAITING_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && (self.large.is_empty() || self.awaits_long_scan)
    }

    /// Fills the outbox with small replies, and adds as much again of large ones.
    pub fn answer(&mut self, outbox: &mut Outbox, now: Instant) {
        while !outbox.is_full()
            && let Some(group) = self.small.front_mut()
        {
            let (large, mut cold) = group.answer_small(outbox, &mut self.misrouted);
            if !large.is_empty() {
                self.large_waiting += large.len();
                self.large.push_back((group.with(large), now));
            }
            self.cold_waiting += cold.len();
            while !cold.is_empty() {
                self.cold.push(group.with(cold.drain(..cold.len().min(GETS_A_THREAD)).collect()));
            }
            self.small.pop_front_if(|group| group.reads.is_empty());
        }
        self.answer_large(outbox, now);
    }

    fn answer_large(&mut self, outbox: &mut Outbox, now: Instant) {
        let (bytes_max, mut left) = (outbox.bytes() + BATCH_BYTES_MAX, LARGE_A_TURN_MAX);
        while let Some((group, arrived)) = self.large.front_mut().filter(|_| !self.awaits_long_scan)
        {
            self.large_waiting -= group.reads.len();
            if self.congestion.must_shed(Wait { arrived: *arrived, now }, LARGE_WAIT_TOLERATED) {
                group.reads.drain(..).for_each(|read| outbox.shed_owed(read.owed));
            } else if let Some(view) = group.view(outbox, &mut self.misrouted) {
                while left > 0
                    && outbox.bytes() < bytes_max
                    && let Some(read) = group.reads.pop_front()
                {
                    left -= 1;
                    if let Some(scan) = read.answer(&group.replica, &view, outbox) {
                        self.long_scan = Some((group.replica.clone(), view.clone(), scan));
                        self.awaits_long_scan = true;
                        break;
                    }
                }
            }
            self.large_waiting += group.reads.len();
            if self.large.pop_front_if(|(group, _)| group.reads.is_empty()).is_none() {
                return;
            }
        }
    }
}

impl Group {
    fn with(&self, reads: VecDeque<Read>) -> Self {
        Self { replica: self.replica.clone(), position: self.position, reads }
    }

    fn set_aside_foreign(&mut self, view: &View, misrouted: &mut Vec<(LogId, Read)>) {
        let ownership = view.ownership();
        let is_own = |read: &Read| ownership.owns(read.place());
        if !ownership.is_undivided() && !self.reads.iter().all(is_own) {
            let (own, foreign): (_, VecDeque<_>) = self.reads.drain(..).partition(is_own);
            let shard = self.replica.replica().shard();
            misrouted.extend(foreign.into_iter().map(|read| (shard, read)));
            self.reads = own;
        }
    }

    /// Goes on until the outbox is full, and returns the reads that it found to be large, and cold.
    fn answer_small(
        &mut self,
        outbox: &mut Outbox,
        misrouted: &mut Vec<(LogId, Read)>,
    ) -> (VecDeque<Read>, VecDeque<Read>) {
        let (mut large, mut cold) = (VecDeque::new(), VecDeque::new());
        let Some(view) = self.view(outbox, misrouted) else { return (large, cold) };
        while !outbox.is_full()
            && let Some(read) = self.reads.pop_front()
        {
            match read.answer_if_quick(&self.replica, &view, outbox) {
                Some(Slow::Large(read)) => large.push_back(read),
                Some(Slow::Cold(read)) => cold.push_back(read),
                None => {}
            }
        }
        (large, cold)
    }

    /// Fails all of the reads if there is none. Those that it may not answer are taken out.
    fn view(&mut self, outbox: &mut Outbox, misrouted: &mut Vec<(LogId, Read)>) -> Option<View> {
        let failed = |failure| {
            let failure = translate(failure);
            self.reads.drain(..).for_each(|read| outbox.fail(read.owed, failure.clone()));
        };
        let view = self.replica.read_again(self.position).map_err(failed).ok()?;
        self.set_aside_foreign(&view, misrouted);
        Some(view)
    }
}
