//! Following a table's change feed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use stratum_table_api::pb::row_change::Kind;
use stratum_table_api::pb::{self, Code, Failure};
use tokio::time::timeout_at;
use tonic::Streaming;

use crate::nodes::Node;
use crate::row::time;
use crate::{Error, IntoBytes, Row, Table};

/// Twice the time after which a node responds even if nothing has changed.
const SILENCE_MAX: Duration = Duration::from_secs(4);

/// What to watch, and from where. Unless it is told otherwise, it starts now.
#[derive(Clone, Debug)]
#[must_use]
pub struct Watch {
    request: pb::WatchRequest,
    /// The request cannot say that: to it, an empty key is the whole table.
    has_empty_key: bool,
}

impl Watch {
    pub fn table() -> Self {
        Self { request: pb::WatchRequest::default(), has_empty_key: false }
    }

    pub fn partition(partition: impl IntoBytes) -> Self {
        let request = pb::WatchRequest { partition: partition.into_bytes(), ..Default::default() };
        Self { has_empty_key: request.partition.is_empty(), request }
    }

    /// Begins with the rows that there are. Whoever applies every change in order has an exact
    /// copy once [`Changes::is_synced`], and keeps it.
    pub fn with_rows(self) -> Self {
        Self { request: pb::WatchRequest { with_rows: true, ..self.request }, ..self }
    }

    /// Goes on after the changes that came with this cursor, in an earlier watch of the same thing.
    pub fn after(self, cursor: impl IntoBytes) -> Self {
        Self { request: pb::WatchRequest { cursor: cursor.into_bytes(), ..self.request }, ..self }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Changes {
    /// Those of one partition are in order, and those of one write are never parted.
    pub changes: Vec<Change>,
    /// Save it together with what was made of the changes, to [go on](Watch::after) from here.
    pub cursor: Bytes,
    /// Everything that was written before the watch began has come.
    pub is_synced: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub kind: ChangeKind,
    /// If it is gone, only its key and the version of its removal.
    pub row: Row,
    /// By its shard's log. An existing row has none.
    pub time: Option<SystemTime>,
    /// A random ID that all changes of one transaction share, in any table.
    pub transaction: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// It was there, and is part of the [first copy](Watch::with_rows).
    Existing,
    Written,
    /// There may have been no such row.
    Deleted,
    Expired,
}

impl ChangeKind {
    pub fn removes(self) -> bool {
        matches!(self, Self::Deleted | Self::Expired)
    }
}

/// A watch under way. It moves to another node by itself, and misses and repeats nothing.
pub struct Watcher {
    table: Table,
    /// With the last cursor.
    request: pb::WatchRequest,
    has_empty_key: bool,
    is_synced: bool,
    open: Option<(Arc<Node>, Streaming<pb::WatchResponse>)>,
}

impl Table {
    /// The table needs a [feed](Self::configure_feed). The watch begins with the first
    /// [`next`](Watcher::next).
    pub fn watch(&self, Watch { request, has_empty_key }: Watch) -> Watcher {
        let request = pb::WatchRequest { table: self.name(), ..request };
        Watcher { table: self.clone(), request, has_empty_key, is_synced: false, open: None }
    }
}

impl Watcher {
    /// Returns every few seconds even if nothing changes, with a younger cursor. It may be dropped
    /// half way, and called again after [`Error::Refused`], and no change is lost.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        if self.has_empty_key {
            return Err(Error::Invalid(
                "the partition key is empty; give it at least one byte".into(),
            ));
        }
        let mut retry = self.table.retry_anywhere(self.table.deadline.max(SILENCE_MAX));
        loop {
            let node = match &self.open {
                Some((node, _)) => node.clone(),
                None => self.table.client.nodes().any(&retry.tried),
            };
            let failure =
                match timeout_at(retry.attempt_deadline(SILENCE_MAX), self.receive(&node)).await {
                    Ok(Ok(response)) => return Ok(self.accept(response)),
                    Ok(Err(failure)) => failure,
                    Err(_) => Code::Refused.because("the watch fell silent"),
                };
            self.open = None;
            retry.after(&self.table.client, node, failure).await?;
        }
    }

    async fn receive(&mut self, node: &Arc<Node>) -> Result<pb::WatchResponse, Failure> {
        let (_, responses) = match &mut self.open {
            Some(open) => open,
            closed => {
                let responses = node.watches.clone().watch(self.request.clone()).await?;
                closed.insert((node.clone(), responses.into_inner()))
            }
        };
        responses.message().await?.ok_or_else(|| Code::Refused.because("the node ended the watch"))
    }

    fn accept(
        &mut self,
        pb::WatchResponse { changes, cursor, synced }: pb::WatchResponse,
    ) -> Changes {
        self.request.cursor = cursor.clone();
        self.is_synced |= synced;
        let change = |change: pb::RowChange| Change {
            kind: match change.kind() {
                Kind::Existing => ChangeKind::Existing,
                Kind::Written => ChangeKind::Written,
                Kind::Deleted => ChangeKind::Deleted,
                Kind::Expired => ChangeKind::Expired,
            },
            time: time(change.time_ms),
            transaction: Some(change.transaction).filter(|&id| id > 0),
            row: Row::from_message(change.row.unwrap_or_default()),
        };
        Changes {
            changes: changes.into_iter().map(change).collect(),
            cursor,
            is_synced: self.is_synced,
        }
    }
}
