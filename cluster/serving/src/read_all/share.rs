//! One shard's share of a page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Abort, Database, Failure, FailureKind, Fault, Place, Read, Slice, View, after_prefix,
};
use stratum_types::wire;

use super::{KeyRange, Listing};
use crate::ShardQuery;

/// How many keys a shard looks at for each item that it has room for. It then ends its share, even
/// if all of them were left out, so that no page is too much work.
const KEYS_PER_ITEM_MAX: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct ShareQuery<L: Listing> {
    pub listing: L,
    /// The page's cursor.
    pub from: Bytes,
    pub room: Room,
}

/// How much may still be added. The item that passes `bytes` is the last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Room {
    pub items: usize,
    pub bytes: usize,
}

/// All the items of some hashes, from a page's cursor up to `next`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Share<Item> {
    /// In order. Each comes after its position, which is its key without the prefix.
    pub items: Vec<(Bytes, Item)>,
    /// The first position that was not looked at.
    pub next: Option<Bytes>,
}

impl Room {
    fn is_left(self) -> bool {
        self.items > 0 && self.bytes > 0
    }

    fn take(&mut self, items: usize, bytes: usize) {
        *self = Self { items: self.items - items, bytes: self.bytes.saturating_sub(bytes) };
    }
}

impl<Item> Default for Share<Item> {
    fn default() -> Self {
        Self { items: Vec::new(), next: None }
    }
}

impl<Item: Serialize> Share<Item> {
    pub fn bytes(&self) -> usize {
        wire::size(&self.items)
    }

    /// Takes in the share of other hashes. It keeps only what lies before both shares' ends, since
    /// past either one there may be items that nobody has looked for.
    pub fn merge(&mut self, other: Self, mut room: Room) {
        self.next = self.next.take().into_iter().chain(other.next).min();
        self.items.extend(other.items);
        self.items.retain(|(position, _)| self.next.as_ref().is_none_or(|next| position < next));
        self.items.sort_by(|(one, _), (other, _)| one.cmp(other));
        for (index, item) in self.items.iter().enumerate() {
            if !room.is_left() {
                self.next = Some(item.0.clone());
                return self.items.truncate(index);
            }
            room.take(1, wire::size(item));
        }
    }
}

impl<L: Listing> ShardQuery for ShareQuery<L> {
    type Database = L::Database;
    const NAME: &'static str = L::NAME;
    /// A rejection is an answer, so that it is not taken for a reason to try another replica.
    type Answer = Result<Share<L::Item>, Failure>;

    fn read(&self, view: &View, slice: Slice) -> Result<Self::Answer, Fault> {
        match self.read_share(view, slice) {
            Ok(share) => Ok(Ok(share)),
            Err(Abort::Rejected(why)) => Ok(Err(why)),
            Err(Abort::Fault(fault)) => Err(fault),
        }
    }
}

impl<L: Listing> ShareQuery<L> {
    fn read_share(&self, view: &View, slice: Slice) -> Result<Share<L::Item>, Abort<Failure>> {
        let keys = self.listing.keys(view, slice.dataset)?;
        let (first, until) = self.bounds(&keys, slice);
        let (mut share, mut room) = (Share::default(), self.room);
        for (passed, row) in view.skim(&first, until.as_deref()).enumerate() {
            let (key, value) = row?;
            let position = key.slice(keys.prefix.len()..);
            if !room.is_left() || passed == self.room.items * KEYS_PER_ITEM_MAX {
                share.next = Some(position);
                break;
            }
            let (value_bytes, kept_before) = (value.len(), view.bytes_kept());
            let is_own = Self::place_of(&key, &keys)?.is_some_and(|place| slice.contains(place));
            let item = if is_own { self.listing.item(view, &key, value)? } else { None };
            // What is read and left out uses up room too, or large rows could make a page too long.
            let bytes_read = value_bytes + (view.bytes_kept() - kept_before);
            match item.map(|item| (position, item)) {
                Some(item) => {
                    room.take(1, wire::size(&item).max(bytes_read));
                    share.items.push(item);
                }
                None => room.take(0, bytes_read),
            }
        }
        Ok(share)
    }

    /// The first key to look at, and the first that is past the end.
    fn bounds(&self, keys: &KeyRange, slice: Slice) -> (Vec<u8>, Option<Vec<u8>>) {
        let key_at = |position: &[u8]| [&keys.prefix, position].concat();
        let mut first = key_at(keys.from.as_slice().max(&self.from));
        let mut ends = vec![
            after_prefix(&keys.prefix).map(|it| it.to_vec()),
            keys.until.as_deref().map(key_at),
        ];
        if L::IS_IN_HASH_ORDER {
            first = first.max(key_at(&slice.first_hash.to_be_bytes()));
            ends.push(slice.last_hash.checked_add(1).map(|hash| key_at(&hash.to_be_bytes())));
        }
        (first, ends.into_iter().flatten().min())
    }

    fn place_of(key: &[u8], keys: &KeyRange) -> Result<Option<Place>, Abort<Failure>> {
        let found = L::Database::SHARDING.hash_in_key(key);
        if L::IS_IN_HASH_ORDER && found.is_none_or(|(_, offset)| offset != keys.prefix.len()) {
            let why = format!(
                "the hash does not follow the prefix of {:?}; unset IS_IN_HASH_ORDER",
                L::NAME
            );
            return Err(Abort::Rejected(FailureKind::Invalid.because(why)));
        }
        Ok(found.and_then(|(dataset, offset)| {
            Some(Place { dataset, hash: u64::from_be_bytes(*key.get(offset..)?.first_chunk()?) })
        }))
    }
}
