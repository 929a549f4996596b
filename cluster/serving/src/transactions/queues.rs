//! Who goes first at a partition, of those that this node sends there.
//!
//! Writes that have met an intent go before any Prepare, and Prepares go one at a time, the oldest first. They
//! need not wait for a Finish to be applied: they follow it into the log. It is only for fairness and speed,
//! since the log decides who holds a place.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_layers::transactions::Age;
use stratum_stack::{Place, Position};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

const STRIPES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// A Finish that is on its way to the log, for the intent at that position.
    Finish(Position),
    /// A Prepare that is on its way there.
    Sent,
    Write,
    Prepare(Age),
}

pub(super) struct Queues {
    stripes: [Stripe; STRIPES],
    tickets: AtomicU64,
}

#[derive(Default)]
struct Stripe {
    waiting: Mutex<BTreeSet<Key>>,
    changed: Notify,
}

/// With its deadline, and a number of its own.
type Key = (Place, Rank, Instant, u64);

fn queue_of(waiting: &BTreeSet<Key>, place: Place) -> impl Iterator<Item = &Key> {
    let first = (place, Rank::Finish(Position::default()), Instant::default(), 0);
    waiting.range(first..).take_while(move |it| it.0 == place)
}

/// A place in a queue, until it is dropped.
pub(super) struct Ticket<'a> {
    stripe: &'a Stripe,
    key: Key,
    rank: Rank,
}

impl Default for Queues {
    fn default() -> Self {
        Self { stripes: std::array::from_fn(|_| Stripe::default()), tickets: AtomicU64::new(0) }
    }
}

impl Queues {
    pub fn join(&self, place: Place, rank: Rank, deadline: Instant) -> Ticket<'_> {
        let stripe = &self.stripes[place.hash as usize % STRIPES];
        let key = (place, rank, deadline, self.tickets.fetch_add(1, Relaxed));
        stripe.waiting.lock().insert(key);
        if matches!(rank, Rank::Finish(_)) {
            stripe.changed.notify_waiters();
        }
        Ticket { stripe, key, rank }
    }
}

impl<'a> Ticket<'a> {
    /// Ends when the queue may have changed since this call. One that is past its deadline, and has not left,
    /// wakes nobody.
    pub fn changed(&self) -> Notified<'a> {
        self.stripe.changed.notified()
    }

    pub fn has_prepares_ahead(&self, count: usize) -> bool {
        let waiting = self.stripe.waiting.lock();
        let ahead = queue_of(&waiting, self.key.0).take_while(|&it| *it != self.key);
        ahead.filter(|it| matches!(it.1, Rank::Prepare(_))).nth(count - 1).is_some()
    }

    /// Whether the intent at that position will have ended before anything that is sent now.
    pub fn follows_finish_of(&self, intent: Position) -> bool {
        let waiting = self.stripe.waiting.lock();
        let queue = queue_of(&waiting, self.key.0);
        queue.take_while(|it| it.1 < Rank::Sent).any(|it| it.1 == Rank::Finish(intent))
    }

    /// Says whether it may be sent now, if the place is free.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        let mut waiting = self.stripe.waiting.lock();
        let counts = |it: &&Key| **it == self.key || (it.1 >= Rank::Sent && now < it.2);
        let first = *queue_of(&waiting, self.key.0).find(counts).expect("it is in the queue");
        match self.rank {
            Rank::Prepare(_) if first == self.key => self.rerank(&mut waiting, Rank::Sent),
            Rank::Prepare(_) => return false,
            _ => return first.1 != Rank::Sent,
        }
        true
    }

    /// After it has met an intent all the same.
    pub fn give_turn_back(&mut self) {
        if self.key.1 == Rank::Sent {
            self.rerank(&mut self.stripe.waiting.lock(), self.rank);
            self.stripe.changed.notify_waiters();
        }
    }

    fn rerank(&mut self, waiting: &mut BTreeSet<Key>, rank: Rank) {
        waiting.remove(&self.key);
        self.key.1 = rank;
        waiting.insert(self.key);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let (place, mut waiting) = (self.key.0, self.stripe.waiting.lock());
        waiting.remove(&self.key);
        let has_others = queue_of(&waiting, place).next().is_some();
        drop(waiting);
        if has_others {
            self.stripe.changed.notify_waiters();
        }
    }
}
