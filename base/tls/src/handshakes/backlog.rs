//! The unfinished handshakes: which goes next, and which is dropped when there are too many.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

/// How many are compared to choose one to drop.
const SAMPLE: usize = 16;
/// So many of the latest are dropped last, since they may not have had time to finish.
const NEWCOMERS: u64 = 512;

/// Time and room are shared evenly between sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// Tells the node's ports apart, so that a flood of clients keeps no peer waiting.
    pub listener: u64,
    pub address: Option<IpAddr>,
}

/// A hash of the handshake's number, so that neighbours are a random sample, and then that number.
pub(super) type Id = (u64, u64);

pub(super) struct Backlog<J> {
    count_max: usize,
    bytes_max: usize,
    bytes: usize,
    added: u64,
    wakes: u64,
    hasher: RandomState,
    entries: BTreeMap<Id, Entry<J>>,
    shares: BTreeMap<Source, Share>,
    /// Each source that `is_in_line`, once.
    line: VecDeque<Source>,
}

struct Entry<J> {
    source: Source,
    /// It is away while it is being polled.
    job: Option<J>,
    bytes: usize,
    is_answered: bool,
    /// Which wake it was, if there has been one since it was last taken.
    woken: Option<u64>,
}

/// It is kept while it has bytes or is in line.
#[derive(Default)]
struct Share {
    bytes: usize,
    /// Those that are woken and not away, by whether they have been answered and then by wake. The
    /// last goes first: work that was begun is finished, and a newcomer is not behind a flood.
    ready: BTreeMap<(bool, u64), Id>,
    is_in_line: bool,
}

impl<J> Backlog<J> {
    pub fn new(count_max: usize, bytes_max: usize) -> Self {
        let (hasher, entries, shares, line) = Default::default();
        Self { count_max, bytes_max, bytes: 0, added: 0, wakes: 0, hasher, entries, shares, line }
    }

    /// The job is ready. Also returns those that were dropped to make room.
    pub fn add(&mut self, source: Source, job: J, bytes: usize) -> (Id, Vec<J>) {
        self.added += 1;
        let id = self.id_of(self.added);
        let entry = Entry { source, job: None, bytes: 0, is_answered: false, woken: None };
        self.entries.insert(id, entry);
        self.wake(id);
        (id, self.put_back(id, job, bytes, false))
    }

