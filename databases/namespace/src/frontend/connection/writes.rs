//! Writes, from their proposal to their reply.
//!
//! They are numbered for the sessions layer, which applies one only after all before it. Each waits
//! its turn in the replica's queue, however long that is, and is dropped there if its client leaves.
//! Those that came too early, because one before them was much work and was postponed, are sent again
//! at once. If nearly full disks refuse the first, none of the rest took effect, and all go again later.
//! The same holds if the first is [deferred](Deferral) until a session has lost its nodes.
//!
//! Large writes give way to other clients' small ones, in a lane of their own. A connection's
//! writes in flight are all in one lane, so that none overtakes another.

use std::collections::VecDeque;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_access::SMALL_BYTES_MAX;
use stratum_layers::sessions::InOrder;
use stratum_stack::{Answer, Caller, Failure, FailureKind, View};

use super::growth::Growth;
use super::{Connection, ITEM_BYTES};
use crate::Namespace;
use crate::frontend::backend::Backend;
use crate::frontend::claimant::sender_of;
use crate::frontend::hangup::Hangup;
use crate::machine::{Command, Deferral, Rejection, Reply, Step, TtlQuota};
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, SessionId, Zxid};
use crate::protocol::{Request, Shape, Tagged, opcode, reply};
use crate::tree::Session;

const CLIENTS_TO_FILL_QUOTA: u64 = 4;
const RENEWALS_PER_TIMEOUT: u32 = 8;

const IN_FLIGHT_MAX: usize = 1024;
const IN_FLIGHT_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Writes {
    caller: Caller,
    in_flight: VecDeque<Write>,
    bytes: usize,
    /// The number of the first in flight.
    first: u64,
    /// The latest that the client has been sent in a reply, or may have been before it connected.
    pub last_zxid: Zxid,
    /// Runs out when those in flight are to be sent again.
    pause: Option<BoxFuture<'static, Result<(), Failure>>>,
    /// What `first` was when they last were.
    last_retried: Option<u64>,
    growth: Growth,
    is_next_proposed: bool,
    pub has_close_behind: bool,
    next_renewal: Option<BoxFuture<'static, ()>>,
}

struct Write {
    xid: i32,
    shape: Shape,
    /// Kept in place of the command, which may be ten times larger.
    frame: Box<[u8]>,
    credentials: Credentials,
    outcome: Option<Result<Answer<Namespace>, Failure>>,
    /// It failed only because one before it had not been applied.
    was_early: bool,
}

impl Write {
    fn bytes(&self) -> usize {
        self.frame.len() + self.credentials.bytes() + ITEM_BYTES
    }

    fn is_large(&self) -> bool {
        self.frame.len() > SMALL_BYTES_MAX
    }

    fn deferral(&self) -> Option<Deferral> {
        Deferral::in_failure(self.outcome.as_ref()?.as_ref().err()?)
    }

    fn is_close(&self) -> bool {
        matches!(self.shape, Shape::Single(opcode::CLOSE_SESSION))
    }

    fn decode(&self) -> Vec<Step> {
        match Tagged::decode(&self.frame, true) {
            Ok(Tagged { request: Request::Write(steps, _), .. }) => steps,
            _ => unreachable!("it has been decoded before"),
        }
    }
}

impl Writes {
    /// For a connection that took its session at `zxid`.
    pub fn since(zxid: Zxid) -> Self {
        Self { last_zxid: zxid, ..Self::default() }
    }

    /// For a delegate, whose client has had so many answered.
    pub fn go_on_from(&mut self, answered: u64, adopted: Option<Caller>) {
        (self.first, self.growth) = (answered, Growth::UNKNOWN);
        if let Some(caller) = adopted {
            (self.caller, self.is_next_proposed) = (caller, true);
        }
    }

    /// Those that still wait for their turn then fail.
    pub fn withdraw(&mut self) {
        self.caller = Caller::default();
    }

