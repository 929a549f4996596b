//! The writes that a stream's own task proposes and answers: small ones, of clients that have no other call here.
//!
//! A delegate costs as much again as its write. So one is made only if another call follows, or the write
//! fails in a way that takes more than a reply. It then *adopts* the write, and does not propose it again.

use stratum_access::Account;
use stratum_serving::stream::{Broken, put_record};
use stratum_stack::Caller as Waiter;

use super::Stream;
use crate::frontend::claimant::sender_of;
use crate::frontend::connection::{Growth, in_order};
use crate::frontend::mailbox::Mailbox;
use crate::frontend::records::{Call, Caller, down};
use crate::machine::{Command, Step};
use crate::protocol::{Request, Shape, Tagged, reply};

/// Its reply is about as long at most, and is not metered.
const FRAME_BYTES_MAX: usize = 4 << 10;

/// It is kept until the write's outcome has come.
pub(super) enum LoneWrite {
    Proposed(Proposed),
    Adopted(Mailbox),
}

pub(super) struct Proposed {
    /// An encoded [`Call`].
    call: Box<[u8]>,
    xid: i32,
    shape: Shape,
    /// Its delegate must have the same, or later writes could overtake it.
    account: Account,
    waiter: Waiter,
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
    pub(super) fn try_lone_write(&mut self, channel: u64, body: &[u8]) -> Result<bool, Broken> {
        let call = Call::decode(body)?;
        if call.frame.len() > FRAME_BYTES_MAX || self.lone_writes.contains_key(&channel) {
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
        let proposed = Proposed { call: body.into(), xid, shape, account, waiter };
        self.lone_writes.insert(channel, LoneWrite::Proposed(proposed));
        Ok(true)
    }

    /// Gives the channel a delegate, if it has a lone write.
    pub(super) fn adopt_lone_write(&mut self, channel: u64) -> Result<(), Broken> {
        if let Some(LoneWrite::Proposed(Proposed { call, account, waiter, .. })) =
            self.lone_writes.get(&channel)
        {
            self.frontend.host().mark("namespace.lone_write_adopted");
            let (call, waiter) = (Call::decode(call)?, Some(waiter.clone()));
            let mailbox = self.start_delegate(channel, &call, account.clone(), waiter)?;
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
                (Some(LoneWrite::Proposed(Proposed { xid, shape, .. })), (_, Ok(answer))) => {
                    let write = |batch: &mut Vec<u8>| reply::written(batch, xid, &shape, &answer);
                    put_record(&mut self.outbox.lock().batch, down::OUTPUT, channel, write);
                }
                _ => {}
            }
        }
        Ok(())
    }
}
