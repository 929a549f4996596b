//! Applying a write.

use std::cell::LazyCell;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use stratum_layers::jobs::Jobs;
use stratum_layers::time::Time;
use stratum_stack::{
    Abort, Applied, Configurable, Database, DatasetId, Description, Encoded, Fault, Freed, Layer,
    Place, Priority, Read, Sharded, Sharding, Txn, Upcoming, View, WallTime,
};
use stratum_table_api::limits::{ROW_BYTES_MAX, WRITE_ANSWER_BYTES_MAX};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Value, value::Kind};

use super::cells::{Cells, Malformed};
use super::command::Borrowed;
use super::features::{self, Features, Followers};
use super::global::moves::{OldRows, Plan};
use super::global::{self, build, entries};
use super::head::{Head, Mode};
use super::keys::Space;
use super::{
    Change, Columns, Command, Conditions, Mutation, Partition, Rejection, Settings, StoredRow,
    Written, chores, expiry, index,
};

/// For decoding a mutation. One of three bytes may touch no row, and so cost nothing else.
const MUTATION_WORK: u64 = 128;
const CONDITION_WORK: u64 = 64;
/// Sessions keep the row of a condition that failed. On full disks it may be no larger than this.
const KEPT_ROW_BYTES_MAX: usize = 1 << 10;
/// For one pass over a row of the size that the longest write's have, with its time to live.
pub(super) const ROW_ALLOWANCE: u64 = 10 << 10;

/// The parts of any number of tables that live on one shard.
pub struct Table;

impl Database for Table {
    const NAME: &'static str = "table";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    const NEEDS: &'static [&'static str] = &[Time::NAME, Jobs::NAME, Freed::SERVICE];
    const READS_STAND_ALONE: bool = true;

    type Command = Command;
    type Reply = Written;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<Infallible>) -> Step<Written> {
        apply(txn, command)
    }

    fn decode_and_apply(&self, command: Encoded<Self>) -> Applied {
        command.apply_as(Borrowed::place, |txn, command, _| apply(txn, command))
    }

    fn look_ahead(mut command: Upcoming<Self>) {
        let (table, partition, mutations, gets) = match command.decode() {
            Some(Borrowed::Write { table, partition, mutations }) => {
                (table, partition, mutations, None)
            }
            Some(
                Borrowed::WriteIf { table, partition, mutations, gets, .. }
                | Borrowed::PlannedWrite { table, partition, mutations, gets, .. },
            ) => (table, partition, mutations, Some(gets)),
            Some(Borrowed::EditEntries { place, edits, .. }) => {
                edits.iter().all(|edit| command.will_get(&edit.key(place.dataset)));
                return;
            }
            Some(Borrowed::Confirm { table, address, .. }) => {
                command.will_get(&Space::Rows.key(table, &[&address]));
                return;
            }
            _ => return,
        };
        let head = command.peek::<Head>(&Space::Head.of(table));
        let is_followed = head.is_some_and(|head| head.mode == Mode::Followed);
        let partition = LazyCell::new(|| Partition::new(table, partition));
        for Mutation { sort, if_version, change } in mutations.as_ref() {
            let is_blind = matches!(change, None | Some(Change::Put(_) | Change::Delete));
            let reads_row = is_followed || gets.is_some() || if_version.is_some() || !is_blind;
            if reads_row && !command.will_get(&partition.key(sort)) {
                return;
            }
        }
        gets.iter().flatten().all(|sort| command.will_get(&partition.key(sort)));
    }

    /// New settings are taken even if they ask for an index. That is built once there is room.
    fn describe(command: &Command) -> Description {
        let mutations = match command {
            Command::Write { mutations, .. }
            | Command::WriteIf { mutations, .. }
            | Command::PlannedWrite { mutations, .. } => mutations,
            Command::EditEntries { edits, .. } if edits.iter().any(entries::Edit::adds) => {
                return Description::default();
            }
            Command::Load { rows, .. } => {
                let needs_clock_poll = rows.iter().any(|(_, put)| has_ttl(put));
                return Description { kind: 2, needs_clock_poll, ..Description::default() };
            }
            &Command::ClaimId { digest, .. } => {
                let (priority, digest) = (Priority::Cleanup, Some(digest));
                return Description { priority, digest, ..Description::default() };
            }
            _ => return Description { priority: Priority::Cleanup, ..Description::default() },
        };
        let adds = |it: &Mutation| !matches!(it.change, None | Some(Change::Delete));
        // Writes of several rows are one kind, and so are those that read their row.
        let kind = match &mutations[..] {
            [Mutation { if_version: Some(_), .. }]
            | [Mutation { change: Some(Change::Add { .. } | Change::Update { .. }), .. }] => 1,
            [_] => u8::from(!matches!(command, Command::Write { .. })),
            _ => 2,
        };
        Description {
            priority: if mutations.iter().any(adds) { Priority::Data } else { Priority::Cleanup },
            returns_data: matches!(command, Command::WriteIf { gets, .. } | Command::PlannedWrite { gets, .. } if !gets.is_empty()),
            kind,
            stands_alone: !matches!(command, Command::PlannedWrite { .. }),
            needs_clock_poll: mutations.iter().any(has_ttl),
            digest: if let Command::PlannedWrite { plan, .. } = command {
                Some(plan.request)
            } else {
                None
            },
            ..Description::default()
        }
    }

