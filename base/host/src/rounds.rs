//! One answer for everyone who asked before it was sought.

use futures::future::{FutureExt, Shared};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// Many ask, and one task answers. Nobody joins a round that has begun, since its answer may
/// already be older than their question.
pub struct Rounds<T> {
    next: Mutex<Option<Round<T>>>,
    wanted: Notify,
}

struct Round<T> {
    announce: oneshot::Sender<T>,
    answer: Shared<oneshot::Receiver<T>>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { next: Mutex::default(), wanted: Notify::new() }
    }
}

impl<T: Clone> Rounds<T> {
    /// Joins the next round, now. The result is `None` if the round is dropped unanswered.
    pub fn join(&self) -> impl Future<Output = Option<T>> + use<T> {
        let mut next = self.next.lock();
        let round = next.get_or_insert_with(|| {
            self.wanted.notify_one();
            let (announce, answer) = oneshot::channel();
            Round { announce, answer: answer.shared() }
        });
        round.answer.clone().map(Result::ok)
    }

    /// Ends the next round with no answer.
    pub fn abandon(&self) {
        *self.next.lock() = None;
    }

    pub fn is_joined(&self) -> bool {
        self.next.lock().is_some()
    }

    /// For the task that answers. Others can still join the round, until it begins.
    pub async fn until_joined(&self) {
        while !self.is_joined() {
            self.wanted.notified().await;
        }
    }

    /// Waits until someone has joined, and returns where to send that round's answer.
    pub async fn begin(&self) -> oneshot::Sender<T> {
        loop {
            if let Some(round) = self.next.lock().take() {
                return round.announce;
            }
            self.wanted.notified().await;
        }
    }
}
