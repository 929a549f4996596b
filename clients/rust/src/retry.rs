//! One call's attempts: whether to try again, when, and what is known of the outcome.

use std::sync::Arc;
use std::time::Duration;

use stratum_table_api::Patience;
use stratum_table_api::pb::{Code, Failure};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::nodes::Node;
use crate::{Client, Error};

const PAUSE_MIN: Duration = Duration::from_millis(4);
const OVERLOADED_PAUSE_MIN: Duration = Duration::from_millis(64);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Stands for any longer time, which a clock might not be able to add.
const FOR_EVER: Duration = Duration::from_hours(24 * 365);
/// So many failed nodes are avoided. After that, the first is worth another try.
pub(crate) const TRIED_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    Reads,
    Changes,
}

pub(crate) struct Retry {
    pub deadline: Instant,
    /// The nodes that failed most lately.
    pub tried: Vec<Arc<Node>>,
    /// Where a unary call goes first.
    pub preferred: Option<Arc<Node>>,
    effect: Effect,
    /// Of the request, if it may be large.
    bytes: usize,
    failures: u32,
    /// How many attempts got no answer.
    unanswered: u32,
    /// Held from the first refusal for overload to the end of the call.
    backing_off: Option<OwnedSemaphorePermit>,
}

impl Retry {
    pub fn within(limit: Duration, effect: Effect) -> Self {
        Self::until(Instant::now() + limit.min(FOR_EVER), effect)
    }

    pub fn until(deadline: Instant, effect: Effect) -> Self {
        let (tried, preferred, bytes, failures, unanswered, backing_off) = Default::default();
        Self { deadline, tried, preferred, effect, bytes, failures, unanswered, backing_off }
    }

    pub fn sending(self, bytes: usize) -> Self {
        Self { bytes, ..self }
    }

    /// When to give up on an attempt that starts now. Each gets longer than the last, so that a
    /// call that is merely slow does get done.
    pub fn attempt_deadline(&self, patience: Duration) -> Instant {
        let patience = patience.saturating_mul(self.unanswered + 1);
        self.deadline.min(Instant::now() + patience.min(FOR_EVER))
    }

    /// The same, for an attempt on a pipeline.
    pub fn attempt_patience(&self, patience: Duration) -> Patience {
        let deadline = self.attempt_deadline(patience);
        Patience {
            deadline,
            // Another node can serve a read, but has the same log for a write.
            deadline_in_overload: if self.effect == Effect::Reads {
                deadline
            } else {
                self.deadline
            },
            // Once is enough: the call may be what keeps the node quiet.
            is_hasty: self.unanswered == 0,
        }
    }

    pub fn may_have_changed(&self) -> bool {
        self.effect == Effect::Changes && self.unanswered > 0
    }

    /// Waits until it is time for another attempt, or says why there will be none.
    pub async fn after(
        &mut self,
        client: &Client,
        node: Arc<Node>,
        failure: Failure,
    ) -> Result<(), Error> {
        client.nodes().note_failure(&node.address, &failure.message);
        let code = failure.code();
        match code {
            // It is the answer that the session keeps, so it speaks of every attempt.
            Code::Invalid if failure.is_duplicate() => {
                return Err(Error::Duplicate(failure.message));
            }
            Code::Invalid => return Err(self.give_up(Error::Invalid, failure.message)),
            Code::NoSuchTable => return Err(self.give_up(Error::NoSuchTable, failure.message)),
            Code::Fenced => return Err(self.give_up(Error::Fenced, failure.message)),
            Code::Denied => return Err(self.give_up(Error::Denied, failure.message)),
            Code::CursorTooOld => return Err(self.give_up(Error::CursorTooOld, failure.message)),
            Code::OutcomeUnknown => self.unanswered += 1,
            Code::Overloaded if self.backing_off.is_none() => {
                self.backing_off = client.retry_budget().room_to_back_off(self.bytes);
            }
            Code::Refused | Code::Overloaded | Code::SessionExpired => {}
        }
        // A write in doubt goes on regardless, since only an answer can settle it.
        if code == Code::Overloaded
            && self.backing_off.is_none()
            && !self.may_have_changed()
            && !client.retry_budget().spend(self.bytes)
        {
            return Err(Error::Overloaded);
        }
        let mut resume = Instant::now() + self.pause(code);
        if failure.retry_after_ms > 0 && !self.may_have_changed() {
            resume = Instant::now() + Duration::from_millis(failure.retry_after_ms.into());
            // To fail at once would let a caller that loops flood the node faster than before.
            sleep_until(resume.min(self.deadline)).await;
        }
        if resume >= self.deadline || (code == Code::SessionExpired && self.may_have_changed()) {
            let why = format!("{}: {}", node.address, failure.message);
            return Err(self.give_up(Error::Refused, why));
        }
        if self.tried.len() == TRIED_MAX {
            self.tried.clear();
        }
        // Another node would only add a write to the same log's queue, out of the leader's sight.
        if code != Code::Overloaded || self.effect == Effect::Reads {
            self.tried.push(node);
        }
        self.failures += 1;
        sleep_until(resume).await;
        Ok(())
    }

    /// A failure speaks only of its own attempt. An earlier one may have gone through before the
    /// table, the right or the lock was lost.
    fn give_up(&self, refusal: fn(String) -> Error, why: String) -> Error {
        if self.may_have_changed() { Error::OutcomeUnknown(why) } else { refusal(why) }
    }

    /// None at first, when most likely just one node is in trouble. Then it doubles.
    fn pause(&self, code: Code) -> Duration {
        let first = match code {
            Code::Overloaded => OVERLOADED_PAUSE_MIN,
            _ if self.failures == 0 => return Duration::ZERO,
            _ => PAUSE_MIN,
        };
        let longest = PAUSE_MAX.min(first.saturating_mul(2u32.saturating_pow(self.failures)));
        rand::random_range(longest / 2..=longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many writes go on, if all are refused for overload at once.
    async fn retried(client: &Client, writes: usize, bytes: usize) -> usize {
        let refused = async |_| {
            let mut retry = Retry::within(FOR_EVER, Effect::Changes).sending(bytes);
            let (node, failure) = (client.nodes().any(&[]), Code::Overloaded.because("busy"));
            retry.after(client, node, failure).await.map(|()| retry)
        };
        futures::future::join_all((0..writes).map(refused)).await.iter().flatten().count()
    }

    #[tokio::test]
    async fn fewer_large_writes_than_small_ones_may_wait_out_overload() {
        let client = Client::new(["n1.invalid:1"]).unwrap();
        for (bytes, expected) in [(600, 1024), (200_000, 146), (4 << 20, 8)] {
            assert_eq!(retried(&client, 2000, bytes).await, expected);
        }
    }

    #[tokio::test]
    async fn ten_successes_save_up_one_more_retry_and_only_so_many_are_kept() {
        let client = Client::new(["n1.invalid:1"]).unwrap();
        for (successes, saved) in [(50_000, 5000), (0, 0), (1_000_000, 16_384)] {
            (0..successes).for_each(|_| client.retry_budget().note_success());
            assert_eq!(retried(&client, 20_000, 600).await, 1024 + saved);
        }
    }
}
