//! One stream's calls that have come and are not begun. They are taken from the connection as early
//! as possible, since nobody could see how long they wait in its buffers.

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use stratum_access::{Account, Charge};
use stratum_host::{Congestion, Instant, Wait};

const WAIT_TOLERATED: Duration = Duration::from_millis(10);
/// Enough that a full backlog is a late one, even of writes, which are quick to pass on.
const BYTES_MAX: usize = 16 << 20;
/// What a message counts for besides its bytes, so that empty ones have a limit too.
const MESSAGE_OVERHEAD: usize = 256;

/// It reads messages from a stream `S`, which may end with an error `E`. Each becomes an `M`, which
/// gives its calls one by one. While the backlog stays late, whole messages are shed.
pub struct Backlog<S, M, E> {
    input: S,
    ended: Option<Result<(), E>>,
    messages: VecDeque<Message<M>>,
    bytes: usize,
    charge: Charge,
    congestion: Congestion,
}

struct Message<M> {
    calls: M,
    bytes: usize,
    arrived: Instant,
    /// Decided when its first call is taken.
    is_shed: Option<bool>,
}

pub enum Taken<Call> {
    /// With when its message came.
    ToServe(Call, Instant),
    /// Refuse it as overloaded, and decode no more of it than that takes.
    ToShed(Call),
}

impl<S, M, E> Backlog<S, M, E>
where
    S: Stream<Item = Result<Bytes, E>> + Unpin,
    M: From<Bytes> + Iterator,
{
    pub fn new(input: S, account: &Account) -> Self {
        let (messages, congestion) = Default::default();
        Self { input, ended: None, messages, bytes: 0, charge: account.hold(0), congestion }
    }

    /// Takes what has come, and says whether that was all. If so, the task is woken by more.
    pub fn fill(&mut self, now: Instant, context: &mut Context) -> bool {
        while self.ended.is_none() && self.bytes < BYTES_MAX && self.charge.allows(self.bytes) {
            match self.input.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(calls))) => {
                    let (bytes, calls) = (calls.len() + MESSAGE_OVERHEAD, M::from(calls));
                    self.bytes += bytes;
                    self.messages.push_back(Message { calls, bytes, arrived: now, is_shed: None });
                }
                Poll::Ready(Some(Err(error))) => self.ended = Some(Err(error)),
                Poll::Ready(None) => self.ended = Some(Ok(())),
                Poll::Pending => return true,
            }
        }
        self.ended.is_some()
    }

    /// The oldest call. While the node [`must_shed`](crate::Served::must_shed), no message is begun.
    /// One that has been begun is served whole.
    pub fn take(&mut self, now: Instant, must_shed: bool) -> Option<Taken<M::Item>> {
        while let Some(Message { calls, bytes, arrived, is_shed }) = self.messages.front_mut() {
            let wait = Wait { arrived: *arrived, now };
            let judge = || self.congestion.must_shed(wait, WAIT_TOLERATED) || must_shed;
            let is_shed = *is_shed.get_or_insert_with(judge);
            if let Some(call) = calls.next() {
                return Some(if is_shed {
                    Taken::ToShed(call)
                } else {
                    Taken::ToServe(call, *arrived)
                });
            }
            self.bytes -= *bytes;
            self.messages.pop_front();
        }
        None
    }

    /// Charges the caller for what this holds. Call it once a turn.
    pub fn account(&mut self) {
        self.charge.set(self.bytes);
    }

    pub fn end_with(&mut self, error: E) {
        self.messages.clear();
        self.bytes = 0;
        self.ended = Some(Err(error));
    }

    /// How the input ended, once all of its calls are taken.
    pub fn ended(&self) -> Option<&Result<(), E>> {
        self.ended.as_ref().filter(|_| self.messages.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    struct Calls(std::ops::Range<usize>);

    impl From<Bytes> for Calls {
        fn from(message: Bytes) -> Self {
            Self(0..message.len())
        }
    }

    impl Iterator for Calls {
        type Item = usize;

        fn next(&mut self) -> Option<usize> {
            self.0.next()
        }
    }

    #[test]
    fn an_overloaded_node_finishes_the_message_that_it_has_begun_and_sheds_the_next() {
        let messages = futures::stream::iter(["ab", "cd"].map(|it| Ok(Bytes::from(it))));
        let mut backlog = Backlog::<_, Calls, ()>::new(messages, &Account::UNLIMITED);
        let now = Instant::default();
        backlog.fill(now, &mut Context::from_waker(Waker::noop()));
        let is_served =
            |must_shed| matches!(backlog.take(now, must_shed), Some(Taken::ToServe(..)));
        assert_eq!([false, true, true, false].map(is_served), [true, true, false, false]);
    }
}