    fn premise_of(command: &Command) -> Option<Command> {
        command.checks_of_absence()
    }

    /// A condition on a version that was lost must never hold again.
    fn on_loss(txn: &mut Txn, floor: u64, tables: &[DatasetId]) -> Result<(), Fault> {
        for &table in tables {
            if !txn.ownership().has_dropped(table) {
                features::skip_versions(txn, table, floor)?;
            }
        }
        if txn.is_behind_others() { global::note_loss(txn, floor, tables) } else { Ok(()) }
    }

    fn begin_above(table: DatasetId, floor: u64) -> Option<Command> {
        Some(Command::BeginAbove { table, floor })
    }
}

impl Sharded for Table {
    fn place_of(command: &Command) -> Option<Place> {
        command.place()
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        super::keys::hash_in_key(key)
    }

    fn data_prefixes(table: DatasetId) -> Vec<Vec<u8>> {
        use super::keys::Space::{Entries, Index, Rows};
        [Rows, Index, Entries].map(|space| space.of(table).to_vec()).into()
    }

    fn is_untouched(view: &View, table: DatasetId) -> Result<bool, Fault> {
        Ok(Head::read(view, table)?.is_unwritten())
    }
}

impl Configurable for Table {
    type Settings = Settings;

    fn configure(table: DatasetId, settings: Settings) -> Command {
        Command::Configure { table, settings }
    }

    fn discard(table: DatasetId) -> Command {
        Command::Discard { table }
    }

    fn highest_discarded(view: &View) -> Result<u64, Fault> {
        features::highest_dropped(view)
    }
}

fn has_ttl(mutation: &Mutation) -> bool {
    matches!(
        mutation.change,
        Some(
            Change::PutFor { .. }
                | Change::PutUntil { .. }
                | Change::Update { ttl_ms: Some(1..), .. }
        )
    )
}

fn apply<B: AsRef<[u8]>>(
    txn: &mut Txn,
    command: Command<B, impl AsRef<[Mutation<B>]>>,
) -> Step<Written> {
    match command {
        Command::Write { table, partition, mutations } => {
            return write(txn, table, partition.as_ref(), mutations.as_ref(), None, None);
        }
        Command::WriteIf { table, partition, mutations, conditions, gets } => {
            return write(
                txn,
                table,
                partition.as_ref(),
                mutations.as_ref(),
                Some((&conditions, &gets)),
                None,
            );
        }
        Command::PlannedWrite { table, partition, mutations, conditions, gets, plan } => {
            if plan.has_foreign_decider {
                global::note_foreign_decider(txn, table)?;
            }
            let (partition, mutations) = (partition.as_ref(), mutations.as_ref());
            return write(
                txn,
                table,
                partition,
                mutations,
                Some((&conditions, &gets)),
                Some(&plan),
            );
        }
        Command::EditEntries { place, edits, has_foreign_decider } => {
            if has_foreign_decider {
                global::note_foreign_decider(txn, place.dataset)?;
            }
            entries::edit(txn, place.dataset, &edits)?;
        }
        Command::Confirm { table, index, address, value } => {
            build::confirm(txn, table, index, (&address, value))?;
        }
        Command::NoteFilled { place, index, next, obstacle } => {
            build::note_filled(txn, place.dataset, index, (next, obstacle))?;
        }
        Command::Load { table, rows } => return load(txn, table, &rows),
        Command::ClaimId { order, .. } => return Ok(Written { order, ..Written::default() }),
        Command::Configure { table, settings } => features::configure(txn, table, settings)?,
        Command::Discard { table } => features::discard(txn, table)?,
        Command::Chore { table } => chores::run(txn, table)?,
        Command::Expire { table, address, end } => expiry::expire_one(txn, table, &address, end)?,
        Command::Sweep { table } => chores::sweep(txn, table)?,
        Command::Build { table, index } => index::build(txn, table, index)?,
        Command::BeginAbove { table, floor } if !txn.ownership().has_dropped(table) => {
            features::skip_versions(txn, table, floor)?;
        }
        Command::BeginAbove { .. } => {}
    }
    Ok(Written::default())
}

