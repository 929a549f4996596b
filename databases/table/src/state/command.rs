//! What goes into the log, and what comes back. These types are stored: see `docs/formats.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::PARTS_MAX;
use stratum_stack::{DatasetId, Place, WallTime};
use stratum_table_api::limits::{ROW_BYTES_MAX, WRITE_ANSWER_BYTES_MAX, WRITE_CHANGES_BYTES_MAX};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::Failure;
use stratum_types::wire::Few;

use super::global::GlobalIndexId;
use super::global::entries::{Edit, ValueId};
use super::global::moves::Plan;
use super::index::IndexId;
use super::{ColumnNames, Columns, Conditions, Settings};

/// Its strings of bytes are `B`s, and its mutations an `M`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command<B = Bytes, M = Vec<Mutation<B>>> {
    /// Every condition is checked against the rows as they were. Then the changes are made in
    /// order, and each sees the ones before it.
    Write { table: DatasetId, partition: B, mutations: M },
    /// The stack gives it, and never one that is older than the last.
    Configure { table: DatasetId, settings: Settings },
    /// A bounded share of the table's background work. A timer gives it.
    Chore { table: DatasetId },
    /// Begins to delete a table that is dropped.
    Discard { table: DatasetId },
    /// The step of the job that deletes the keys of a dropped index or table.
    Sweep { table: DatasetId },
    /// The step of the job that gives a new index the rows that were there first.
    Build { table: DatasetId, index: IndexId },
    /// Has a new table give out only versions above `floor`. From format 8 on.
    BeginAbove { table: DatasetId, floor: u64 },
    /// A `Write` that has `conditions` for each mutation, and says which did not hold. From format 8 on.
    WriteIf {
        table: DatasetId,
        partition: B,
        mutations: M,
        conditions: Vec<Conditions>,
        /// The sort keys of rows to return as they were. Only a transaction's part has any.
        gets: Vec<Bytes>,
    },
    /// A `WriteIf`, or with no `conditions` a `Write`, that may change global indexes as its `plan` says. This and
    /// all that follow are from format 8 on.
    PlannedWrite {
        table: DatasetId,
        partition: B,
        mutations: M,
        conditions: Vec<Conditions>,
        gets: Vec<Bytes>,
        plan: Box<Plan>,
    },
    /// Changes entries of global indexes, in the transaction of their rows.
    EditEntries { place: Place, edits: Vec<Edit>, has_foreign_decider: bool },
    /// Is accepted if the row has this value in a global index.
    Confirm { table: DatasetId, index: GlobalIndexId, address: Bytes, value: ValueId },
    /// Says how far the shard with this place has built a global index.
    NoteFilled { place: Place, index: GlobalIndexId, next: Option<Bytes>, obstacle: String },
    /// Puts rows, each with its partition, up to the first that a split has given away. They must lie in
    /// one range of some copy of the map. It takes none once the table has had settings, so a late
    /// copy cannot undo a client's write.
    Load { table: DatasetId, rows: Vec<(B, Mutation<B>)> },
    /// Changes nothing, and answers with `order`, which its session then keeps under the `digest` of a request.
    /// From format 9 on.
    ClaimId { digest: u64, order: Bytes },
    /// Deletes a row whose time ended while it was held, if it still has that `end`. The hold's end gives it.
    Expire { table: DatasetId, address: Bytes, end: WallTime },
}

/// A command whose bytes are still those of its entry.
pub(super) type Borrowed<'a> = Command<&'a [u8], Few<Mutation<&'a [u8]>>>;

impl<B: AsRef<[u8]>, M> Command<B, M> {
    pub(crate) fn place(&self) -> Option<Place> {
        match self {
            Self::Write { table, partition, .. }
            | Self::WriteIf { table, partition, .. }
            | Self::PlannedWrite { table, partition, .. } => {
                Some(Place { dataset: *table, hash: partition_hash(partition.as_ref()) })
            }
            Self::Load { table, rows } => {
                Some(Place { dataset: *table, hash: partition_hash(rows.first()?.0.as_ref()) })
            }
            Self::EditEntries { place, .. } | Self::NoteFilled { place, .. } => Some(*place),
            Self::Confirm { table, address, .. } => {
                Some(Place { dataset: *table, hash: u64::from_be_bytes(*address.first_chunk()?) })
            }
            _ => None,
        }
    }
}

impl Command {
    /// It has none unless it is a write.
    pub(crate) fn mutations(&self) -> &[Mutation] {
        match self {
            Self::Write { mutations, .. }
            | Self::WriteIf { mutations, .. }
            | Self::PlannedWrite { mutations, .. } => mutations,
            _ => &[],
        }
    }

