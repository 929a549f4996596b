//! An entry on its way up.
//!
//! An entry is `tag header tag header … tag command`. Each tag says who reads what follows, so an
//! entry means the same whatever the stack has since become, and a layer that added no header
//! costs it nothing.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_types::wire;

use crate::replica::{Levels, Ticket};
use crate::review::{Judgement, Review};
use crate::{
    Applied, Database, Effect, Failure, Fault, Feature, JobRows, Layer, LayerTxn, Skip, Sweep, skip,
};

/// To decode a longer command twice would cost more than its rows' cache misses.
const PREFETCHED_BYTES_MAX: usize = 4 << 10;

/// The short form of a layer's or a database's name, which begins its headers and its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub(crate) [u8; 2]);

impl Tag {
    pub const fn of(name: &str) -> Self {
        // The first byte is below 0xff, so that every keyspace has a key after its end.
        let [first, second, ..] = xxhash_rust::const_xxh3::xxh3_64(name.as_bytes()).to_le_bytes();
        Self([first % 0xff, second])
    }

    pub const fn bytes(self) -> [u8; 2] {
        self.0
    }
}

/// What is left of an entry once the layers below have taken their headers.
pub struct Entry<'a> {
    bytes: &'a [u8],
    levels: &'a Levels,
    /// A bit for each level that has taken a header, and is applying the rest.
    passed: u128,
    skips: &'a [Skip],
    /// Somebody waits for its outcome, and can send it again.
    pub(crate) has_proposer: bool,
    /// What its command writes is to be taken back.
    pub(crate) is_trial: bool,
    /// What the layers below want to have a say in.
    pub(crate) review: Option<&'a Review<'a>>,
}

impl<'a> Entry<'a> {
    pub(crate) fn new(bytes: &'a [u8], levels: &'a Levels, skips: &'a [Skip]) -> Self {
        Self { bytes, levels, passed: 0, skips, has_proposer: true, is_trial: false, review: None }
    }

    /// Hands the entry to whoever its next tag names. Nothing left gives an empty answer.
    pub fn apply(mut self, txn: &mut LayerTxn) -> Applied {
        if self.bytes.is_empty() {
            return Ok(Ok(Bytes::new()));
        }
        let (index, level) = self.levels.find(self.take()?)?;
        // No stack writes such an entry. The layer would wait for its own lock, and stop the node.
        let bit = 1u128.unbounded_shl(index as u32);
        if self.passed & bit != 0 {
            return Err(unreadable("it passes through one layer twice"));
        }
        self.passed |= bit;
        let progress = &self.levels.progress;
        if level.is_database {
            let command = Some(progress.begin_command());
            if self.skips.iter().any(|skip| skip.command == command) {
                return Ok(skip::refusal());
            }
        }
        progress
            .within(index, || txn.as_level(index, level.tag, |txn| level.machine.apply(txn, self)))
    }

    /// Like [`apply`](Self::apply), but each command in it fails with `failure`, and its database
    /// never sees it. Only a command that a split has made another shard's fails as `Moved` instead.
    /// An entry with nothing left fails too.
    pub fn reject(self, txn: &mut LayerTxn, failure: Failure) -> Applied {
        if self.bytes.is_empty() {
            return Ok(Err(failure));
        }
        self.apply_under(txn, Judgement::Reject(failure), None)
    }

    /// Like [`apply`](Self::apply), and shows `check` what each command has written, once its
    /// database has accepted it. If `check` fails, the command's writes, events and requests are taken
    /// back, and that is its outcome. Another layer's check may yet fail after this one has passed.
    ///
    /// A transaction's part that passes its [trial](Effect::is_trial) comes to
    /// `L`'s `apply` again with `header`, if and when it commits. The layer must then pass it on, and its
    /// objections are ignored. That may be inside an entry that `L` has wrapped, so hold no lock meanwhile.
    pub fn review<L: Layer>(
        self,
        txn: &mut LayerTxn,
        header: &L::Header,
        check: impl Fn(&Effect) -> Result<(), Failure>,
    ) -> Applied {
        let header = || wire::encode(&(const { Tag::of(L::NAME) }, header));
        self.apply_under(txn, Judgement::Check(&check), Some(&header))
    }

    /// Gives the outcome that [`apply`](Self::apply) would, and takes the command's writes, events and
    /// requests back. The rest of the entry must be one command, with no layer's header.
    pub fn try_out(self, txn: &mut LayerTxn) -> Applied {
        Entry { is_trial: true, ..self }.apply(txn)
    }

    /// The rest of the entry, which must be one command, to be kept for later.
    pub fn to_addressed(&self) -> Addressed {
        Addressed(Bytes::copy_from_slice(self.bytes))
    }

    /// The headers of the layers that [review](Self::review) this command, to be kept with it.
    pub fn reviewers(&self, txn: &LayerTxn) -> Bytes {
        let review = self.review.filter(|_| txn.has(Feature::ReviewsFollowCommits));
        review.map(Review::headers).unwrap_or_default().into()
    }