    pub fn wake(&mut self, id: Id) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        self.wakes += 1;
        let woken = *entry.woken.get_or_insert(self.wakes);
        if entry.job.is_some() {
            let share = self.shares.entry(entry.source).or_default();
            share.ready.insert((entry.is_answered, woken), id);
            if !std::mem::replace(&mut share.is_in_line, true) {
                self.line.push_back(entry.source);
            }
        }
    }

    /// The job must be put back or removed.
    pub fn take_ready(&mut self) -> Option<(Id, J)> {
        loop {
            let source = self.line.pop_front()?;
            let share = self.shares.get_mut(&source).expect("a source in line has a share");
            let Some((_, id)) = share.ready.pop_last() else {
                share.is_in_line = false;
                self.forget_if_unused(source);
                continue;
            };
            self.line.push_back(source);
            let entry = self.entries.get_mut(&id).expect("what is removed is not ready");
            entry.woken = None;
            return Some((id, entry.job.take().expect("what is away is not ready")));
        }
    }

    /// Returns the jobs to drop, which may include this one.
    pub fn put_back(&mut self, id: Id, job: J, bytes: usize, is_answered: bool) -> Vec<J> {
        let Some(entry) = self.entries.get_mut(&id) else { return vec![job] };
        let share = self.shares.entry(entry.source).or_default();
        share.bytes = share.bytes - entry.bytes + bytes;
        self.bytes = self.bytes - entry.bytes + bytes;
        (entry.job, entry.bytes, entry.is_answered) = (Some(job), bytes, is_answered);
        if entry.woken.is_some() {
            self.wake(id);
        }
        let mut evicted = Vec::new();
        while self.bytes > self.bytes_max || self.entries.len() > self.count_max {
            evicted.extend(self.remove(self.choose_victim()));
        }
        evicted
    }

    /// Takes one out, unless there are no more than `few`.
    pub fn evict_beyond(&mut self, few: usize) -> Option<J> {
        (self.entries.len() > few).then(|| self.remove(self.choose_victim()))?
    }

    pub fn remove(&mut self, id: Id) -> Option<J> {
        let entry = self.entries.remove(&id)?;
        let share = self.shares.get_mut(&entry.source).expect("an entry has bytes in its share");
        entry.woken.and_then(|woken| share.ready.remove(&(entry.is_answered, woken)));
        share.bytes -= entry.bytes;
        self.bytes -= entry.bytes;
        self.forget_if_unused(entry.source);
        entry.job
    }

    /// One of the source that holds most, at random. If it were the oldest, then in a storm of slow
    /// clients each one's retry would drop the next to finish.
    fn choose_victim(&self) -> Id {
        let start = self.id_of(self.added ^ (self.bytes as u64).rotate_left(32));
        let sample = self.entries.range(start..).chain(self.entries.range(..start)).take(SAMPLE);
        let victim = sample.max_by_key(|((_, number), entry)| {
            (self.shares[&entry.source].bytes, self.added - number >= NEWCOMERS)
        });
        *victim.expect("an empty backlog is within its limits").0
    }

    fn id_of(&self, number: u64) -> Id {
        (self.hasher.hash_one(number), number)
    }

    fn forget_if_unused(&mut self, source: Source) {
        if self.shares.get(&source).is_some_and(|share| share.bytes == 0 && !share.is_in_line) {
            self.shares.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOODER: Source = Source { listener: 0, address: None };
    const OTHER: Source = Source { listener: 1, address: None };

    #[test]
    fn neither_a_newcomer_nor_another_source_waits_behind_a_flood() {
        let mut backlog = Backlog::new(usize::MAX, usize::MAX);
        let (begun, _) = backlog.add(FLOODER, "begun", 1);
        assert_eq!(backlog.take_ready(), Some((begun, "begun")));
        backlog.wake(begun);
        assert_eq!(backlog.take_ready(), None, "it is polled by one thread at a time");
        backlog.add(OTHER, "other", 1);
        (0..1000).for_each(|_| drop(backlog.add(FLOODER, "flood", 1)));
        backlog.add(FLOODER, "newcomer", 1);
        backlog.put_back(begun, "begun", 1, true);
        let order = [(); 4].map(|()| backlog.take_ready().unwrap().1);
        assert_eq!(order, ["other", "begun", "newcomer", "flood"]);
    }

    #[test]
    fn a_flood_loses_its_own_older_handshakes() {
        for (count_max, bytes_max) in [(8000, usize::MAX), (usize::MAX, 80_000)] {
            let mut backlog = Backlog::new(count_max, bytes_max);
            (0..100).for_each(|_| drop(backlog.add(OTHER, 0, 10)));
            for number in 1..30_000 {
                let (_, evicted) = backlog.add(FLOODER, number, 10);
                assert!(evicted.iter().all(|&it| it != 0 && it + NEWCOMERS <= number));
                assert!(backlog.entries.len() <= 8000);
            }
            while let Some((id, _)) = backlog.take_ready() {
                backlog.remove(id);
            }
            assert_eq!((backlog.bytes, backlog.shares.len()), (0, 0));
        }
    }

    #[test]
    fn a_storm_of_more_slow_clients_than_fit_gets_through() {
        let mut backlog = Backlog::new(2000, usize::MAX);
        let mut clients = VecDeque::from_iter((0..6000).map(|_| backlog.add(FLOODER, (), 1).0));
        let mut retries = 0;
        while let Some(id) = clients.pop_front() {
            if backlog.remove(id).is_none() {
                clients.push_back(backlog.add(FLOODER, (), 1).0);
                retries += 1;
                assert!(retries < 10 * 6000);
            }
        }
    }
}
