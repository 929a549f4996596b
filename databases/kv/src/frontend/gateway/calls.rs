//! Questions that wait for their answers. Each is sent again on every new stream.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratum_access::{Account, Charge};
use stratum_host::Instant;
use stratum_serving::stream::put_record;
use stratum_types::wire;
use tokio::sync::oneshot;
use tonic::Status;

use super::Gateway;
use crate::frontend::questions::{Numbered, Outcome};
use crate::frontend::records::{Payer, up};
use crate::frontend::{PATIENCE, is_passing, no_leader, overloaded};

/// After a replica has said that it cannot serve, unless another is found sooner.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A stream that has so much unsent takes no more. Calls that have given up are not charged for theirs.
const UNSENT_BYTES_MAX: usize = 256 << 20;

#[derive(Default)]
pub(super) struct OpenCalls {
    last_channel: u64,
    by_channel: BTreeMap<u64, OpenCall>,
}

struct OpenCall {
    began: Instant,
    deadline: Instant,
    is_read: bool,
    /// The answer so far.
    parts: Vec<u8>,
    has_new_part: bool,
    charge: Charge,
    done: oneshot::Sender<Result<(Vec<u8>, Charge), Status>>,
}

/// What became of one question.
pub(super) struct Exchange<T> {
    pub outcome: Result<T, Status>,
    /// How many replicas were sent it, and have not answered. Each may yet act on it.
    pub unanswered: u32,
}

impl OpenCalls {
    pub fn is_empty(&self) -> bool {
        self.by_channel.is_empty()
    }

    /// So many bytes are `left` of the answer, with this part.
    pub fn take_part(&mut self, channel: u64, part: &[u8], left: usize) {
        let Some(call) = self.by_channel.get_mut(&channel) else { return };
        let bytes = call.parts.len() + left;
        if call.is_read && call.parts.is_empty() && !call.charge.allows(bytes) {
            return self.end(channel, Err(overloaded()));
        }
        call.charge.set(bytes);
        call.parts.reserve_exact(left);
        call.parts.extend_from_slice(part);
        call.has_new_part = true;
        if part.len() == left {
            self.end(channel, Ok(()));
        }
    }

    /// The next replica's answer may differ.
    pub fn forget_parts(&mut self) {
        for call in self.by_channel.values_mut() {
            call.parts = Vec::new();
            call.charge.set(0);
        }
    }

    /// A call is overdue at its deadline, or after `wait_max`, unless its answer keeps coming.
    pub fn end_overdue(&mut self, now: Instant, wait_max: Option<Duration>) {
        let is_overdue = |_: &u64, call: &mut OpenCall| {
            if std::mem::take(&mut call.has_new_part) {
                (call.began, call.deadline) = (now, call.deadline.max(now + PATIENCE));
            }
            now >= call.deadline || wait_max.is_some_and(|it| now >= call.began + it)
        };
        for (_, call) in self.by_channel.extract_if(.., is_overdue) {
            let _ = call.done.send(Err(no_leader()));
        }
    }

    fn end(&mut self, channel: u64, end: Result<(), Status>) {
        if let Some(OpenCall { parts, charge, done, .. }) = self.by_channel.remove(&channel) {
            let _ = done.send(end.map(|()| (parts, charge)));
        }
    }
}

/// Withdraws a question that has no answer when its caller stops waiting.
struct Withdrawal<'a> {
    gateway: &'a Gateway,
    channel: u64,
    is_answered: bool,
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            self.gateway.calls.lock().by_channel.remove(&self.channel);
            self.gateway.tell(up::WITHDRAW, self.channel, &());
        }
    }
}

impl Gateway {
    /// For a question that may be answered any number of times.
    pub async fn ask<Q: Numbered>(
        &self,
        account: &Account,
        question: Q,
    ) -> Result<Q::Answer, Status> {
        let deadline = self.host.now() + Q::PATIENCE;
        loop {
            match self.exchange(account, &question, deadline).await.outcome {
                Err(why) if is_passing(&why) && self.pause_to_retry(deadline).await => {}
                outcome => return outcome,
            }
        }
    }

    /// Says whether another try is worth it. A replica that cannot serve has this gateway move.
    pub(super) async fn pause_to_retry(&self, deadline: Instant) -> bool {
        if self.is_in_outage.load(Relaxed) || self.host.now() + RETRY_PAUSE >= deadline {
            return false;
        }
        self.host.mark("kv.gateway_retried");
        let _counts_as_client = self.cut_offs();
        let moving = self.uplink.until_stream_after(self.uplink.stream());
        let _ = self.host.timeout(RETRY_PAUSE, moving).await;
        true
    }

    pub(super) async fn exchange<Q: Numbered>(
        &self,
        account: &Account,
        question: &Q,
        deadline: Instant,
    ) -> Exchange<Q::Answer> {
        let has_certificate = account.client() == account.payer();
        let body = wire::encode(&(
            Payer { name: account.client_name().into(), has_certificate },
            question,
        ));
        let (done, mut answer) = oneshot::channel();
        let mut call = self.open(OpenCall {
            began: self.host.now(),
            deadline,
            is_read: Q::IS_READ,
            parts: Vec::new(),
            has_new_part: false,
            charge: account.hold(0),
            done,
        });
        let mut unanswered = 0;
        let answer = loop {
            let (stream, mut is_full) = (self.uplink.stream(), false);
            self.uplink.send(stream, |batch| {
                is_full = batch.len() > UNSENT_BYTES_MAX;
                if !is_full {
                    put_record(batch, Q::KIND, call.channel, |it| it.extend_from_slice(&body));
                    unanswered += 1;
                }
            });
            if is_full {
                break Err(overloaded());
            }
            tokio::select! {
                biased;
                answer = &mut answer => break answer.unwrap_or_else(|_| Err(no_leader())),
                () = self.uplink.until_stream_after(stream) => self.host.mark("kv.asked_again"),
            }
        };
        let outcome = answer.and_then(|(encoded, _charge)| {
            call.is_answered = true;
            let outcome = wire::decode_message::<Outcome<Q::Answer>>(&encoded);
            let outcome = outcome.map_err(|why| Status::internal(why.to_string()))?;
            unanswered -= 1;
            outcome.map_err(|(code, message)| Status::new(code.into(), message))
        });
        Exchange { outcome, unanswered }
    }

    fn open(&self, call: OpenCall) -> Withdrawal<'_> {
        let calls = &mut *self.calls.lock();
        calls.last_channel += 1;
        calls.by_channel.insert(calls.last_channel, call);
        Withdrawal { gateway: self, channel: calls.last_channel, is_answered: false }
    }
}
