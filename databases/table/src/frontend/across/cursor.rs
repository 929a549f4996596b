//! How far a watch has come. Clients keep these, across upgrades too: see `docs/formats.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Dataset, DatasetId};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Code, Failure};
use stratum_types::wire;

use crate::state::feed::Progress;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub table: DatasetId,
    pub partition: Option<Bytes>,
    /// By first hash. They cover the table, or else the partition's hash alone.
    pub spans: BTreeMap<u64, Span>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    pub last_hash: u64,
    pub progress: Progress,
}

#[derive(Serialize, Deserialize)]
enum Stored<C> {
    First(C),
}

impl Cursor {
    pub fn new(table: &Dataset, partition: Option<Bytes>, with_rows: bool) -> Self {
        let progress = Progress { after: None, copy_from: with_rows.then(Bytes::new) };
        let span = |first, last_hash| (first, Span { last_hash, progress: progress.clone() });
        let spans = match partition.as_deref().map(partition_hash) {
            Some(hash) => [span(hash, hash)].into(),
            None => table.ranges.iter().map(|it| span(it.first_hash, it.last_hash)).collect(),
        };
        Self { table: table.id, partition, spans }
    }

    pub fn parse(bytes: &[u8], partition: &Option<Bytes>) -> Result<Self, Failure> {
        let cursor = wire::decode(bytes).ok().map(|Stored::<Self>::First(cursor)| cursor);
        let why = "the cursor is not from a watch of this table and partition; check it";
        let fits = |cursor: &Self| {
            cursor.partition == *partition && cursor.is_placed() && cursor.covers_its_hashes()
        };
        cursor.filter(fits).ok_or_else(|| Code::Invalid.because(why))
    }

    pub fn to_bytes(&self) -> Bytes {
        wire::encode(&Stored::First(self))
    }

    /// Whether it says where to start, for every hash. If not, resuming from it could leave a gap.
    pub fn is_placed(&self) -> bool {
        self.spans.values().all(|span| span.progress.after.is_some())
    }

    /// Each span costs a job, so a made-up cursor must not have many. A true one has one for each
    /// range, or two while that is being split.
    pub fn fits(&self, table: &Dataset) -> bool {
        self.table == table.id && self.spans.len() <= 2 * table.ranges.len()
    }

    fn covers_its_hashes(&self) -> bool {
        let hash = self.partition.as_deref().map(partition_hash);
        let (first, last) = hash.map_or((0, u64::MAX), |hash| (hash, hash));
        let end = self.spans.iter().try_fold(u128::from(first), |next, (&first, span)| {
            let follows = next == first.into() && first <= span.last_hash;
            follows.then(|| u128::from(span.last_hash) + 1)
        });
        end == Some(u128::from(last) + 1)
    }
}
