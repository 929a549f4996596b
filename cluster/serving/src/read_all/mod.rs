//! Listing the keys of a whole dataset, a page at a time.
//!
//! A `cursor` has what follows the listing's prefix in the first key to look at. It names its
//! cluster and dataset but no shard, so it means the same on every node, before and after any split
//! or move. No replica keeps anything between pages.
//!
//! `share` is what one shard does for a page. This file puts the shares together.

mod cursor;
mod share;

use std::sync::Arc;

use bytes::Bytes;
use stratum_stack::{
    Abort, Database, Dataset, DatasetId, Failure, FailureKind, Fault, Slice, View,
};
use stratum_types::wire::Wire;

pub use self::cursor::{CURSOR_EXTRA_BYTES_MAX, Stamp};
use self::share::{Room, Share, ShareQuery};
use crate::fan_out::{Asking, OnSlice};
use crate::limits::over_budget;
use crate::{Call, Effect, Served};

pub const PAGE_ITEMS_MAX: usize = 1000;
/// A page ends with the item that takes it to this size.
pub const PAGE_BYTES_MAX: usize = 1 << 20;
const SHARE_BYTES_MIN: usize = 64 << 10;

/// Says which keys [`Served::read_all`] lists, and what it makes of each.
///
/// Only keys that [belong to a partition](stratum_stack::Sharded::hash_in_key) of the dataset are listed. The
/// platform passes over those that a split has left on the wrong shard.
pub trait Listing: Wire + Clone + Sync {
    type Database: Database;
    /// Tells it from the database's other queries between nodes, so it never changes.
    const NAME: &'static str;
    /// Set this if each key has its hash right after the [prefix](KeyRange::prefix). The keys are
    /// then in the order of the shards, and a page asks one shard and not all of them.
    const IS_IN_HASH_ORDER: bool = false;
    type Item: Wire;

    /// The keys to list on one shard. A rejection is what the caller gets.
    fn keys(&self, view: &View, dataset: DatasetId) -> Result<KeyRange, Abort<Failure>>;

    /// What the caller gets for a key, if anything. It may read other keys of the same partition.
    fn item(&self, view: &View, key: &[u8], value: Bytes) -> Result<Option<Self::Item>, Fault>;
}

