//! A database's events, for whoever serves watches.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::View;

/// How many apply batches a feed keeps for a reader that lags. Each one pins a view.
const BATCHES_MAX: usize = 4096;

/// The events of one apply batch.
pub struct Played<E> {
    /// The state after them.
    pub view: View,
    pub events: Arc<[E]>,
    /// The keys that the apply batch put in the database's [change logs](crate::ChangeLog).
    pub logged_keys: Arc<[Bytes]>,
    /// Earlier events are missing, because the replica installed a snapshot or the reader lagged.
    /// Only `view` tells what they did, and it may even be behind an earlier one.
    pub after_gap: bool,
}

/// Every event since the feed was opened, in log order. An apply batch's events are here before any
/// view or answer on this node shows that apply batch. The player never waits for the reader.
pub struct Feed<E>(Arc<Queue<E>>);

struct Queue<E> {
    batches: Mutex<VecDeque<Played<E>>>,
    filled: Notify,
    is_awaited: AtomicBool,
}

impl<E> Feed<E> {
    pub fn try_next(&self) -> Option<Played<E>> {
        self.0.batches.lock().pop_front()
    }

    /// At first it is. Events that nobody awaits may come some 50 ms late, which makes a busy log
    /// cheaper to apply.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.0.is_awaited.store(is_awaited, Relaxed);
    }

    /// Waits until [`try_next`](Self::try_next) has something. Only one task may wait.
    pub async fn ready(&self) {
        while self.0.batches.lock().is_empty() {
            self.0.filled.notified().await;
        }
    }
}

/// The open feeds of one database.
pub(crate) struct Feeds<E> {
    open: Mutex<Vec<Weak<Queue<E>>>>,
    /// The store awaits an audit, so its events and views may be wrong.
    pub is_muted: AtomicBool,
}

impl<E> Feeds<E> {
    pub fn new() -> Self {
        Self { open: Mutex::default(), is_muted: AtomicBool::new(false) }
    }

    pub fn open(&self) -> Feed<E> {
        let (batches, filled) = Default::default();
        let queue = Arc::new(Queue { batches, filled, is_awaited: AtomicBool::new(true) });
        self.open.lock().push(Arc::downgrade(&queue));
        Feed(queue)
    }

    /// They are unless their readers have all said otherwise. With no reader, nobody has.
    pub fn are_awaited(&self) -> bool {
        let open = self.open.lock();
        open.is_empty()
            || open.iter().filter_map(Weak::upgrade).any(|it| it.is_awaited.load(Relaxed))
    }

    pub fn publish(
        &self,
        view: &View,
        events: Arc<[E]>,
        logged_keys: Arc<[Bytes]>,
        after_gap: bool,
    ) {
        if self.is_muted.load(SeqCst) {
            return;
        }
        self.open.lock().retain(|queue| {
            let Some(queue) = queue.upgrade() else { return false };
            let mut batches = queue.batches.lock();
            let overflows = batches.len() == BATCHES_MAX;
            if overflows {
                batches.clear();
            }
            let (view, events, logged_keys) = (view.clone(), events.clone(), logged_keys.clone());
            batches.push_back(Played {
                view,
                events,
                logged_keys,
                after_gap: after_gap || overflows,
            });
            queue.filled.notify_one();
            true
        });
    }
}
