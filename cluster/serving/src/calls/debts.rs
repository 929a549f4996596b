//! The replies that one stream is owed. They are bounded, and charged to its client.

use stratum_access::{Account, Charge, SMALL_BYTES_MAX};
use stratum_host::Instant;
use stratum_stack::{Answer, Failure, FailureKind, View};

use super::Replies;
use crate::executor::{Outlet, Read};
use crate::limits::{CALL_OVERHEAD, is_turn_full};
use crate::{Query, Ticket};

/// For reads, and again for writes, so that neither crowds out the other.
const OWED_BYTES_MAX: usize = 32 << 20;
const ROOM_AHEAD: usize = 32 << 10;

/// A call that was let in. Replying uses this up, so no call is answered twice.
#[must_use = "the call stays charged until this is given back"]
pub struct Owed {
    tag: u64,
    bytes: usize,
    is_write: bool,
    pub(crate) arrived: Option<Instant>,
    /// It is ended with the reply. Have the client's [`Meter`](crate::Meter) check it.
    pub ticket: Ticket,
}

impl Owed {
    /// For a lone call, which its caller pays for.
    pub(crate) const NOTHING: Self =
        Self { tag: 0, bytes: 0, is_write: false, arrived: None, ticket: Ticket::NONE };

    /// Says when the call's message came, if one message may take many turns to begin. Its calls
    /// are then known for one burst, which is served however long that takes.
    pub fn arrived_at(mut self, arrived: Instant) -> Self {
        self.ticket.backdate(arrived);
        Self { arrived: Some(arrived), ..self }
    }
}

/// The size of the calls that were let in and are not answered.
pub(super) struct Debts {
    reads: usize,
    writes: usize,
    /// Of the futures of those that wait, as of the last turn.
    waits: usize,
    /// What the account was found to have room for in this turn, and is not yet owed.
    room: usize,
    charge: Charge,
}

impl Debts {
    pub fn charging(account: &Account) -> Self {
        Self { reads: 0, writes: 0, waits: 0, room: 0, charge: account.hold(0) }
    }

    pub fn owe(&mut self, tag: u64, bytes: usize, is_write: bool, ticket: Ticket) -> Option<Owed> {
        let bytes = bytes + CALL_OVERHEAD;
        let debt = *self.of(is_write) + bytes;
        // The other kind's debt must not make a small one large.
        let is_affordable = debt <= SMALL_BYTES_MAX || self.take_room(bytes);
        if debt > OWED_BYTES_MAX.max(bytes) || !is_affordable {
            return None;
        }
        *self.of(is_write) = debt;
        Some(Owed { tag, bytes, is_write, arrived: None, ticket })
    }

    pub fn add_to(&mut self, owed: &mut Owed, bytes: usize) -> bool {
        let more = self.owe(owed.tag, bytes, owed.is_write, Ticket::NONE);
        more.map(|more| owed.bytes += more.bytes).is_some()
    }

    /// It asks the account for many calls at a time.
    fn take_room(&mut self, bytes: usize) -> bool {
        if bytes > self.room {
            self.room = if self.has_room_for(bytes + ROOM_AHEAD) { ROOM_AHEAD } else { 0 };
            return self.room > 0 || self.has_room_for(bytes);
        }
        self.room -= bytes;
        true
    }

    /// For a call that the database has answered.
    pub fn pay(&mut self, mut owed: Owed) -> u64 {
        owed.ticket.succeed();
        self.settle(owed)
    }

    /// For a call that has failed.
    pub fn settle(&mut self, Owed { tag, bytes, is_write, .. }: Owed) -> u64 {
        *self.of(is_write) -= bytes;
        tag
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.charge.allows(self.reads + self.writes + self.waits + bytes)
    }

    /// Brings the charge up to date. Once a turn is enough.
    pub fn account(&mut self, waits_bytes: usize) {
        (self.waits, self.room) = (waits_bytes, 0);
        self.charge.set(self.reads + self.writes + self.waits);
    }

    pub fn is_empty(&self) -> bool {
        self.reads + self.writes == 0
    }

    fn of(&mut self, is_write: bool) -> &mut usize {
        if is_write { &mut self.writes } else { &mut self.reads }
    }
}

/// Gives a call its reply, and settles its debt.
pub(super) struct Payer<'a, R> {
    pub debts: &'a mut Debts,
    pub replies: &'a mut R,
}

impl<Q: Query, R: Replies<Query = Q>> Payer<'_, R> {
    pub fn is_full(&self) -> bool {
        is_turn_full(self.replies.waiting())
    }

    pub fn written(&mut self, owed: Owed, answer: Result<Answer<Q::Database>, Failure>) {
        match answer {
            Ok(answer) => self.replies.written(self.debts.pay(owed), answer),
            Err(failure) if failure.kind == FailureKind::Overloaded => self.shed(owed),
            Err(failure) => self.fail(owed, &failure),
        }
    }

    /// If the size of this call's answer matters.
    #[inline]
    fn bytes_waiting(&self, owed: &Owed) -> Option<usize> {
        owed.ticket.counts_answer().then(|| self.replies.waiting().1)
    }

    #[inline]
    fn pay_read(&mut self, mut owed: Owed, bytes_before: Option<usize>) {
        if let Some(before) = bytes_before {
            owed.ticket.count_answer(self.replies.waiting().1.saturating_sub(before));
        }
        self.debts.pay(owed);
    }

    pub fn fail(&mut self, owed: Owed, failure: &Failure) {
        self.replies.fail(self.debts.settle(owed), failure);
    }
}

impl<Q: Query, R: Replies<Query = Q>> Outlet<Q> for Payer<'_, R> {
    fn answer(&mut self, Read { owed, work }: Read<Q>, answer: Result<Q::Answer, Failure>) {
        match answer {
            Ok(answer) => {
                let before = self.bytes_waiting(&owed);
                self.replies.answer(owed.tag, &work, answer);
                self.pay_read(owed, before);
            }
            Err(failure) => self.fail(owed, &failure),
        }
    }

    fn answer_in_place(&mut self, read: Read<Q>, view: &View) -> Option<Read<Q>> {
        let before = self.bytes_waiting(&read.owed);
        if !self.replies.answer_in_place(read.owed.tag, &read.work, view) {
            return Some(read);
        }
        self.pay_read(read.owed, before);
        None
    }

    fn shed(&mut self, owed: Owed) {
        self.replies.shed(self.debts.settle(owed));
    }

    fn waiting(&self) -> (usize, usize) {
        self.replies.waiting()
    }
}
