//! Reading, the same way inside a transaction and outside.

use std::iter::{Chain, Flatten};
use std::option;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use stratum_store::{Direction, Rows};
use stratum_types::wire;

use super::work;
use crate::{Fault, Tag, Work};

/// A key as the store has it: its owner's tag, then the owner's key.
pub(super) type StoreKey = SmallVec<[u8; INLINE_BYTES]>;
const INLINE_BYTES: usize = 48;

/// One layer's or database's keys, in byte order.
///
/// In a command or a [query](crate::Handle::query), all of this is metered, and fails once the
/// budget is spent. A query is taken to keep in memory every row that it does not `skim`.
pub trait Read {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault>;

    /// Whether the shard's format has that rule.
    fn has(&self, feature: crate::Feature) -> bool;

    /// The keys and values with `from <= key < until`, or with no end if there is no `until`.
    fn range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_, Self>;

    /// A forward range whose rows are looked at and let go, as in counting.
    fn skim(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_, Self> {
        self.range(from, until, Direction::Forward)
    }

    /// Declares that a row of this size, which was skimmed, is kept after all.
    fn keep(&self, _bytes: usize) -> Result<(), Fault> {
        Ok(())
    }

    /// Declares work that the size of the rows does not show, such as costly decoding.
    fn spend(&self, work: Work) -> Result<(), Fault>;

    /// A value that was written by [`Txn::put_value`](crate::Txn::put_value).
    fn get_value<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Fault> {
        wire::declare_stored::<T>();
        Ok(self.get(key)?.map(|bytes| wire::decode(&bytes)).transpose()?)
    }

    /// The keys that begin with `prefix`, and their values, in order.
    fn with_prefix(
        &self,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_, Self> {
        self.range(prefix, after_prefix(prefix).as_deref(), Direction::Forward)
    }
}

/// The first key after all that begin with `prefix`, if there is one.
pub fn after_prefix(prefix: &[u8]) -> Option<SmallVec<[u8; 48]>> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
    let mut after = StoreKey::from_slice(&prefix[..=last]);
    after[last] += 1;
    Some(after)
}

pub(super) fn store_key(owner: Tag, key: &[u8]) -> StoreKey {
    let mut inline = [0; INLINE_BYTES];
    let (tag, rest) = inline.split_at_mut(size_of::<Tag>());
    let Some(rest) = rest.get_mut(..key.len()) else { return [&owner.0, key].concat().into() };
    tag.copy_from_slice(&owner.0);
    rest.copy_from_slice(key);
    StoreKey::from_buf_and_len(inline, size_of::<Tag>() + key.len())
}

/// A range in the store's terms. The end is never before the start.
pub(super) fn store_range(owner: Tag, from: &[u8], until: Option<&[u8]>) -> (StoreKey, StoreKey) {
    let until = match until {
        Some(until) => store_key(owner, until.max(from)),
        None => after_prefix(&owner.0).expect("no tag begins with 0xff"),
    };
    (store_key(owner, from), until)
}

/// Charges `state` for a range, and then has `open` give its rows. If the budget is spent, the range
/// is never opened, and that fault is its only item.
pub(super) fn open_range<Row, Opened: Iterator<Item = Result<Row, Fault>>>(
    state: &impl Read,
    owner: Tag,
    from: &[u8],
    until: Option<&[u8]>,
    open: impl FnOnce(StoreKey, StoreKey) -> Opened,
) -> Chain<option::IntoIter<Result<Row, Fault>>, Flatten<option::IntoIter<Opened>>> {
    let (from, until) = store_range(owner, from, until);
    let refusal = state.spend(work::of_range(from.len() + until.len())).err();
    let rows = refusal.is_none().then(|| open(from, until));
    refusal.map(Err).into_iter().chain(rows.into_iter().flatten())
}

/// Takes the owner's tag off a row's key.
pub(super) fn untag(row: <Rows as Iterator>::Item) -> Result<(Bytes, Bytes), Fault> {
    let (mut key, value) = row?;
    key.advance(size_of::<Tag>());
    Ok((key, value))
}
