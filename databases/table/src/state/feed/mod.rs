//! The change feed: a copy of what each write left, kept for a while under the write's version.
//!
//! A split copies the last version along with the feed, so "these hashes, after this version" means
//! the same on whichever shard has those hashes by then. That is all that a cursor is.

mod reading;

use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{DatasetId, Fault, Read, Txn, WallTime};
use stratum_table_api::limits::WRITE_CHANGES_BYTES_MAX;
use stratum_table_api::pb::row_change::Kind;
use stratum_table_api::{fields, partition_hash};

pub use self::reading::{Progress, Reading, Stretch};
use super::apply::Step;
use super::chores::{self, Share};
use super::features::Features;
use super::keys::{self, Key, PREFIX_BYTES, Space, split_number};
use super::{Columns, Rejection, StoredRow};

const RESPONSE_CHANGE: u32 = 1;
const CHANGE_KIND: u32 = 1;
const CHANGE_ROW: u32 = 2;
const CHANGE_TIME: u32 = 3;

/// How long past its time a change may be kept, so that one chore trims many.
const TRIM_DELAY: Duration = Duration::from_millis(250);

/// News for the watches on this node: the feed has grown.
pub struct Changed {
    pub table: DatasetId,
    pub hash: u64,
}

fn order_key(table: DatasetId, version: u64) -> Key {
    Space::FeedOrder.key(table, &[&version.to_be_bytes()])
}

fn changes_key(table: DatasetId, partition: &[u8], version: u64) -> Key {
    let mut key = Space::FeedChanges.of(table);
    keys::push_partition(partition, &mut key);
    key.extend_from_slice(&version.to_be_bytes());
    key
}

pub(super) struct Write<'a> {
    pub table: DatasetId,
    pub partition: &'a [u8],
    pub version: u64,
    pub removal: Kind,
}

impl Write<'_> {
    /// Stores the changes as the `changes` fields of a `WatchResponse`.
    pub fn record(
        self,
        txn: &mut Txn,
        changes: &[(Bytes, Option<StoredRow>)],
        retention_ms: u64,
    ) -> Step<Changed> {
        let Self { table, partition, version, removal } = self;
        let (now, mut stored) = (txn.now(), Vec::new());
        for (sort, row) in changes {
            let kind = if row.is_some() { Kind::Written } else { removal } as u64;
            let row =
                row.clone().unwrap_or_else(|| StoredRow::new(version, None, &Columns::default()));
            let row_size = row.message_size(partition, sort);
            let size =
                fields::integer_size(kind) + fields::size(row_size) + fields::integer_size(now.0);
            stored.reserve(fields::size(size));
            fields::begin(RESPONSE_CHANGE, size, &mut stored);
            fields::put_integer(CHANGE_KIND, kind, &mut stored);
            fields::begin(CHANGE_ROW, row_size, &mut stored);
            row.write_message(partition, sort, &mut stored);
            fields::put_integer(CHANGE_TIME, now.0, &mut stored);
            if stored.len() > WRITE_CHANGES_BYTES_MAX {
                return Err(Rejection::ChangesTooLarge.into());
            }
        }
        txn.put(&changes_key(table, partition, version), stored);
        txn.put(&order_key(table, version), [&now.0.to_be_bytes(), partition].concat());
        chores::wake_by(txn, table, now + Duration::from_millis(retention_ms) + TRIM_DELAY)?;
        Ok(Changed { table, hash: partition_hash(partition) })
    }
}

/// Deletes some changes that are past their time, and says when the next one is.
pub(super) fn trim_some(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
    trimmed: &mut u64,
) -> Result<Option<WallTime>, Fault> {
    let (now, retention) = (txn.now(), Duration::from_millis(features.feed_retention_ms));
    let kept_until = |value: &[u8]| split_number(value).map(|(made, _)| WallTime(made) + retention);
    let is_old = |(_, value): &(Bytes, Bytes)| kept_until(value).is_ok_and(|until| until <= now);
    let (from, until) = (order_key(table, *trimmed + 1), Space::FeedOrder.end(table));
    let Share { rows, next } = Share::while_holds(txn, &from, &until, is_old)?;
    for (key, value) in rows {
        *trimmed = split_number(&key[PREFIX_BYTES..])?.0;
        txn.delete(&changes_key(table, split_number(&value)?.1, *trimmed));
        txn.delete(&key);
    }
    features.feed_floor = features.feed_floor.max(*trimmed);
    let Some(oldest) = next.map(|key| txn.get(&key)).transpose()?.flatten() else {
        return Ok(None);
    };
    let until = kept_until(&oldest)?;
    Ok(Some(if until <= now { now } else { until + TRIM_DELAY }))
}
