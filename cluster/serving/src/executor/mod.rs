//! Runs reads that have passed their barriers, in batches. A lone read is a batch of one.
//!
//! ```text
//! small  tried at once, in order, on the caller's thread
//! large  those that said or proved so; they are tried here too, but after the small ones
//! cold   their rows are brought into memory on another thread, and they come back as large ones
//! long   run on another thread, one at a time
//! held   wait for a transaction to end or to prove undecided, and come back as small ones
//! ```

mod alone;
mod aside;
mod group;
mod large;

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::Host;
use stratum_stack::{
    Abort, BriefReader, Database, Failure, FailureKind, Fault, Handle, Place, Slow, View,
};
use stratum_types::LogId;

pub(crate) use self::alone::Closure;
pub(crate) use self::aside::{Aside, Back};
pub(crate) use self::group::Source;
use self::group::{Group, Stage};
use self::large::Large;
use crate::Owed;
use crate::limits::{SMALL_BYTES_MAX, TURN_BYTES_MAX, is_turn_full};

/// With this many waiting, it has no room for more calls of any kind. Only a burst brings so many,
/// since an overload is refused sooner.
const SLOW_WAITING_MAX: usize = 16_384;
const LARGE_A_TURN_MAX: usize = 128;
/// A small read waits about this long for each other stream that has large ones.
const LARGE_TURN_TIME: Duration = Duration::from_micros(200);
const PREFETCHED_TOGETHER: usize = 16;

/// A [`Query`](crate::Query), or a [`Closure`] that never leaves this node.
pub(crate) trait Work: Clone + Send + Sync + 'static {
    type Output: Send + 'static;

    fn run(&self, view: &View) -> Result<Self::Output, Fault>;

    /// A read changes nothing, so its panic fails only its call.
    fn run_contained(&self, view: &View, host: &Host) -> Result<Self::Output, Abort<Failure>> {
        let panicked = |why| FailureKind::Invalid.because(format!("the query panicked: {why}"));
        Ok(host
            .contain_panic(|| self.run(view))
            .map_err(|why| Abort::Rejected(panicked(why)))??)
    }

    /// The part of a dataset that its view must own.
    fn must_own(&self) -> Option<Place>;

    /// As [`Query::last_hash`](crate::Query::last_hash).
    fn reads_up_to(&self) -> Option<u64> {
        None
    }

    /// Whether it lets small reads go first, before it has run or once it has kept so many bytes.
    fn gives_way(&self, bytes_kept: Option<usize>) -> bool;

    /// Whether it outwaits an overloaded disk, since its caller cannot be told to back off.
    fn must_wait(&self) -> bool {
        false
    }

    /// A key that it will get.
    fn key(&self) -> Option<impl AsRef<[u8]>>;

    /// What to charge for its output, which it has just read from `view`.
    fn bytes_of(&self, output: &Self::Output, view: &View) -> usize;
}

pub(crate) struct Read<W> {
    pub owed: Owed,
    pub work: W,
}

/// Where reads end.
pub(crate) trait Outlet<W: Work> {
    fn answer(&mut self, read: Read<W>, answer: Result<W::Output, Failure>);
    /// As [`Replies::answer_in_place`](crate::Replies::answer_in_place). It gives the read back if not.
    fn answer_in_place(&mut self, read: Read<W>, _: &View) -> Option<Read<W>> {
        Some(read)
    }
    fn shed(&mut self, owed: Owed);
    /// As [`Replies::waiting`](crate::Replies::waiting).
    fn waiting(&self) -> (usize, usize);
}

pub(crate) struct Executor<D: Database, W> {
    small: VecDeque<Group<D, W>>,
    /// From the first large read on. Most lone reads need none, and are then small futures.
    large: Option<Box<Large<D, W>>>,
    /// How many reads are being warmed.
    cold: usize,
    /// Large reads wait until it is answered.
    awaits_long_read: bool,
    /// For the caller to [start](Aside::start), and to give [back](Self::resume) when it has ended.
    pub aside: Vec<Aside<D, W>>,
    /// Reads whose shard has given their place away, for the caller to send on.
    pub moved: Vec<(LogId, Read<W>)>,
}

impl<D: Database, W> Default for Executor<D, W> {
    fn default() -> Self {
        let (small, large, cold, awaits_long_read) = Default::default();
        let (aside, moved) = Default::default();
        Self { small, large, cold, awaits_long_read, aside, moved }
    }
}

impl<D: Database, W: Work> Executor<D, W> {
    pub fn add(&mut self, replica: Handle<D>, source: Source, reads: Vec<Read<W>>) {
        self.small.push_back(Group { replica, source, stage: Stage::Untried, reads: reads.into() });
    }

    pub fn has_room(&self) -> bool {
        self.small.is_empty()
            && self.cold + self.large_count() < SLOW_WAITING_MAX
            && !self.large.as_ref().is_some_and(|large| large.has_enough_of_burst())
    }

    fn large_count(&self) -> usize {
        self.large.as_ref().map_or(0, |large| large.count())
    }

    /// Whether there is nothing to do until something comes back.
    pub fn is_idle(&self) -> bool {
        self.small.is_empty() && (self.large_count() == 0 || self.awaits_long_read)
    }

