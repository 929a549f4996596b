//! The contract of a database.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Wire};

use crate::{
    Applied, DatasetId, Encoded, Failure, FailureKind, Fault, Priority, Sharding, Txn, Upcoming,
};

/// A deterministic state machine, and nothing more: it knows of no log, peer, disk or crash.
///
/// Reads are not part of the contract. They are plain functions of a [`View`](crate::View).
pub trait Database: Send + Sync + 'static {
    /// Marks this database's entries and keys, so it never changes.
    const NAME: &'static str;
    /// `Sharding::of::<Self>()`, if it is [`Sharded`](crate::Sharded).
    const SHARDING: Sharding<Self::Command> = Sharding::NONE;
    /// The names of the layers and services that it [asks](Txn::ask) things of, or that it cannot do
    /// without for another reason. A stack that lacks one does not start.
    const NEEDS: &'static [&'static str] = &[];
    /// Whether its clients seldom need one read's answer in order to make the next. A shard that is busy
    /// with only such reads keeps each waiting for up to a millisecond more, to serve more at once.
    const READS_STAND_ALONE: bool = false;

    type Command: Wire + Sync;
    type Reply: Wire;
    /// Why a command changed nothing. Every replica rejects it alike.
    type Rejection: Wire;
    /// News for this node's [`Feed`](crate::Feed)s, such as what watches wait for.
    type Event: Send + Sync + 'static;

    /// Runs on every replica, for every command, in log order.
    ///
    /// The result must follow from `txn` and `command` alone: no clock but [`Txn::now`], no
    /// randomness, no memory of its own. It must not panic or hang, whatever the command: that
    /// halts the shard until an operator skips the command. A rejection takes back the command's
    /// writes and events.
    ///
    /// It need not count its work: the stack does, and takes back a command that does too much. The
    /// exception is a command that a layer gives it, for which see [`Txn::is_step_over`].
    fn apply(
        &self,
        txn: &mut Txn,
        command: Self::Command,
        events: &mut Vec<Self::Event>,
    ) -> Result<Self::Reply, Abort<Self::Rejection>>;

    /// Override it only to decode commands as slices of the entry, which spares a copy and an
    /// allocation for each string. Replicas may then never call [`apply`](Self::apply).
    fn decode_and_apply(&self, command: Encoded<Self>) -> Applied
    where
        Self: Sized,
    {
        let place_of = |command: &Self::Command| Self::SHARDING.place_of(command);
        command.apply_as(place_of, |txn, command, events| self.apply(txn, command, events))
    }

    /// Names the keys that a command will probably get. Those that are only on the disk are then read
    /// side by side, before its turn. It must be quick, and changes only how long apply takes.
    fn look_ahead(_command: Upcoming<Self>)
    where
        Self: Sized,
    {
    }

    /// Whether to [look ahead](Self::look_ahead) of all small commands, and have the processor load their rows
    /// together. That pays if it takes far less than a cache miss for each row.
    const PREFETCHES_ROWS: bool = false;

    /// What the platform needs to know of a command before it sends it to the log.
    fn describe(_command: &Self::Command) -> Description {
        Description::default()
    }

    /// For a transaction's part that rests on something which its client has read, and which may change and change
    /// back: a command that checks only that, and is rejected as this one would be. Another part's rejection is then
    /// given only for an instant at which this check held.
    fn premise_of(_command: &Self::Command) -> Option<Self::Command> {
        None
    }

    /// For a key that can be watched: how long its changes are kept, and so how long a watcher may
    /// be away. The stack then copies each write of it to a [`ChangeLog`](crate::ChangeLog), as a
    /// part of the command's work. Give all such keys of a dataset the same time.
    ///
    /// A watch asks this about its prefix, so the first bytes of a key must decide. It is a part of
    /// what `apply` does, so every build must answer alike for the keys that it can write.
    fn retention_of(_key: &[u8]) -> Option<Duration> {
        None
    }

    /// Whether the job that has this step need visit a row. It is asked outside apply, so rows that
    /// clients add to the job's range cannot keep it from ending. A row that is not wanted never is again.
    fn job_wants(_step: &Self::Command, _key: &[u8], _value: &[u8]) -> bool {
        true
    }

    /// Runs once in a recovery or a restore, on the store that the others then copy. A counter that
    /// is compared outside the shard should leap to `floor`. That is above any value which it had
    /// before, in lost writes too, if it grows by one for each command. `datasets` are those that may
    /// have a part here, even if the store has no trace of them.
    fn on_loss(_txn: &mut Txn, _floor: u64, _datasets: &[DatasetId]) -> Result<(), Fault> {
        Ok(())
    }

    /// The command that has the counters of a new dataset begin above `floor`, which no earlier dataset
    /// of its name has passed. Each of its shards gets it, perhaps twice, before any client finds the dataset.
    fn begin_above(_dataset: DatasetId, _floor: u64) -> Option<Self::Command> {
        None
    }
}

