//! Leases, and the keys that end with each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Direction, Fault, Read, Txn, after_prefix};

use super::{Span, Version};

pub(super) const LEASE: u8 = b'l';
pub(super) const ENDING: u8 = b'e';
pub(super) const ATTACHED: u8 = b'a';
const COUNT: u8 = b'n';
const COUNT_BY_CLIENT: u8 = b'o';
const BOUND_BYTES_MAX: usize = 128;

/// Zero stands for no lease.
pub type LeaseId = i64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub ttl_seconds: i64,
    /// Whose quota it counts against.
    pub client: Option<String>,
    /// Who asked for it, if that was a name with limited rights. There is none before format 4.
    pub owner: Option<String>,
}

impl Lease {
    pub fn load(state: &impl Read, id: LeaseId) -> Result<Option<Self>, Fault> {
        state.get_value(&row(LEASE, id, &[]))
    }

    pub fn save(&self, txn: &mut Txn, id: LeaseId) {
        txn.put_value(&row(LEASE, id, &[]), self);
    }

    pub fn erase(txn: &mut Txn, id: LeaseId) {
        txn.delete(&row(LEASE, id, &[]));
    }

    /// Changes how many leases a client has, and says how many that makes: its own, and everyone's.
    pub fn count(txn: &mut Txn, client: &str, change: i64) -> Result<(u64, u64), Fault> {
        let mut add_to = |row: &[u8]| {
            let count = txn.get_value::<u64>(row)?.unwrap_or(0).saturating_add_signed(change);
            match count {
                0 => txn.delete(row),
                _ => txn.put_value(row, &count),
            }
            Ok::<_, Fault>(count)
        };
        Ok((add_to(&[&[COUNT_BY_CLIENT], client.as_bytes()].concat())?, add_to(&[COUNT])?))
    }

    /// Whether the lease has ended, and some of its keys have yet to be deleted.
    pub fn is_ending(state: &impl Read, id: LeaseId) -> Result<bool, Fault> {
        Ok(state.get(&row(ENDING, id, &[]))?.is_some())
    }

    pub fn set_ending(txn: &mut Txn, id: LeaseId, is_ending: bool) {
        match is_ending {
            true => txn.put(&row(ENDING, id, &[]), Bytes::new()),
            false => txn.delete(&row(ENDING, id, &[])),
        }
    }

    pub fn ids(state: &impl Read) -> impl Iterator<Item = Result<LeaseId, Fault>> {
        let id = |row: Bytes| row[1..].iter().fold(0, |id, &byte| id << 8 | LeaseId::from(byte));
        state.with_prefix(&[LEASE]).map(move |row| Ok(id(row?.0)))
    }

    /// Its keys, in order, from `first` on.
    pub fn keys<'a, R: Read>(
        state: &'a R,
        id: LeaseId,
        first: &[u8],
    ) -> impl Iterator<Item = Result<Bytes, Fault>> + use<'a, R> {
        let prefix = row(ATTACHED, id, &[]);
        let until = match id.cast_unsigned().checked_add(1) {
            Some(next) => row(ATTACHED, next.cast_signed(), &[]),
            None => vec![ATTACHED + 1],
        };
        let rows = state.range(&row(ATTACHED, id, first), Some(&until), Direction::Forward);
        rows.map(move |row| Ok(row?.0.slice(prefix.len()..)))
    }

    /// One with short bounds that has `first`, and all of its keys after that.
    pub fn span_from(state: &impl Read, id: LeaseId, first: &[u8]) -> Result<Span, Fault> {
        let cut = |key: &[u8]| Bytes::copy_from_slice(&key[..key.len().min(BOUND_BYTES_MAX)]);
        let prefix = row(ATTACHED, id, &[]);
        let mut rows = state.range(&prefix, after_prefix(&prefix).as_deref(), Direction::Backward);
        let last = rows.next().transpose()?.map(|(row, _)| cut(&row[prefix.len()..]));
        let until = last.and_then(|last| after_prefix(&last));
        Ok(Span { from: cut(first), until: until.map(|it| cut(&it)) })
    }

    /// It skips all the keys of a prefix or a span at once, since a lease may have very many.
    pub fn has_key_beyond(
        state: &impl Read,
        id: LeaseId,
        prefixes: &[String],
        spans: &[Span],
    ) -> Result<bool, Fault> {
        let first_from = |from: &[u8]| Self::keys(state, id, from).next().transpose();
        let mut next = first_from(&[])?;
        while let Some(key) = next {
            let nearest = spans[..spans.partition_point(|it| it.from <= key)].last();
            if let Some(span) = nearest.filter(|it| it.contains(&key)) {
                next = span.until.as_deref().map_or(Ok(None), first_from)?;
                continue;
            }
            next = match prefixes.iter().map(String::as_bytes).find(|it| key.starts_with(it)) {
                Some([]) => None,
                // A prefix is text, which has no byte 0xff, so the last byte has a successor.
                Some([first @ .., last]) => first_from(&[first, &[last + 1]].concat())?,
                None if Version::current(state, &key)?.is_some() => return Ok(true),
                // A large deletion has taken it.
                None => first_from(&[&key[..], &[0]].concat())?,
            };
        }
        Ok(false)
    }

    pub fn move_key(txn: &mut Txn, key: &[u8], from: LeaseId, to: LeaseId) {
        if from != to && from != 0 {
            txn.delete(&row(ATTACHED, from, key));
        }
        if from != to && to != 0 {
            txn.put(&row(ATTACHED, to, key), Bytes::new());
        }
    }
}

pub(super) fn row(kind: u8, id: LeaseId, key: &[u8]) -> Vec<u8> {
    [&[kind][..], &id.to_be_bytes(), key].concat()
}
