//! Who goes first at a partition, of those that this node sends there.
//!
//! Writes that have met an intent go before any Prepare, and Prepares go one at a time, the oldest first.
//! It is only for fairness: the log decides who holds a place.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use stratum_layers::transactions::Age;
use stratum_stack::Place;
use tokio::sync::Notify;

const STRIPES: usize = 32;
/// How soon a waiter notices that one before it is past its deadline, and has not left.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// A Prepare that is on its way to the log.
    Sent,
    Write,
    Prepare(Age),
}

#[derive(Default)]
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
    waiting.range((place, Rank::Sent, Instant::default(), 0)..).take_while(move |it| it.0 == place)
}

/// A place in a queue, until it is dropped.
pub(super) struct Ticket<'a> {
    stripe: &'a Stripe,
    key: Key,
    rank: Rank,
}

impl Queues {
    pub fn join(&self, place: Place, rank: Rank, deadline: Instant) -> Ticket<'_> {
        let stripe = &self.stripes[place.hash as usize % STRIPES];
        let key = (place, rank, deadline, self.tickets.fetch_add(1, Relaxed));
        stripe.waiting.lock().insert(key);
        Ticket { stripe, key, rank }
    }
}

impl Ticket<'_> {
    /// Says whether it may be sent now. If not, it has waited for the queue to change.
    pub async fn take_turn(&mut self, host: &Host) -> bool {
        if self.rank == Rank::Write {
            return true;
        }
        let changed = self.stripe.changed.notified();
        {
            let mut waiting = self.stripe.waiting.lock();
            if queue_of(&waiting, self.key.0).find(|&it| *it == self.key || host.now() < it.2)
                == Some(&self.key)
            {
                self.rerank(&mut waiting, Rank::Sent);
                return true;
            }
        }
        let _ = host.timeout(LOOK_INTERVAL, changed).await;
        false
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