/// The keys that begin with `prefix`, and go on with something in `from..until`.
#[derive(Clone, Debug, Default)]
pub struct KeyRange {
    /// It may differ between shards, since keys are ordered by what follows it.
    pub prefix: Vec<u8>,
    pub from: Vec<u8>,
    pub until: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn with_prefix(prefix: impl Into<Vec<u8>>) -> Self {
        Self { prefix: prefix.into(), ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<Item> {
    /// In the order of their keys. There may be none, even if more pages follow.
    pub items: Vec<Item>,
    /// The cursor of the next page, unless this is the last. Any node takes it, at any later time.
    pub next: Option<Bytes>,
}

type ShareJob<L> = Asking<ShareQuery<L>>;

impl<D: Database> Served<D> {
    /// Like [`answering`](Self::answering), for [`read_all`](Self::read_all).
    #[must_use]
    pub fn listing<L: Listing<Database = D>>(self) -> Self {
        self.answering_each::<ShareQuery<L>>()
    }

    /// One page of a listing of the dataset with this name. The first page's `cursor` is empty. A
    /// `limit` of zero asks for as many items as a page may have.
    ///
    /// Over all the pages, no key comes twice, and none is missed that was there all along. Each
    /// item shows every write that anyone was told of before its page was asked for. The items of
    /// different shards or pages are not from one moment. The cursor of another listing, as of a
    /// dataset that was dropped and made again, is `Invalid`.
    pub async fn read_all<L: Listing<Database = D>>(
        &self,
        name: &str,
        listing: L,
        cursor: &[u8],
        limit: usize,
    ) -> Result<Page<L::Item>, Failure> {
        self.channel::<OnSlice<ShareJob<L>>>()?;
        let (mut ticket, table) = (self.meter().ticket(), self.known(name).map_or("", |_| name));
        self.meter().check(&mut ticket, Call { effect: Effect::Read, table, ..Call::default() })?;
        let _turn = self.take_turn(&self.shared.costly_calls.listings).await?;
        // As a part of the query, of its job, and of the first key that a shard looks for.
        let _charge = self.account.try_hold(3 * cursor.len()).map_err(over_budget)?;
        let items = if limit == 0 { PAGE_ITEMS_MAX } else { limit.min(PAGE_ITEMS_MAX) };
        let (from, given) = Stamp::split_from(cursor).unzip();
        let (from, room) = (
            Bytes::copy_from_slice(from.unwrap_or_default()),
            Room { items, bytes: PAGE_BYTES_MAX },
        );
        let query = &ShareQuery { listing, from, room };
        let stamp_of = |it: &Dataset| Stamp::of(self.cluster(), it.id, L::NAME);
        let fits = |dataset: &Dataset| match given {
            Some(given) => given == stamp_of(dataset),
            None => cursor.is_empty(),
        };
        if self.known(name).is_some_and(|dataset| !fits(&dataset)) {
            // It may be this node's map that is out of date, and not the cursor.
            self.refresh().await?;
        }
        let read = |dataset: Arc<Dataset>| async move {
            if !fits(&dataset) {
                return Err(Stamp::misfit(name));
            }
            let Share { items, next } = match L::IS_IN_HASH_ORDER {
                true => self.first_share(&dataset, query).await?,
                false => self.merged_shares(&dataset, query).await?,
            };
            let next = next.map(|next| stamp_of(&dataset).cursor(&next));
            Ok(Page { items: items.into_iter().map(|(_, item)| item).collect(), next })
        };
        ticket.end_with(self.with_dataset(name, read).await)
    }

    /// That of the first shard, from the cursor's on, that has anything.
    async fn first_share<L: Listing<Database = D>>(
        &self,
        dataset: &Dataset,
        query: &ShareQuery<L>,
    ) -> Result<Share<L::Item>, Failure> {
        let mut first_hash = match query.from.first_chunk() {
            Some(&hash) => u64::from_be_bytes(hash),
            None if query.from.is_empty() => 0,
            None => {
                let why = "the page is not the `next` of an earlier one; check it";
                return Err(FailureKind::Invalid.because(why));
            }
        };
        loop {
            let last_hash = dataset.range_of(first_hash).last_hash;
            let slice = Slice { dataset: dataset.id, first_hash, last_hash };
            let (share, rest) = self.perform_on(slice, Asking(query.clone())).await?;
            let mut share = share?;
            let following = rest.map(|rest| rest.first_hash).or(last_hash.checked_add(1));
            match following.filter(|_| share.next.is_none()) {
                Some(hash) if share.items.is_empty() => first_hash = hash,
                following => {
                    let cursor = following.map(|hash| Bytes::copy_from_slice(&hash.to_be_bytes()));
                    share.next = share.next.or(cursor);
                    self.account.check_room_for(share.bytes()).map_err(over_budget)?;
                    return Ok(share);
                }
            }
        }
    }

    /// Each share is merged in as it comes, so however many shards there are, this holds one page.
    async fn merged_shares<L: Listing<Database = D>>(
        &self,
        dataset: &Dataset,
        query: &ShareQuery<L>,
    ) -> Result<Share<L::Item>, Failure> {
        // Twice an even share, since a page ends where the first shard runs out of room.
        let bytes = (2 * PAGE_BYTES_MAX / dataset.ranges.len().max(2)).max(SHARE_BYTES_MIN);
        let job = Asking(ShareQuery { room: Room { bytes, ..query.room }, ..query.clone() });
        let (mut merged, mut charge, room) = (Share::default(), self.account.hold(0), query.room);
        let gather = |share: Result<Share<L::Item>, Failure>| {
            merged.merge(share?, room);
            charge.try_set(merged.bytes()).map_err(over_budget)
        };
        self.fan_out(dataset, &job, gather).await?;
        Ok(merged)
    }
}