    /// The checks that some rows are absent. Unlike a version, that can hold again after it has not.
    /// Each keeps its number among the mutations.
    pub(crate) fn checks_of_absence(&self) -> Option<Self> {
        let (Self::WriteIf { table, partition, mutations, .. }
        | Self::PlannedWrite { table, partition, mutations, .. }) = self
        else {
            return None;
        };
        let is_kept = |it: &Mutation| it.change.is_none() && it.if_version == Some(0);
        let nothing = Mutation { sort: Bytes::new(), if_version: None, change: None };
        let checks = mutations[..=mutations.iter().rposition(is_kept)?].iter();
        let mutations =
            Vec::from_iter(checks.map(|it| if is_kept(it) { it } else { &nothing }.clone()));
        let (conditions, gets) = (vec![Conditions::default(); mutations.len()], Vec::new());
        Some(Self::WriteIf {
            table: *table,
            partition: partition.clone(),
            mutations,
            conditions,
            gets,
        })
    }

    /// For a write.
    pub(crate) fn planned(self, plan: Plan) -> Self {
        let plan = Box::new(plan);
        match self {
            Self::Write { table, partition, mutations } => {
                let (conditions, gets) = Default::default();
                Self::PlannedWrite { table, partition, mutations, conditions, gets, plan }
            }
            Self::WriteIf { table, partition, mutations, conditions, gets } => {
                Self::PlannedWrite { table, partition, mutations, conditions, gets, plan }
            }
            other => other,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mutation<B = Bytes> {
    pub sort: B,
    /// Zero stands for no row.
    pub if_version: Option<u64>,
    pub change: Option<Change<B>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change<B = Bytes> {
    Put(Columns<B>),
    Add {
        column: String,
        amount: i64,
    },
    Delete,
    PutFor {
        columns: Columns<B>,
        ttl_ms: u64,
    },
    /// With no `ttl_ms` the row expires when it would have, and with zero it never does.
    Update {
        columns: Columns<B>,
        remove: ColumnNames<B>,
        ttl_ms: Option<u64>,
    },
    /// From format 7 on. The later end counts, since the writer's clock or the shard's time may be ahead.
    PutUntil {
        columns: Columns<B>,
        expires_at_ms: u64,
        ttl_ms: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// Zero if the write only checked conditions.
    pub version: u64,
    /// What each add produced, as a `Row` message.
    pub rows: Vec<Bytes>,
    /// What each get found, likewise. No bytes are no row.
    pub found: Vec<Bytes>,
    /// How many rows a `Load` took.
    pub loaded: u32,
    /// That of a `ClaimId`.
    pub order: Bytes,
}

/// Where there is a `mutation`, it is the place of the one at fault, from zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("a row is not at the expected version; read it again")]
    VersionDiffers,
    #[error("mutation {mutation} adds to a column that is not an integer; put an integer there")]
    NotAnInteger { mutation: usize },
    #[error("mutation {mutation} would overflow the column's {value}; add less, or reset it")]
    Overflow { mutation: usize, value: i64 },
    #[error("mutation {mutation} makes a row of over {ROW_BYTES_MAX} bytes; use several rows")]
    RowTooLarge { mutation: usize },
    #[error("mutation {mutation} changes a row whose columns do not decode; put the row again")]
    RowMalformed { mutation: usize },
    #[error("the adds return over {WRITE_ANSWER_BYTES_MAX} bytes of rows; use several writes")]
    AnswerTooLarge,
    #[error("the write adds over {WRITE_CHANGES_BYTES_MAX} bytes to the feed; use several writes")]
    ChangesTooLarge,
    #[error(
        "the shard is out of disk space, and even a delete adds to the table's feed, so this changed \
         nothing; switch the feed off, drop a table, or add disk space"
    )]
    NoRoomInFeed,
    /// It has that mutation's row as a `Row` message, or no bytes if there is none.
    #[error("the conditions of mutation {mutation} do not hold")]
    Unmet { mutation: usize, row: Bytes },
    #[error("the gets return over {WRITE_ANSWER_BYTES_MAX} bytes of rows; ask for fewer")]
    FoundTooLarge,
    #[error("{}: another row has the same {}, and its index is unique", Failure::DUPLICATE, .0.join(" and "))]
    Duplicate(Vec<String>),
    #[error(
        "a write or a transaction may have {PARTS_MAX} partitions and entries of global indexes \
         together, and an entry that moves counts twice; split it"
    )]
    TooManyEntries,
    #[error(
        "a row in a global index can have no time to live; leave that out, or an indexed column"
    )]
    IndexedRowExpires,
}