    pub fn is_growth_limited(&self) -> bool {
        self.growth.is_limited()
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// How many of the connection's writes have been proposed.
    pub fn begun(&self) -> u64 {
        self.first + self.in_flight.len() as u64
    }

    /// How many of them have been answered.
    pub fn answered(&self) -> u64 {
        self.first
    }

    pub fn are_large(&self) -> bool {
        self.in_flight.back().is_some_and(Write::is_large)
    }

    /// Whether some write may have taken effect, and has not been replied to.
    pub fn are_under_way(&self) -> bool {
        !self.is_empty() && self.pause.is_none()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_room_for(&self, frame_bytes: usize) -> bool {
        let is_stalled = self.in_flight.front().is_some_and(|write| write.outcome.is_some());
        self.in_flight.back().is_none_or(|last| last.is_large() == (frame_bytes > SMALL_BYTES_MAX))
            && self.in_flight.len() < IN_FLIGHT_MAX
            && self.bytes < IN_FLIGHT_BYTES_MAX
            && !is_stalled
    }

    fn note_outcome(&mut self, sequence: u64, mut outcome: Result<Answer<Namespace>, Failure>) {
        let index = (sequence - self.first) as usize;
        if let Err(Failure { kind: kind @ FailureKind::Expired, .. }) = &mut outcome
            && index > 0
            && !matches!(self.in_flight[index - 1].outcome, Some(Ok(_)))
        {
            *kind = FailureKind::Overloaded;
            self.in_flight[index].was_early = true;
        }
        self.in_flight[index].outcome = Some(outcome);
    }

    /// The first write, if it has its answer. A failure that used up no number, and is not
    /// overload, ends the connection.
    fn pop_answered(&mut self) -> Result<Option<(Write, Answer<Namespace>)>, Hangup> {
        let is_settled = |write: &mut Write| match &write.outcome {
            Some(Err(failure)) => failure.kind != FailureKind::Overloaded,
            outcome => outcome.is_some(),
        };
        let Some(mut write) = self.in_flight.pop_front_if(is_settled) else { return Ok(None) };
        self.first += 1;
        self.bytes -= write.bytes();
        let refuse = |code| Ok(Err(Rejection { zxid: self.last_zxid, code, step: 0 }));
        let answer = write.outcome.take().map(|outcome| match outcome {
            Err(Failure { kind: FailureKind::OverBudget, .. }) => refuse(Code::BadArguments),
            Err(Failure { kind: FailureKind::DiskFull | FailureKind::OverQuota, .. }) => {
                refuse(Code::QuotaExceeded)
            }
            Err(Failure { kind: FailureKind::Denied, .. }) => refuse(Code::NoAuth),
            outcome => outcome,
        });
        Ok(answer.transpose()?.map(|answer| (write, answer)))
    }
}

pub(in crate::frontend) fn in_order(epoch: ConnectionEpoch, sequence: u64) -> InOrder {
    InOrder { session: epoch.session.number(), epoch: epoch.since.0.cast_unsigned(), sequence }
}

impl Connection<'_> {
    /// There must be room for it. A close has no `steps`.
    pub(super) fn write(
        &mut self,
        xid: i32,
        frame: Box<[u8]>,
        shape: Shape,
        steps: Option<Vec<Step>>,
    ) {
        let credentials = self.credentials.clone();
        let write = Write { xid, shape, frame, credentials, outcome: None, was_early: false };
        self.calls.writes.bytes += write.bytes();
        self.calls.writes.in_flight.push_back(write);
        match std::mem::take(&mut self.calls.writes.is_next_proposed) {
            // Its outcome may be here already.
            true => self.mailbox.notices.announce(),
            false => self.propose(self.calls.writes.in_flight.len() - 1, steps),
        }
    }

    /// Decodes the write's `steps` again if they are not at hand.
    fn propose(&mut self, index: usize, steps: Option<Vec<Step>>) {
        let (write, sequence) =
            (&mut self.calls.writes.in_flight[index], self.calls.writes.first + index as u64);
        let mailbox = self.mailbox.clone();
        (write.outcome, write.was_early) = (None, false);
        // A client may leave without waiting for the answer to its close.
        let lingering = write.is_close().then(|| self.calls.writes.caller.clone());
        let command = if write.is_close() {
            Command::Close(self.epoch)
        } else {
            let steps = steps.unwrap_or_else(|| write.decode());
            if let Err(ending) = self.calls.writes.growth.admit(&steps, &self.frontend.hub) {
                return mailbox.answer((sequence, Err(Deferral(ending).failure())));
            }
            let nodes_max = self.frontend.settings.ttl_nodes_max;
            let ttl_quota = steps.iter().any(Step::has_ttl).then(|| TtlQuota {
                client: self.client.into(),
                client_nodes_max: nodes_max.div_ceil(CLIENTS_TO_FILL_QUOTA),
                nodes_max,
            });
            let credentials = write.credentials.clone();
            Command::Write { epoch: self.epoch, credentials, steps, ttl_quota }
        };
        (self.calls.pinned.propose(&command))
            .sent_by(sender_of(self.socket.account(), write.credentials.sasl.as_deref()))
            .giving_way_above(if write.is_large() { 0 } else { usize::MAX })
            .waiting(&self.calls.writes.caller)
            .with(in_order(self.epoch, sequence))
            .then(move |outcome| {
                mailbox.answer((sequence, outcome));
                drop(lingering);
            });
    }

    /// Replies to the writes that have their answers, and to the reads that are parked behind those,
    /// each after the notices up to its own.
    pub(super) fn finish_writes(&mut self) -> Result<(), Hangup> {
        let outcomes = self.mailbox.take_outcomes();
        if outcomes.is_empty() && !self.calls.parked.is_due(self.calls.writes.answered()) {
            return Ok(());
        }
        for (sequence, outcome) in outcomes {
            self.calls.writes.note_outcome(sequence, outcome);
        }
        self.frontend.hub.moment()?;
        loop {
            if !self.reply_to_parked()? {
                return Ok(());
            }
            let Some((write, answer)) = self.calls.writes.pop_answered()? else { break };
            if let (true, Ok(reply)) = (write.is_close(), &answer) {
                self.calls.closed_at = Some(reply.zxid);
                continue;
            }
            let (Ok(Reply { zxid, .. }) | Err(Rejection { zxid, .. })) = answer;
            self.reply_with(zxid, |output| {
                reply::written(output, write.xid, &write.shape, &answer)
            })?;
        }
        if self.calls.writes.is_empty() {
            self.calls.writes.in_flight.shrink_to(4);
        } else if self.calls.writes.in_flight.iter().all(|write| write.outcome.is_some()) {
            self.frontend.host().mark("namespace.overloaded");
            let first = &self.calls.writes.in_flight[0];
            self.calls.writes.pause = Some(match first.deferral() {
                Some(Deferral(session)) => self.until_cleared(session).boxed(),
                None if first.was_early => std::future::ready(Ok(())).boxed(),
                None => self.calls.pinned.until_disks_may_have_room().map(Ok).boxed(),
            });
        }
        Ok(())
    }

    /// A session of very many ephemeral nodes loses them in steps. This ends after the last.
    pub(super) fn until_cleared(
        &self,
        session: SessionId,
    ) -> impl Future<Output = Result<(), Failure>> + Send + use<> {
        let pinned = self.calls.pinned.clone();
        let cleared = move |view: &View| Ok((!Session::is_ending(view, session)?).then_some(()));
        async move { pinned.read_until(cleared).await }
    }

    /// A client need not ping after its close. In ZooKeeper its earlier writes precede any expiry, so its
    /// session must outlast their wait for another's end. A wait for room on the disks may never end.
    pub(super) fn renew_while_close_waits(&mut self, context: &mut Context) {
        let (writes, frontend) = (&mut self.calls.writes, self.frontend);
        if writes.has_close_behind && writes.in_flight.front().and_then(Write::deferral).is_some() {
            while writes.next_renewal.as_mut().is_none_or(|it| it.poll_unpin(context).is_ready()) {
                frontend.backend.keep_alive(self.epoch.session, self.client);
                let interval = frontend.settings.session_timeout_min / RENEWALS_PER_TIMEOUT;
                writes.next_renewal = Some(frontend.host().sleep(interval));
            }
        }
    }

    pub(super) fn retry_writes_when_due(&mut self, context: &mut Context) -> Result<(), Hangup> {
        if let Some(Poll::Ready(waited)) =
            self.calls.writes.pause.as_mut().map(|it| it.poll_unpin(context))
        {
            self.calls.writes.pause = None;
            waited?;
            // The others wait for the first, so while that is refused they would only add load.
            let Writes { first, last_retried, in_flight, .. } = &mut self.calls.writes;
            let count =
                if last_retried.replace(*first) == Some(*first) { 1 } else { in_flight.len() };
            (0..count).for_each(|index| self.propose(index, None));
        }
        Ok(())
    }
}
