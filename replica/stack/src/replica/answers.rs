//! Outcomes on their way to those who proposed the commands, in order.
//!
//! To answer a command takes about as long as to apply it. So the player leaves a large entry's answers to a
//! clients' task, which runs beside it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Outcome, ReplyTo};

#[derive(Default)]
pub(super) struct Answers {
    queue: Mutex<Queue>,
    waits: Notify,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(ReplyTo, Outcome)>,
    /// Those, and any that are being sent.
    unsent: usize,
    is_closed: bool,
}

impl Answers {
    /// Sends it at once, unless it `should_wait` or an earlier one still does.
    pub fn send(&self, reply_to: ReplyTo, outcome: Outcome, should_wait: bool) {
        let mut queue = self.queue.lock();
        if queue.is_closed || !should_wait && queue.unsent == 0 {
            drop(queue);
            return reply_to.send(outcome);
        }
        queue.waiting.push_back((reply_to, outcome));
        queue.unsent += 1;
        self.waits.notify_one();
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().unsent == 0
    }

    /// For when its task has ended. None waits from now on.
    pub fn close(&self) {
        self.queue.lock().is_closed = true;
        while self.send_next() {}
    }

    /// Says whether there was one.
    fn send_next(&self) -> bool {
        let Some((reply_to, outcome)) = self.queue.lock().waiting.pop_front() else { return false };
        reply_to.send(outcome);
        self.queue.lock().unsent -= 1;
        true
    }

    pub async fn keep_sending(&self) {
        loop {
            self.waits.notified().await;
            while self.send_next() {
                stratum_host::yield_now().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn none_overtakes_one_that_waits() {
        let (answers, heard) = (Answers::default(), Arc::new(Mutex::new(Vec::new())));
        let send = |number: u8, should_wait| {
            let heard = heard.clone();
            let reply_to = ReplyTo::new(move |_| heard.lock().push(number));
            answers.send(reply_to, Ok(Default::default()), should_wait);
        };
        [(1, false), (2, true), (3, false)].into_iter().for_each(|(it, waits)| send(it, waits));
        assert_eq!(*heard.lock(), [1]);
        while answers.send_next() {}
        send(4, false);
        assert_eq!(*heard.lock(), [1, 2, 3, 4]);
    }
}
