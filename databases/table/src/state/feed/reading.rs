//! Reading one shard's feed, and before that its rows if they are wanted.
//!
//! A reader that is still copying rows is sent changes only to the rows that it has, and more rows
//! only once it has every change. So what it has is always exactly a part of one instant's state.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Direction, Era, Fault, Read, View};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::row_change::Kind;
use stratum_table_api::shallow::{RowChange, RowHead, WatchResponse};

use super::{changes_key, order_key};
use crate::state::Partition;
use crate::state::features::Features;
use crate::state::head::Head;
use crate::state::keys::{Hashes, PREFIX_BYTES, Space, split_number};
use crate::state::listing::{self, Room};

/// How far a reader has come with some hashes. It is in the cursors that clients keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// It has the changes up to this version, as that era had them. With none, it starts at the
    /// last.
    pub after: Option<(Era, u64)>,
    /// It still wants the rows from this address on.
    pub copy_from: Option<Bytes>,
}

pub struct Reading<'a> {
    pub table: DatasetId,
    pub hashes: &'a Hashes,
    pub partition: Option<&'a [u8]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// A `WatchResponse` with nothing but changes.
    pub changes: Bytes,
    pub progress: Progress,
    /// There was nothing more to read.
    pub is_all: bool,
}

impl Reading<'_> {
    /// `None` if the feed does not have every change after `progress`.
    pub fn read(
        &self,
        view: &View,
        features: &Features,
        progress: &Progress,
        mut room: Room,
    ) -> Result<Option<Stretch>, Fault> {
        let (era, last) = (view.era()?, Head::read(view, self.table)?.last_version);
        let (known_era, after) = progress.after.unwrap_or((era, last));
        let mut copy_from = progress.copy_from.clone();
        if known_era != era || !(features.feed_floor..=last).contains(&after) {
            return Ok(None);
        }
        let mut changes = Vec::new();
        let stopped = self.changes_after(view, after, &mut room, &mut changes)?;
        if let Some(from) = &copy_from {
            changes = self.only_before(from, changes.into())?;
        }
        if let Some(from) = copy_from.take_if(|_| stopped.is_none() && room.is_left()) {
            let rows = listing::rows(view, self.table, (self.hashes, self.partition), &from, room)?;
            changes.extend(existing(rows.rows));
            copy_from = rows.next;
        }
        let is_all = stopped.is_none() && copy_from.is_none();
        let progress = Progress { after: Some((era, stopped.unwrap_or(last))), copy_from };
        Ok(Some(Stretch { changes: changes.into(), progress, is_all }))
    }

    /// Returns the last version that it looked at, if there was no room for the next.
    fn changes_after(
        &self,
        view: &View,
        mut after: u64,
        room: &mut Room,
        out: &mut Vec<u8>,
    ) -> Result<Option<u64>, Fault> {
        let table = self.table;
        let (from, until) = match self.partition {
            Some(name) => (changes_key(table, name, after + 1), changes_key(table, name, u64::MAX)),
            None => (order_key(table, after + 1), Space::FeedOrder.end(table)),
        };
        for record in view.range(&from, Some(&until), Direction::Forward) {
            let (key, value) = record?;
            let version = split_number(&key[key.len().saturating_sub(8)..])?.0;
            let changes = match self.partition {
                Some(_) => value,
                None => self.changes_of(view, version, split_number(&value)?.1)?,
            };
            // A large write goes alone, so that no response is larger than one write may be.
            if !room.is_left() || (!out.is_empty() && changes.len() > room.bytes) {
                return Ok(Some(after));
            }
            room.take(changes.len());
            out.extend_from_slice(&changes);
            after = version;
        }
        Ok(None)
    }

    /// Nothing, if the partition is not among the hashes.
    fn changes_of(&self, view: &View, version: u64, partition: &[u8]) -> Result<Bytes, Fault> {
        if !self.hashes.contains(&partition_hash(partition)) {
            return Ok(Bytes::new());
        }
        let changes = view.get(&changes_key(self.table, partition, version))?;
        changes.ok_or_else(|| Fault::Damaged("the feed has lost a write's changes".into()))
    }

    fn only_before(&self, address: &[u8], changes: Bytes) -> Result<Vec<u8>, Fault> {
        let mut kept = WatchResponse::default();
        for change in WatchResponse::decode(changes).map_err(garbled)?.changes {
            let key = RowHead::decode(&change.row[..]).map_err(garbled)?.key;
            if Partition::new(self.table, &key.partition).key(&key.sort)[PREFIX_BYTES..] < *address
            {
                kept.changes.push(change);
            }
        }
        Ok(kept.encode_to_vec())
    }
}

fn existing(rows: Vec<(Bytes, Bytes)>) -> Vec<u8> {
    let change = |(_, row)| RowChange { kind: Kind::Existing.into(), row, time_ms: 0 };
    let changes = rows.into_iter().map(change).collect();
    WatchResponse { changes, ..Default::default() }.encode_to_vec()
}

fn garbled(error: prost::DecodeError) -> Fault {
    Fault::Damaged(format!("a stored row does not decode: {error}"))
}
