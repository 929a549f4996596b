//! How a layer rejects a command on its way up.
//!
//! The layer does not answer in the database's place. It leaves a review with the entry, and the
//! stack carries that out at the database. So the rejection comes back down through every layer in
//! between like any other failure, and a command that a split has moved is never rejected here: the
//! other shard may have applied it, or may yet.

use bytes::Bytes;

use crate::{Failure, LayerTxn, Savepoint, Tag};

/// What a command did, before it is final.
pub struct Effect<'a> {
    pub database: &'static str,
    /// It is a transaction's part, and is taken back now. A layer may object, but must not count it yet:
    /// see [`Entry::review`](crate::Entry::review). It is false until the shard has format 9.
    pub is_trial: bool,
    pub(crate) tag: Tag,
    pub(crate) txn: &'a LayerTxn,
    pub(crate) since: Savepoint,
}

impl Effect<'_> {
    /// The database's own keys in the order written, each with its value or `None` for a deletion.
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        // The stack writes in another keyspace too, for watches.
        let all = self.txn.writes_since(self.since);
        all.filter_map(|(key, value)| Some((key.strip_prefix(&self.tag.bytes())?, value)))
    }
}

pub(crate) enum Judgement<'a> {
    Reject(Failure),
    Check(&'a dyn Fn(&Effect) -> Result<(), Failure>),
}

/// One layer's judgement, and those of the layers below it.
pub(crate) struct Review<'a> {
    pub judgement: Judgement<'a>,
    /// Gives the layer's tag and header, if it is to see a transaction's part again.
    pub header: Option<&'a dyn Fn() -> Bytes>,
    pub below: Option<&'a Review<'a>>,
}

impl Review<'_> {
    /// Before the command is applied.
    pub fn admit(&self) -> Result<(), Failure> {
        self.below.map_or(Ok(()), Review::admit)?;
        match &self.judgement {
            Judgement::Reject(failure) => Err(failure.clone()),
            Judgement::Check(_) => Ok(()),
        }
    }

    /// The headers with which a part passes through its layers again, bottom up.
    pub fn headers(&self) -> Vec<u8> {
        let mut headers = self.below.map(Review::headers).unwrap_or_default();
        headers.extend(self.header.into_iter().flat_map(|header| header()));
        headers
    }

    /// In place of [`approve`](Self::approve), for a part that was promised. No layer can object any more.
    pub fn inform(&self, effect: &Effect) {
        self.below.inspect(|below| below.inform(effect));
        if let Judgement::Check(check) = &self.judgement {
            let _too_late = check(effect);
        }
    }

    /// After the database has accepted it.
    pub fn approve(&self, effect: &Effect) -> Result<(), Failure> {
        self.below.map_or(Ok(()), |below| below.approve(effect))?;
        match &self.judgement {
            Judgement::Reject(_) => Ok(()),
            Judgement::Check(check) => check(effect),
        }
    }
}