/// See [`Database::describe`]. Name the fields that matter, and end with `..Description::default()`.
#[derive(Clone, Copy, Debug)]
pub struct Description {
    /// How long it is still taken as the disks fill. A database that can be emptied should name the
    /// commands that do so.
    pub priority: Priority,
    /// Whether its reply has stored data, as a transaction's gets do. Full disks refuse a transaction whose
    /// session would keep that.
    pub returns_data: bool,
    /// One of a few kinds, such as puts and transactions. An overloaded shard is shared equally among the
    /// kinds that wait, so a flood of one does not hold up the others.
    pub kind: u8,
    /// Whether it is all of its client's task, and no step of several, as a lock's writes are. A shard that
    /// is busy with only such commands keeps each waiting for up to 5 ms more, to commit more at once.
    pub stands_alone: bool,
    /// Whether it stores when a time to live ends, as with the time layer's `Expiries`. It then waits for
    /// a poll of the clocks, and is refused while too few answer. A timer needs no poll.
    pub needs_clock_poll: bool,
    /// The same until the cluster has format 8, before which a timer did need one.
    #[doc(hidden)]
    pub needs_clock_poll_in_format_7: bool,
    /// For a command that stands for another: [that one's digest](digest_of), by which sessions know a retry.
    pub digest: Option<u64>,
}

impl Default for Description {
    fn default() -> Self {
        Self {
            priority: Priority::Data,
            returns_data: false,
            kind: 0,
            stands_alone: false,
            needs_clock_poll: false,
            needs_clock_poll_in_format_7: false,
            digest: None,
        }
    }
}

/// See [`Description::digest`].
pub fn digest_of<D: Database>(command: &D::Command) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&wire::encode(&(const { crate::Tag::of(D::NAME) }, command)))
}

/// What a database said to a command.
pub type Answer<D> = Result<<D as Database>::Reply, <D as Database>::Rejection>;

/// An [`Answer`] as it is encoded. Sessions keep it, so that a retry gets the same.
#[derive(Serialize, Deserialize)]
pub(crate) enum Response<Reply, Rejection> {
    Replied(Reply),
    Rejected(Rejection),
    OverBudget,
}

/// Whether an encoded answer is a reply, so that its command was accepted.
pub fn is_acceptance(answer: &[u8]) -> bool {
    answer.starts_with(&wire::encode(&Response::<(), ()>::Replied(())))
}

/// No database's answer begins with it.
const NOTE_MARK: u8 = 0x7f;

/// Puts a layer's note in front of an answer. A session keeps both, and a retry that has no use for the note
/// gets the answer.
pub fn with_note(note: &impl Serialize, answer: &[u8]) -> Bytes {
    let note_bytes = wire::size(note);
    let mut noted = Vec::with_capacity(1 + size_of::<u32>() + note_bytes + answer.len());
    noted.push(NOTE_MARK);
    noted.extend((note_bytes as u32).to_le_bytes());
    wire::encode_into(note, &mut noted);
    noted.extend_from_slice(answer);
    noted.into()
}

/// Gives the [note](with_note), if there is one, and the answer.
pub fn split_note(outcome: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let split = || {
        let (note_bytes, rest) = outcome.strip_prefix(&[NOTE_MARK])?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*note_bytes) as usize)
    };
    split().map_or((None, outcome), |(note, answer)| (Some(note), answer))
}

/// For an answer as it comes down through the layers.
pub fn decode_answer<D: Database>(answer: &[u8]) -> Result<Answer<D>, Failure> {
    match wire::decode(split_note(answer).1) {
        Ok(Response::Replied(reply)) => Ok(Ok(reply)),
        Ok(Response::Rejected(rejection)) => Ok(Err(rejection)),
        Ok(Response::OverBudget) => Err(FailureKind::OverBudget
            .because("the write reads, changes or returns too much; split it into several")),
        Err(error) if error.is_newer() => Err(FailureKind::OutcomeUnknown.because(format!(
            "the answer that was kept is a newer build's, or another request's ({error}); \
             upgrade this node, and use no request ID twice"
        ))),
        Err(error) => {
            Err(FailureKind::Invalid.because(format!("the answer is another request's: {error}")))
        }
    }
}

/// Why [`Database::apply`] stopped early.
#[derive(Debug)]
pub enum Abort<Rejection> {
    /// The command's doing: it becomes the answer.
    Rejected(Rejection),
    /// Passed on from the transaction by `?`.
    Fault(Fault),
}

impl<Rejection> From<Fault> for Abort<Rejection> {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}
