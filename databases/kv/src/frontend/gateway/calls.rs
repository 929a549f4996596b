//! Questions that wait for their answers. Each is sent again on every new stream.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use stratum_access::{Account, Charge};
use stratum_host::Instant;
use stratum_serving::stream::{Lane, StreamNumber, put_record};
use stratum_types::wire;
use tokio::sync::oneshot;
use tonic::Status;

use super::Gateway;
use crate::frontend::questions::{Numbered, Outcome};
use crate::frontend::records::{Payer, up};
use crate::frontend::watch::History;
use crate::frontend::{PATIENCE, is_passing, no_leader, overloaded};

/// After a replica has said that it cannot serve, unless another is found sooner.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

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

    /// Gives its channel.
    fn open(&mut self, call: OpenCall) -> u64 {
        self.last_channel += 1;
        self.by_channel.insert(self.last_channel, call);
        self.last_channel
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

/// A question on its way. It is withdrawn if it has no answer when its caller stops waiting.
struct Asked<'a> {
    gateway: &'a Gateway,
    account: &'a Account,
    channel: u64,
    /// There is none for control.
    lane: Option<Lane>,
    body: Bytes,
    /// The stream that has taken it, until that has answered or it is taken back.
    taken_by: Option<StreamNumber>,
}

impl Asked<'_> {
    fn send(&mut self, stream: StreamNumber, kind: u8) {
        let write = |batch: &mut Vec<u8>| {
            put_record(batch, kind, self.channel, |it| it.extend_from_slice(&self.body));
        };
        let is_taken = self.gateway.uplink.post(|outbox| match self.lane {
            Some(lane) => outbox.put_call(stream, lane, write),
            None => outbox.put_control(stream, write),
        });
        self.taken_by = is_taken.then_some(stream);
    }

    /// Says whether a replica may have been sent it.
    fn withdraw(&mut self) -> bool {
        let Some(stream) = self.taken_by.take() else { return false };
        let write = |batch: &mut Vec<u8>| put_record(batch, up::WITHDRAW, self.channel, |_| ());
        self.gateway.uplink.post(|outbox| {
            match self.lane {
                _ if outbox.withdraw(stream, self.channel) > 0 => return false,
                // It cannot be taken out of that, so its client pays until it has gone.
                Some(lane @ Lane::SHARED) => {
                    let charge = self.account.hold(self.body.len());
                    outbox.put_behind_calls(stream, lane, Some(charge), write)
                }
                Some(lane) => outbox.put_behind_calls(stream, lane, None, write),
                None => outbox.put_control(stream, write),
            };
            true
        })
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.gateway.calls.lock().by_channel.remove(&self.channel);
        self.withdraw();
    }
}

impl Gateway {
    /// For a question that may be answered any number of times.
    pub async fn ask<Q: Numbered>(
        &self,
        account: &Account,
        question: Q,
    ) -> Result<Q::Answer, Status> {
        let deadline = self.host.now() + Q::PATIENCE + self.travel_time();
        loop {
            match self.exchange(account, None, &question, deadline).await.outcome {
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

    /// The replica knows the caller as `user`, if that is given.
    pub(super) async fn exchange<Q: Numbered>(
        &self,
        account: &Account,
        user: Option<&str>,
        question: &Q,
        deadline: Instant,
    ) -> Exchange<Q::Answer> {
        let has_certificate = user.is_some() || account.is_named();
        let name = user.unwrap_or(account.client_name()).into();
        let body = wire::encode(&(Payer { name, has_certificate }, question));
        let (done, mut answer) = oneshot::channel();
        let channel = self.calls.lock().open(OpenCall {
            began: self.host.now(),
            deadline,
            is_read: Q::IS_READ,
            parts: Vec::new(),
            has_new_part: false,
            charge: account.hold(0),
            done,
        });
        let lane = match Q::KIND {
            // It subscribes, so it keeps its place among the topics that are given up.
            History::KIND => Some(Lane::SHARED),
            _ => (!Q::IS_CONTROL).then(|| Lane::new(account.client_name(), channel)),
        };
        let mut asked = Asked { gateway: self, account, channel, lane, body, taken_by: None };
        let mut unanswered = 0;
        let answer = loop {
            let stream = self.uplink.stream();
            asked.send(stream, Q::KIND);
            tokio::select! {
                biased;
                answer = &mut answer => break answer.unwrap_or_else(|_| Err(no_leader())),
                () = self.uplink.until_stream_after(stream) => self.host.mark("kv.asked_again"),
            }
            unanswered += u32::from(asked.withdraw());
        };
        let decoded = answer.and_then(|(encoded, _charge)| {
            let outcome = wire::decode_message::<Outcome<Q::Answer>>(&encoded);
            outcome.map_err(|why| Status::internal(why.to_string()))
        });
        let outcome = match decoded {
            Ok(outcome) => {
                asked.taken_by = None;
                outcome.map_err(|(code, message)| Status::new(code.into(), message))
            }
            Err(why) => {
                let (was_taken, was_sent) = (asked.taken_by.is_some(), asked.withdraw());
                unanswered += u32::from(was_sent);
                // Its turn never came.
                let is_crowded_out = was_taken && !was_sent && !self.is_in_outage.load(Relaxed);
                Err(if is_crowded_out { overloaded() } else { why })
            }
        };
        Exchange { outcome, unanswered }
    }
}