    /// Warmed reads are answered as large ones are, so none is set aside as cold twice.
    pub fn resume(&mut self, back: Back<D, W>, outlet: &mut impl Outlet<W>, host: &Host) {
        match back {
            Back::Warmed(mut group, is_warm) => {
                self.cold -= group.reads.len();
                match is_warm {
                    Ok(true) => self.large.get_or_insert_default().offer(group, outlet, host.now()),
                    Ok(false) => group.shed(outlet),
                    Err(late) => group.fail(&late, outlet),
                }
            }
            Back::Released(group, Ok(())) => self.small.push_back(group),
            Back::Released(mut group, Err(why)) => group.fail(&why, outlet),
            Back::Long(read, answer) => {
                self.awaits_long_read = false;
                outlet.answer(read, answer);
            }
        }
    }

    /// Goes on until the turn is full.
    pub fn answer_small(&mut self, outlet: &mut impl Outlet<W>, host: &Host) {
        while !is_turn_full(outlet.waiting())
            && let Some(group) = self.small.front_mut()
        {
            let [mut large, mut long, mut cold] = [const { VecDeque::new() }; 3];
            if let Some(view) = group.view(outlet, &mut self.moved, &mut self.aside) {
                let (mut reader, mut taken) =
                    (LazyCell::new(|| BriefReader::new(view.clone())), 0_usize);
                while !is_turn_full(outlet.waiting()) {
                    if taken.is_multiple_of(PREFETCHED_TOGETHER) && group.reads.len() > 1 {
                        let next = group.reads.iter().take(PREFETCHED_TOGETHER);
                        view.prefetch(next.filter_map(|read| read.work.key()));
                    }
                    let Some(read) = group.reads.pop_front() else { break };
                    taken += 1;
                    let Some(read) = outlet.answer_in_place(read, &view) else { continue };
                    if read.work.gives_way(None) {
                        large.push_back(read);
                        continue;
                    }
                    match reader.read_at_once(|view| read.work.run_contained(view, host)) {
                        Ok(answer) if !read.work.gives_way(Some(reader.bytes_kept())) => {
                            group.answer(read, answer, outlet);
                        }
                        Ok(_) => large.push_back(read),
                        Err(Slow::Long) => long.push_back(read),
                        Err(Slow::Cold) => cold.push_back(read),
                    }
                }
            }
            self.cold += cold.len();
            for (stage, reads) in [(Stage::Untried, large), (Stage::Long, long)] {
                if !reads.is_empty() {
                    let large = self.large.get_or_insert_default();
                    large.offer(group.with(stage, reads), outlet, host.now());
                }
            }
            self.aside.extend(Aside::cold(group, cold));
            self.small.pop_front_if(|group| group.reads.is_empty());
        }
    }

    /// Adds as much again as a turn of small answers may have.
    pub fn answer_large(&mut self, outlet: &mut impl Outlet<W>, host: &Host) {
        let (bytes_max, mut left) = (outlet.waiting().1 + TURN_BYTES_MAX, LARGE_A_TURN_MAX);
        let Some(large) = self.large.as_mut().filter(|large| large.count() > 0) else { return };
        let turn_end = LazyCell::new(|| host.now() + LARGE_TURN_TIME);
        while !self.awaits_long_read
            && let Some(group) = large.front(outlet, host.now())
        {
            if let Some(view) = group.view(outlet, &mut self.moved, &mut self.aside) {
                let (mut reader, mut cold) = (BriefReader::new(view.clone()), VecDeque::new());
                while left > 0
                    && outlet.waiting().1 < bytes_max
                    && (host.now() < *turn_end || left == LARGE_A_TURN_MAX)
                    && let Some(read) = group.reads.pop_front()
                {
                    left -= 1;
                    let run = |view: &View| read.work.run_contained(view, host);
                    let attempt = match group.stage {
                        Stage::Untried => reader.read_at_once(run),
                        Stage::Warmed => reader.read_at_once(run).map_err(|_| Slow::Long),
                        Stage::Long => Err(Slow::Long),
                    };
                    match attempt {
                        Ok(answer) => group.answer(read, answer, outlet),
                        Err(Slow::Cold) => cold.push_back(read),
                        Err(Slow::Long) => {
                            self.aside.push(Aside::long(group, view, read));
                            self.awaits_long_read = true;
                            break;
                        }
                    }
                }
                self.cold += cold.len();
                self.aside.extend(Aside::cold(group, cold));
            }
            if !large.finish_front() {
                return;
            }
        }
    }
}

fn failure_of<D: Database>(abort: Abort<Failure>, replica: &Handle<D>) -> Failure {
    match abort {
        Abort::Rejected(why) => why,
        Abort::Fault(fault) => replica.fail_query(fault),
    }
}

impl<Q: crate::Query> Work for Q {
    type Output = Q::Answer;

    fn run(&self, view: &View) -> Result<Q::Answer, Fault> {
        self.read(view)
    }

    fn must_own(&self) -> Option<Place> {
        self.place()
    }

    fn reads_up_to(&self) -> Option<u64> {
        self.last_hash()
    }

    fn gives_way(&self, bytes_kept: Option<usize>) -> bool {
        bytes_kept.map_or_else(|| self.is_large(), |bytes| bytes > SMALL_BYTES_MAX)
    }

    fn key(&self) -> Option<impl AsRef<[u8]>> {
        self.likely_key()
    }

    fn bytes_of(&self, _: &Q::Answer, view: &View) -> usize {
        view.bytes_kept()
    }
}