fn load<B: AsRef<[u8]>>(
    txn: &mut Txn,
    table: DatasetId,
    rows: &[(B, Mutation<B>)],
) -> Step<Written> {
    let (hashes, mut loaded) = (txn.ownership().hashes(table), 0);
    if !Features::read(txn, table)?.has_settings {
        let is_own =
            |(partition, _): &&(B, _)| hashes.contains(&partition_hash(partition.as_ref()));
        for (partition, put) in rows.iter().take_while(is_own) {
            write(txn, table, partition.as_ref(), std::slice::from_ref(put), None, None)?;
            loaded += 1;
        }
    }
    Ok(Written { loaded, ..Written::default() })
}

fn write(
    txn: &mut Txn,
    table: DatasetId,
    partition: &[u8],
    mutations: &[Mutation<impl AsRef<[u8]>>],
    conditions_and_gets: Option<(&[Conditions], &[Bytes])>,
    plan: Option<&Plan>,
) -> Step<Written> {
    let (conditions, gets) = conditions_and_gets.unwrap_or_default();
    txn.spend(mutations.len() as u64 * MUTATION_WORK)?;
    let mut head = Head::read(txn, table)?;
    let mut write = Write {
        table,
        partition: Partition::new(table, partition),
        followers: Followers::of(txn, table, &head)?,
        txn,
        written: Written::default(),
        bytes_returned: 0,
    };
    for (index, mutation) in mutations.iter().enumerate() {
        match conditions.get(index) {
            Some(conditions) => write.test(index, mutation, conditions)?,
            None => write.check(mutation)?,
        }
    }
    gets.iter().try_for_each(|sort| write.get(sort))?;
    if mutations.iter().any(|mutation| mutation.change.is_some()) {
        write.written.version = head.next_version(write.txn, table);
    }
    let indexes = write.followers.as_ref().map_or(&[][..], |it| it.global_indexes());
    let old_rows = match plan.is_some() || !indexes.is_empty() {
        true => Some(OldRows::read(write.txn, indexes, &write.partition, mutations)?),
        false => None,
    };
    for (index, mutation) in mutations.iter().enumerate() {
        write.change(index, mutation)?;
    }
    if let Some(old_rows) = old_rows {
        let indexes = write.followers.as_ref().map_or(&[][..], |it| it.global_indexes());
        old_rows.check(write.txn, indexes, &write.partition, plan)?;
    }
    if let Some(followers) = write.followers {
        followers.follow(write.txn, &write.partition, write.written.version)?;
    }
    Ok(write.written)
}

struct Write<'a> {
    txn: &'a mut Txn,
    table: DatasetId,
    partition: Partition<'a>,
    followers: Option<Box<Followers>>,
    written: Written,
    bytes_returned: usize,
}

pub(super) type Step<T = ()> = Result<T, Abort<Rejection>>;

impl From<Rejection> for Abort<Rejection> {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl Write<'_> {
    fn check(&mut self, mutation: &Mutation<impl AsRef<[u8]>>) -> Step {
        let Some(expected) = mutation.if_version else { return Ok(()) };
        self.txn.begin_part(ROW_ALLOWANCE);
        let found = self.read(mutation.sort.as_ref())?.map_or(Ok(0), |row| row.version())?;
        if found == expected { Ok(()) } else { Err(Rejection::VersionDiffers.into()) }
    }

    fn test(
        &mut self,
        index: usize,
        Mutation { sort, if_version, .. }: &Mutation<impl AsRef<[u8]>>,
        conditions: &Conditions,
    ) -> Step {
        if if_version.is_none() && conditions.count() == 0 {
            return Ok(());
        }
        self.txn.begin_part(ROW_ALLOWANCE);
        self.txn.spend(conditions.count() as u64 * CONDITION_WORK)?;
        let row = self.read(sort.as_ref())?;
        let version = row.as_ref().map_or(Ok(0), StoredRow::version)?;
        if if_version.is_none_or(|it| it == version) && conditions.hold_of(row.as_ref()) {
            return Ok(());
        }
        let row =
            row.map(|it| it.to_message(self.partition.name, sort.as_ref())).unwrap_or_default();
        let lacks_room = self.txn.is_disk_full() && row.len() > KEPT_ROW_BYTES_MAX;
        let unmet = Rejection::Unmet { mutation: index, row };
        if lacks_room {
            let why =
                format!("{unmet}, and the shard is out of disk space to keep its row; read it");
            return Err(self.txn.reject_for_lack_of_room(why, unmet));
        }
        Err(unmet.into())
    }

    fn get(&mut self, sort: &[u8]) -> Step {
        self.txn.begin_part(ROW_ALLOWANCE);
        let row =
            self.read(sort)?.map(|it| it.to_message(self.partition.name, sort)).unwrap_or_default();
        self.bytes_returned += row.len();
        if self.bytes_returned > WRITE_ANSWER_BYTES_MAX {
            return Err(Rejection::FoundTooLarge.into());
        }
        self.written.found.push(row);
        Ok(())
    }