    /// Applies a command that was accepted when it was [tried out](Self::try_out), and whose place has been
    /// held since. If its database rejects it all the same, the entry is stuck.
    pub fn keep_promise(
        &self,
        txn: &mut LayerTxn,
        reviewers: &[u8],
        command: &Addressed,
    ) -> Result<(), Fault> {
        let reviewed =
            (!reviewers.is_empty()).then(|| Addressed([reviewers, &command.0].concat().into()));
        let progress = &self.levels.progress;
        let commands_before = progress.commands_begun();
        txn.is_promised = true;
        progress.set_promised(true);
        let applied = self.revive(reviewed.as_ref().unwrap_or(command)).apply(txn);
        txn.is_promised = false;
        let _refused_only_by_a_skip = applied?;
        progress.set_promised(false);
        let was_passed_on = progress.commands_begun() > commands_before;
        assert!(was_passed_on, "a layer holds back a part of a transaction that has committed");
        Ok(())
    }

    fn apply_under(
        self,
        txn: &mut LayerTxn,
        judgement: Judgement,
        header: Option<&dyn Fn() -> Bytes>,
    ) -> Applied {
        Entry { review: Some(&Review { judgement, header, below: self.review }), ..self }.apply(txn)
    }

    /// What the layers above have made of the entry, or what this one [rewrote](crate::Proposal::rewrite)
    /// it to.
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The same entry with its rewriting undone. Commands are numbered, skipped and metered as they
    /// come out of `original`, so the layer must bound how large that may be.
    pub fn restored_to<'b>(&'b self, original: &'b [u8]) -> Entry<'b> {
        Entry { bytes: original, ..*self }
    }

    /// Takes the first `length` bytes as an entry of their own, without copying.
    pub fn split_to(&mut self, length: usize) -> Result<Self, Fault> {
        let first = self.bytes.split_off(..length);
        let first = first.ok_or_else(|| unreadable("it is shorter than its header says"))?;
        // The next part is most likely as long.
        stratum_store::prefetch_bytes(self.bytes.get(..length).unwrap_or_default());
        Ok(Self { bytes: first, ..*self })
    }

    /// A hint that entries of these `lengths`, a dozen or so, are [split off](Self::split_to) next. It looks
    /// no further than the first that is long, or whose database does not [prefetch](Database::PREFETCHES_ROWS).
    pub fn prefetch_rows(&self, txn: &LayerTxn, lengths: &[usize]) {
        let (mut wanted, mut rest) = (txn.rows_to_prefetch(), self.bytes);
        let short = lengths.iter().take_while(|&&length| length <= PREFETCHED_BYTES_MAX);
        for next in short.map_while(|&length| rest.split_off(..length)) {
            let named = wanted.len();
            self.levels.look_from(0, next, &mut wanted);
            if wanted.len() == named {
                break;
            }
        }
        wanted.prefetch();
    }

    /// A command that a layer kept for later, as an entry to apply now. Neither the meter nor a layer's
    /// review stops it, since nobody could send it again.
    pub fn revive<'b>(&'b self, command: &'b Addressed) -> Entry<'b> {
        Entry { has_proposer: false, ..Entry::new(&command.0, self.levels, self.skips) }
    }

    /// Like [`apply`](Self::apply), for a step that [takes](crate::Txn::next_job_row) some of `rows`.
    pub fn apply_to_rows(self, txn: &mut LayerTxn, rows: &mut JobRows) -> Applied {
        txn.job_rows = Some(std::mem::take(rows));
        let applied = self.apply(txn);
        *rows = txn.job_rows.take().unwrap_or_default();
        applied
    }

    /// Deletes a few more of the databases' keys that this shard does not own. Returns how far it
    /// has come, unless it is done.
    pub fn sweep(&self, txn: &mut LayerTxn, from: Sweep) -> Result<Option<Sweep>, Fault> {
        self.levels.sweep(txn, from)
    }

    /// For a database: its command, and that command's number in the whole entry.
    pub(crate) fn as_command(&self) -> (&'a [u8], u32) {
        (self.bytes, self.levels.progress.command())
    }

    pub(crate) fn take<T: DeserializeOwned>(&mut self) -> Result<T, Fault> {
        let (value, rest) = wire::decode_prefix(self.bytes).map_err(unreadable)?;
        self.bytes = rest;
        Ok(value)
    }
}

/// How an entry has passed one layer on its way down.
pub enum Passage<Header> {
    Wrapped(Header),
    /// It came from above, and got no header.
    Bare,
    /// It began below the layer.
    Missed,
}

impl<Header: DeserializeOwned> Passage<Header> {
    /// `None` if the entry cannot be read.
    pub(crate) fn of(entry: &[u8], layer: Tag, levels: &Levels) -> Option<Self> {
        let (own, (_, mut rest)) =
            (levels.find(layer).ok()?.0, wire::decode_prefix::<Ticket>(entry).ok()?);
        while !rest.is_empty() {
            let (tag, body) = wire::decode_prefix(rest).ok()?;
            match levels.find(tag).ok()? {
                (index, _) if index > own => return Some(Self::Bare),
                (index, _) if index == own => {
                    return Some(Self::Wrapped(wire::decode_prefix(body).ok()?.0));
                }
                (_, level) => rest = level.machine.after_header(body)?,
            }
        }
        Some(Self::Missed)
    }
}

pub(crate) fn unreadable(why: impl std::fmt::Display) -> Fault {
    Fault::Fatal(format!("cannot read an entry of the log ({why}); upgrade this node"))
}

/// A command together with the database that it is for. A layer can keep one, as a timer does,
/// and [`revive`](Entry::revive) it without knowing what it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addressed(pub(crate) Bytes);

impl Addressed {
    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn to<D: Database>(command: &D::Command) -> Self {
        Self(wire::encode(&(const { Tag::of(D::NAME) }, command)))
    }
}
