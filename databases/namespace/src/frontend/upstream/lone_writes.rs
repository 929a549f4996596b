//! The writes that a stream's own task proposes and answers: small ones, of clients that have no other call here.
//!
//! A delegate costs as much again as its write, and the longer writes take, the more of them have a call
//! behind them. So a few reads wait here for the write's outcome. A delegate is made only if anything else
//! follows, or the write fails in a way that takes more than a reply. It then *adopts* the write, and does
//! not propose it again.

use stratum_access::Account;
use stratum_serving::stream::{Broken, put_record};
use stratum_stack::Caller as Waiter;

use super::Stream;
use crate::frontend::claimant::sender_of;
use crate::frontend::connection::{Growth, in_order};
use crate::frontend::mailbox::Mailbox;
use crate::frontend::records::{Call, Caller, down};
use crate::machine::{Command, Step};
use crate::protocol::{Kind, Request, Shape, Tagged, reply};

/// Its reply is about as long at most, and is not metered.
const FRAME_BYTES_MAX: usize = 4 << 10;
/// Behind one write. Their requests and their answers are as short as its own.
const READS_BEHIND_MAX: usize = 3;

/// It is kept until the write's outcome has come.
pub(super) enum LoneWrite {
    Proposed(Proposed),
    Adopted(Mailbox),
}

pub(super) struct Proposed {
    /// An encoded [`Call`].
    call: Vec<u8>,
    xid: i32,
    shape: Shape,
    /// Its delegate must have the same, or later writes could overtake it.
    account: Account,
    waiter: Waiter,
    /// Encoded [`Call`]s that are past their barriers, in order.
    reads_behind: Vec<Vec<u8>>,
}

impl LoneWrite {
    /// It then fails, unless it has gone to the log.
    pub fn withdraw(&mut self) {
        if let Self::Proposed(it) = self {
            it.waiter = Waiter::default();
        }
    }
}

impl Stream {
    /// Says whether it has. The channel must have no delegate for this caller.
    pub(super) fn try_lone_write(&mut self, channel: u64, call: &Call) -> Result<bool, Broken> {
        let is_small_write =
            call.frame.len() <= FRAME_BYTES_MAX && Kind::of(call.frame)? == Kind::Write;
        if !is_small_write || self.lone_writes.contains_key(&channel) {
            return Ok(false);
        }
        let Tagged { xid, request: Request::Write(steps, shape @ Shape::Single(_)) } =
            Tagged::decode(call.frame, true)?
        else {
            return Ok(false);
        };
        if steps.iter().any(Step::has_ttl) || !Growth::is_free(&steps, &self.frontend.hub) {
            return Ok(false);
        }
        let (caller, sequence) = (Caller::decode(call.caller)?, call.writes_before);
        let (epoch, credentials) = (caller.epoch, caller.credentials()?);
        let account = self.all.payers.open_account(caller.client, caller.has_certificate);
        let (outbox, waiter) = (self.outbox.clone(), Waiter::default());
        let user = credentials.sasl.clone();
        let command = Command::Write { epoch, credentials, steps, ttl_quota: None };
        (self.frontend.backend.pinned.by(&account).propose(&command))
            .sent_by(sender_of(&account, user.as_deref()))
            .giving_way_above(usize::MAX)
            .waiting(&waiter)
            .with(in_order(epoch, sequence))
            .then(move |outcome| outbox.add_outcome(channel, (sequence, outcome)));
        let proposed = Proposed {
            call: call.to_bytes(),
            xid,
            shape,
            account,
            waiter,
            reads_behind: Vec::new(),
        };
        self.lone_writes.insert(channel, LoneWrite::Proposed(proposed));
        Ok(true)
    }

    /// Says whether the call is a read that now waits for its channel's lone write.
    pub(super) fn try_read_behind_write(
        &mut self,
        channel: u64,
        call: &Call,
    ) -> Result<bool, Broken> {
        let Some(LoneWrite::Proposed(Proposed { reads_behind, .. })) =
            self.lone_writes.get_mut(&channel)
        else {
            return Ok(false);
        };
        let fits = reads_behind.len() < READS_BEHIND_MAX && call.frame.len() <= FRAME_BYTES_MAX;
        if !fits || Kind::of(call.frame)? != Kind::Lookup {
            return Ok(false);
        }
        self.frontend.host().mark("namespace.read_behind_lone_write");
        reads_behind.push(Call { room: call.room.min(FRAME_BYTES_MAX), ..*call }.to_bytes());
        Ok(true)
    }

    /// Gives the channel a delegate, if it has a lone write.
    pub(super) fn adopt_lone_write(&mut self, channel: u64) -> Result<(), Broken> {
        if let Some(LoneWrite::Proposed(Proposed { call, account, waiter, reads_behind, .. })) =
            self.lone_writes.get(&channel)
        {
            self.frontend.host().mark("namespace.lone_write_adopted");
            let (call, waiter) = (Call::decode(call)?, Some(waiter.clone()));
            let reads = reads_behind.iter().map(|it| Ok(Call::decode(it)?.frame));
            let reads = reads.collect::<Result<Vec<_>, Broken>>()?;
            let mailbox = self.start_delegate(channel, (&call, &reads), account.clone(), waiter)?;
            self.lone_writes.insert(channel, LoneWrite::Adopted(mailbox));
        }
        Ok(())
    }

    pub(super) fn finish_lone_writes(&mut self) -> Result<(), Broken> {
        for (channel, outcome) in self.outbox.take_outcomes() {
            if outcome.1.is_err() {
                self.adopt_lone_write(channel)?;
            }
            match (self.lone_writes.remove(&channel), outcome) {
                (Some(LoneWrite::Adopted(mailbox)), outcome) => mailbox.answer(outcome),
                (Some(LoneWrite::Proposed(proposed)), (_, Ok(answer))) => {
                    let Proposed { xid, shape, reads_behind, .. } = proposed;
                    let write = |batch: &mut Vec<u8>| reply::written(batch, xid, &shape, &answer);
                    put_record(&mut self.outbox.lock().batch, down::OUTPUT, channel, write);
                    self.serve_now(channel, &reads_behind)?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}