    fn change(&mut self, index: usize, mutation: &Mutation<impl AsRef<[u8]>>) -> Step {
        let (sort, Some(change)) = (mutation.sort.as_ref(), &mutation.change) else {
            return Ok(());
        };
        self.txn.begin_part(ROW_ALLOWANCE);
        let known_expiry = match &mut self.followers {
            Some(it) => it.look_up(self.txn, &self.partition, sort)?.map(|old| old.expiry),
            None => None,
        };
        match change {
            Change::Put(columns) => self.put(index, sort, None, columns.0.as_ref())?,
            Change::Add { column, amount } => self.add(index, sort, column, *amount)?,
            Change::Delete => self.txn.delete(&self.partition.key(sort)),
            Change::PutFor { columns, ttl_ms } => {
                let old = known_expiry.map_or_else(|| self.expiry_of(sort), Ok)?;
                let expiry = self.renew(sort, old, *ttl_ms)?;
                self.put(index, sort, expiry, columns.0.as_ref())?;
            }
            Change::PutUntil { columns, expires_at_ms, ttl_ms } => {
                let old = known_expiry.map_or_else(|| self.expiry_of(sort), Ok)?;
                let left_ms = expires_at_ms.saturating_sub(self.txn.now().0);
                let expiry = self.renew(sort, old, left_ms.max(*ttl_ms).max(1))?;
                self.put(index, sort, expiry, columns.0.as_ref())?;
            }
            Change::Update { columns, remove, ttl_ms } => {
                let row = self.read(sort)?;
                let columns =
                    updated(index, row.as_ref(), columns.0.as_ref(), remove.0.0.as_ref())?;
                let old = row.and_then(|row| row.expiry());
                let expiry = ttl_ms.map_or(Ok(old), |ttl_ms| self.renew(sort, old, ttl_ms))?;
                self.put(index, sort, expiry, &columns)?;
            }
        }
        Ok(())
    }

    fn renew(&mut self, sort: &[u8], old: Option<WallTime>, ttl_ms: u64) -> Step<Option<WallTime>> {
        let life = (ttl_ms > 0).then(|| Duration::from_millis(ttl_ms));
        Ok(expiry::reschedule(self.txn, self.table, &self.partition.key(sort), old, life)?)
    }

    fn expiry_of(&mut self, sort: &[u8]) -> Step<Option<WallTime>> {
        Ok(self.read(sort)?.and_then(|row| row.expiry()))
    }

    fn put(
        &mut self,
        mutation: usize,
        sort: &[u8],
        expiry: Option<WallTime>,
        columns: &[u8],
    ) -> Step {
        if columns.len() > ROW_BYTES_MAX {
            return Err(Rejection::RowTooLarge { mutation }.into());
        }
        StoredRow::put(self.txn, &self.partition.key(sort), self.written.version, expiry, columns);
        Ok(())
    }

    fn add(&mut self, mutation: usize, sort: &[u8], column: &str, amount: i64) -> Step {
        let old = self.read(sort)?;
        let mut cells = StoredRow::cells(old.as_ref());
        let cell = cells.find(|cell| cell.map_or(true, |cell| cell.name == column.as_bytes()));
        let value = match cell.map(|cell| cell?.kind()) {
            None => 0,
            Some(Ok(Some(Kind::Integer(value)))) => value,
            Some(Ok(_)) => return Err(Rejection::NotAnInteger { mutation }.into()),
            Some(Err(Malformed)) => return Err(Rejection::RowMalformed { mutation }.into()),
        };
        let sum = value.checked_add(amount).ok_or(Rejection::Overflow { mutation, value })?;
        let sum =
            Columns::encode([(column.into(), Value { kind: Some(Kind::Integer(sum)) })].into());

        let columns = updated(mutation, old.as_ref(), &sum.0, &[])?;
        let expiry = old.and_then(|old| old.expiry());
        self.put(mutation, sort, expiry, &columns)?;
        let row = StoredRow::new(self.written.version, expiry, &columns);
        let message = row.to_message(self.partition.name, sort);
        self.bytes_returned += message.len();
        if self.bytes_returned > WRITE_ANSWER_BYTES_MAX && !self.txn.is_promised() {
            return Err(Rejection::AnswerTooLarge.into());
        }
        self.written.rows.push(message);
        Ok(())
    }

    fn read(&self, sort: &[u8]) -> Step<Option<StoredRow>> {
        Ok(self.partition.get(self.txn, sort)?)
    }
}

fn updated(
    mutation: usize,
    row: Option<&StoredRow>,
    columns: &[u8],
    remove: &[u8],
) -> Step<Vec<u8>> {
    let merged = StoredRow::cells(row).update(Cells::of(columns), Cells::of(remove));
    Ok(merged.map_err(|Malformed| Rejection::RowMalformed { mutation })?)
}
