//! The change feed. Each table has its own retention, so the table writes and trims its change
//! log itself. The log's versions are the table's: while there is a feed, every write is in it.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use stratum_serving::{Scope, Watchable};
use stratum_stack::{
    Abort, ChangeLog, DatasetId, Failure, FailureKind, Fault, Feature, LoggedWrite, Txn, View,
    WallTime,
};
use stratum_table_api::limits::WRITE_CHANGES_BYTES_MAX;
use stratum_table_api::pb::row_change::Kind;
use stratum_table_api::{fields, partition_hash};

use super::apply::Step;
use super::chores::{self, SHARE_ROWS_MAX};
use super::features::Features;
use super::{Partition, Rejection, StoredRow, Table};

/// How long past its time a change may be kept, so that one chore trims many.
const TRIM_DELAY: Duration = Duration::from_millis(250);

pub(super) fn log_of(table: DatasetId) -> ChangeLog {
    ChangeLog::of::<Table>(table)
}

impl Watchable for Table {
    fn versions(view: &View, scope: &Scope) -> Result<RangeInclusive<u64>, Abort<Failure>> {
        if !Features::read(view, scope.dataset)?.has_feed() {
            let why = "the table has no change feed; give it one with `stratum table feed`";
            return Err(Abort::Rejected(FailureKind::Invalid.because(why)));
        }
        Ok(log_of(scope.dataset).versions(view)?)
    }

    fn retention(view: &View, scope: &Scope) -> Result<Option<Duration>, Fault> {
        Ok(Some(Duration::from_millis(Features::read(view, scope.dataset)?.feed_retention_ms)))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    pub table: DatasetId,
    pub partition: &'a Partition<'a>,
    pub version: u64,
    pub is_expiry: bool,
}

impl Write<'_> {
    /// Records the rows that it left, by sort key.
    pub fn record(
        self,
        txn: &mut Txn,
        rows: Vec<(Bytes, Option<StoredRow>)>,
        retention_ms: u64,
    ) -> Step {
        let (Self { table, partition, version, is_expiry }, time) = (self, txn.now());
        let transaction = txn.transaction();
        if self.size_as_sent(&rows, time, transaction) > WRITE_CHANGES_BYTES_MAX
            && !txn.is_promised()
        {
            return Err(Rejection::ChangesTooLarge.into());
        }
        // Even a delete adds to the feed. Expiries are paced instead.
        if txn.is_disk_full() && !is_expiry && txn.has(Feature::FeedNeedsRoom) {
            let rejection = Rejection::NoRoomInFeed;
            return Err(txn.reject_for_lack_of_room(rejection.to_string(), rejection));
        }
        let key_of = |sort: Bytes| Bytes::copy_from_slice(&partition.key(&sort));
        let changes = rows.into_iter().map(|(sort, row)| (key_of(sort), row.map(|it| it.0)));
        let write =
            LoggedWrite { time, is_by_timer: is_expiry, changes: changes.collect(), transaction };
        let logged = log_of(table).record(txn, partition_hash(partition.name), &write)?;
        assert_eq!(logged, version, "the feed of {table:?} has missed a write");
        Ok(chores::wake_by(txn, table, time + Duration::from_millis(retention_ms) + TRIM_DELAY)?)
    }

    /// As the `changes` fields of a `WatchResponse`.
    fn size_as_sent(
        &self,
        rows: &[(Bytes, Option<StoredRow>)],
        time: WallTime,
        transaction: Option<u64>,
    ) -> usize {
        let removed = StoredRow::removed_at(self.version);
        let others = fields::integer_size(Kind::Written as u64)
            + fields::integer_size(time.0)
            + transaction.map_or(0, fields::integer_size);
        let size_of = |(sort, row): &(Bytes, Option<StoredRow>)| {
            let row = row.as_ref().unwrap_or(&removed);
            fields::size(others + fields::size(row.message_size(self.partition.name, sort)))
        };
        rows.iter().map(size_of).sum()
    }
}

impl StoredRow {
    /// What a watcher is sent for a row that is gone.
    pub(crate) fn removed_at(version: u64) -> Self {
        Self::new(version, None, &[])
    }
}

/// Deletes some changes that are past their time, and says when the next one is.
pub(super) fn trim_some(
    txn: &mut Txn,
    table: DatasetId,
    features: &Features,
) -> Result<Option<WallTime>, Fault> {
    let (now, retention) = (txn.now(), Duration::from_millis(features.feed_retention_ms));
    let kept_until =
        log_of(table).trim(txn, retention, SHARE_ROWS_MAX)?.oldest.map(|it| it + retention);
    Ok(kept_until.map(|until| if until <= now { now } else { until + TRIM_DELAY }))
}
