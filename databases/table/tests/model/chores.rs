//! Work that takes many entries, and what is left in the store after it.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use stratum_host::sim::Sim;
use stratum_stack::testing::TestShard;
use stratum_stack::{Configurable, Era, FailureKind, Feature, Format, Handle, Read, Skip, Tag};
use stratum_table::frontend::Tables;
use stratum_table::{Change, Columns, Command, Mutation, Rejection, Table};
use stratum_table_api::pb::{self, Code, Value, value::Kind};
use stratum_types::NodeId;

use crate::one_shard::{name, open};
use crate::whole::all_pages;
use crate::writes::TABLES;
use crate::{start, start_in, start_with};

/// Several chores' worth.
const ROWS: u64 = 2000;
/// A table's head, features and chores.
const RECORDS: usize = 3;
const LONG: Duration = Duration::from_secs(10);

struct Rig {
    sim: Sim,
    replica: Handle<Table>,
    tables: Tables,
    table: String,
}

fn run(test: impl AsyncFn(Rig)) {
    for format in [Format::OLDEST_LOGGED, Format::PREVIOUS, Format::NEWEST] {
        run_in(format, &test);
    }
}

fn run_in(format: Format, test: impl AsyncFn(Rig)) {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start_in(&sim, format).await;
        test(Rig::on(&sim, &shard)).await;
        assert_eq!(shard.contents(1).await, shard.contents(2).await);
    });
}

pub fn puts(rows: impl Iterator<Item = u64>, value: Kind, ttl_ms: u64) -> Command {
    let columns = Columns::encode([("v".into(), Value { kind: Some(value) })].into());
    let put = |row: u64| {
        let change = Some(Change::PutFor { columns: columns.clone(), ttl_ms });
        Mutation { sort: row.to_be_bytes().to_vec().into(), if_version: None, change }
    };
    Command::Write { table: TABLES[0], partition: "p".into(), mutations: rows.map(put).collect() }
}

impl Rig {
    fn on(sim: &Sim, shard: &TestShard) -> Self {
        let tables = open(shard, 1);
        Self { sim: sim.clone(), replica: shard.database(1), tables, table: name(TABLES[0]) }
    }

    async fn put(&self, rows: impl Iterator<Item = u64>, value: i64, ttl_ms: u64) {
        self.replica.propose(&puts(rows, Kind::Integer(value), ttl_ms)).await.unwrap().unwrap();
    }

    async fn keys_after_a_while(&self) -> usize {
        self.sim.sleep(LONG).await;
        let (view, feeds) = (self.replica.read().await.unwrap(), Tag::of("change logs").bytes());
        let in_feeds = view.everything().filter(|row| row.as_ref().unwrap().0.starts_with(&feeds));
        view.with_prefix(&[]).count() + in_feeds.count()
    }

    async fn until_keys_exceed(&self, count: usize) {
        while self.replica.read().await.unwrap().with_prefix(&[]).count() <= count {}
    }

    async fn query(&self) -> Result<Vec<pb::Row>, Code> {
        let query = pb::QueryIndexRequest {
            table: self.table.clone(),
            column: "v".into(),
            ..Default::default()
        };
        all_pages(async |page| {
            self.tables.query_index(&pb::QueryIndexRequest { page, ..query.clone() }).await
        })
        .await
    }

    async fn watch(&self, cursor: Bytes) -> Result<pb::WatchResponse, Code> {
        let (table, partition) = (self.table.clone(), "p".into());
        let request = pb::WatchRequest { table, partition, cursor, ..Default::default() };
        let responses = self.tables.watch(&request).await.map_err(|failure| failure.code())?;
        Ok(pin!(responses).next().await.unwrap().unwrap().decode_rows().unwrap())
    }
}

#[test]
fn an_index_is_built_while_rows_change_and_leaves_nothing_when_dropped() {
    run(async |rig| {
        rig.put(0..ROWS, 0, 0).await;
        assert_eq!(rig.query().await, Err(Code::Invalid));
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        let mut writes = 0;
        while rig.query().await == Err(Code::Refused) {
            writes += 1;
            rig.put((0..20).map(|_| rig.sim.below(ROWS)), writes, 0).await;
            rig.sim.sleep(Duration::from_millis(3)).await;
        }
        assert!(writes > 3, "{writes}");
        let rows = rig.query().await.unwrap();
        assert!(rows.len() == ROWS as usize && rows.is_sorted_by_key(|row| row.version));
        assert_eq!(rig.keys_after_a_while().await, 2 * ROWS as usize + RECORDS);
        rig.tables.drop_index(&rig.table, "v").await.unwrap();
        assert_eq!(rig.keys_after_a_while().await, ROWS as usize + RECORDS);
    });
}

#[test]
fn an_index_is_right_though_its_rows_change_after_a_step_has_found_their_keys() {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start(&sim).await;
        let rig = Rig { replica: shard.database(2), ..Rig::on(&sim, &shard) };
        rig.put((0..2 * ROWS).step_by(2), 0, 0).await;
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        rig.until_keys_exceed(ROWS as usize + RECORDS).await;
        shard.log.delay_appends(NodeId(1));
        sim.sleep(Duration::from_millis(100)).await;
        rig.put((1..2 * ROWS).step_by(2), 1, 0).await;
        rig.put((0..2 * ROWS).step_by(4), 2, 0).await;
        rig.put((2..2 * ROWS).step_by(8), 3, 1).await;
        sim.sleep(LONG / 5).await;
        shard.log.land_appends(NodeId(1));
        let left = (2 * ROWS - ROWS / 4) as usize;
        assert_eq!(rig.keys_after_a_while().await, 2 * left + RECORDS);
        assert_eq!(rig.query().await.unwrap().len(), left);
    });
}

#[test]
fn an_index_and_a_sweep_that_were_under_way_end_after_an_upgrade() {
    let (sim, upgraded) = (Sim::new(7), Arc::new(OnceLock::new()));
    let build = upgraded.clone();
    sim.run(async {
        let mut shard = start_with(&sim, move || *build.get().unwrap_or(&Format::Second)).await;
        let (rig, rows) = (Rig::on(&sim, &shard), 10 * ROWS as usize);
        for part in 0..10 {
            rig.put(part * ROWS..(part + 1) * ROWS, 0, 0).await;
        }
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        sim.sleep(LONG).await;
        rig.tables.drop_index(&rig.table, "v").await.unwrap();
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        sim.sleep(Duration::from_millis(50)).await;
        upgraded.set(Format::NEWEST).unwrap();
        for node in 1..=2 {
            shard.restart(node).await;
        }
        let rig = Rig::on(&sim, &shard);
        while shard.database::<Table>(1).read().await.unwrap().format() < Format::NEWEST {}
        assert_eq!(rig.query().await, Err(Code::Refused));
        assert_eq!(rig.keys_after_a_while().await, 2 * rows + RECORDS);
        assert_eq!(rig.query().await.unwrap().len(), rows);
    });
}

#[test]
fn an_index_is_not_built_while_the_disks_are_full() {
    let sim = Sim::new(7);
    sim.run(async {
        let mut shard = start(&sim).await;
        let rig = Rig::on(&sim, &shard);
        rig.put(0..ROWS, 0, 0).await;
        (1..=2).for_each(|node| shard.machine(node).set_disk_size(0));
        shard.measure_disks();
        sim.sleep(LONG).await;
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        assert_eq!(rig.keys_after_a_while().await, ROWS as usize + RECORDS);
        (1..=2).for_each(|node| shard.machine(node).set_disk_size(1 << 30));
        assert_eq!(rig.keys_after_a_while().await, 2 * ROWS as usize + RECORDS);
        assert_eq!(shard.contents(1).await, shard.contents(2).await);
    });
}

#[test]
fn rows_expire_at_a_trickle_while_the_disks_have_no_reserve() {
    let sim = Sim::new(7);
    sim.run(async {
        let mut shard = start(&sim).await;
        let rig = Rig::on(&sim, &shard);
        rig.put(0..ROWS, 0, 9000).await;
        (1..=2).for_each(|node| shard.machine(node).set_disk_size(0));
        shard.measure_disks();
        assert!(rig.keys_after_a_while().await > ROWS as usize / 4, "they went within a second");
        assert!(rig.keys_after_a_while().await <= RECORDS + 1, "more than the pace is left");
        assert_eq!(shard.contents(1).await, shard.contents(2).await);
    });
}

#[test]
fn rows_that_expire_and_a_feed_that_ages_leave_nothing() {
    run(async |rig| {
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        rig.tables.configure_feed(&rig.table, 1000).await.unwrap();
        let cursor = rig.watch(Bytes::new()).await.unwrap().cursor;
        rig.put(0..ROWS, 0, 1000).await;
        rig.put(0..ROWS / 2, 1, 2000).await;
        assert!(!rig.watch(cursor.clone()).await.unwrap().changes.is_empty());
        assert_eq!(rig.keys_after_a_while().await, RECORDS + 1, "the feed keeps only its head");
        assert_eq!(rig.watch(cursor).await, Err(Code::CursorTooOld));
    });
}

/// Changes a row's TTL so many times, each to a later second, and gives the seconds of the entries
/// that the order of expiries then has.
async fn expiries_after_changes(rig: &Rig, changes: u64) -> Vec<u64> {
    const FIRST: u64 = 100_000;
    let change = |second: u64| {
        let (columns, remove) = (Columns::encode(Default::default()), Default::default());
        let change = Some(Change::Update { columns, remove, ttl_ms: Some(1000 * second) });
        Mutation { sort: "row".into(), if_version: None, change }
    };
    for first in (FIRST..FIRST + changes).step_by(500) {
        let mutations = (first..first + 500).map(change).collect();
        let write = Command::Write { table: TABLES[0], partition: "p".into(), mutations };
        rig.replica.propose(&write).await.unwrap().unwrap();
    }
    let (view, expiries) =
        (rig.replica.read().await.unwrap(), [&TABLES[0].0.to_be_bytes()[..], &[11]].concat());
    let second_of = |key: Bytes| u64::from_be_bytes(key[5..13].try_into().unwrap()) / 1000;
    view.with_prefix(&expiries).map(|row| second_of(row.unwrap().0)).collect()
}

/// Nothing can meter the passing of deleted entries, so a chore must never meet very many in a row.
#[test]
fn changes_of_a_ttl_leave_no_long_run_of_deleted_expiries() {
    const CHANGES: u64 = 20_000;
    run(async |rig| {
        let seconds = expiries_after_changes(&rig, CHANGES).await;
        let before_first = CHANGES.saturating_sub(seconds[seconds.len() - 1] - seconds[0]);
        let longest = seconds.windows(2).map(|pair| pair[1] - pair[0]).fold(before_first, u64::max);
        assert!(longest < 1000, "{longest} deleted entries lie in a row");
        assert!((seconds.len() as u64) < CHANGES / 50);
    });
}

#[test]
fn changes_of_a_ttl_in_an_old_log_leave_one_expiry() {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start_in(&sim, Format::First).await;
        assert_eq!(expiries_after_changes(&Rig::on(&sim, &shard), 1000).await.len(), 1);
    });
}

/// As an operator would, if the next entry's command halted the replicas.
fn skip_next_command(shard: &TestShard) {
    let skip = Skip { era: Era::default(), position: shard.log.tail(), command: Some(0) };
    assert!(shard.log.skip(skip));
}

#[test]
fn chores_go_on_with_the_next_write_after_one_was_skipped() {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start(&sim).await;
        let rig = Rig::on(&sim, &shard);
        rig.put(0..10, 0, 1000).await;
        skip_next_command(&shard);
        let stuck = rig.keys_after_a_while().await;
        assert!(stuck > 10 + RECORDS, "{stuck}");
        rig.put(10..11, 0, 1000).await;
        assert_eq!(rig.keys_after_a_while().await, RECORDS);
    });
}

#[test]
fn a_drop_whose_command_was_skipped_is_not_sent_again() {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start(&sim).await;
        let rig = Rig::on(&sim, &shard);
        skip_next_command(&shard);
        assert_eq!(rig.tables.drop_table(&rig.table, None).await, Ok(true));
        assert_eq!(rig.query().await, Err(Code::NoSuchTable));
    });
}

#[test]
fn a_cursor_is_too_old_only_if_a_change_after_it_is_missing() {
    run(async |rig| {
        assert_eq!(rig.watch(Bytes::new()).await, Err(Code::Invalid));
        rig.tables.configure_feed(&rig.table, 1000).await.unwrap();
        rig.put(0..1, 0, 0).await;
        let cursor = rig.watch(Bytes::new()).await.unwrap().cursor;
        rig.sim.sleep(LONG).await;
        assert!(rig.watch(cursor.clone()).await.unwrap().synced);

        rig.tables.configure_feed(&rig.table, 0).await.unwrap();
        rig.put(0..1, 1, 0).await;
        rig.tables.configure_feed(&rig.table, 1000).await.unwrap();
        assert_eq!(rig.watch(cursor).await, Err(Code::CursorTooOld));
    });
}

#[test]
fn a_write_too_large_for_the_feed_is_rejected_whole() {
    run(async |rig| {
        rig.tables.configure_feed(&rig.table, 1000).await.unwrap();
        let huge = puts(0..4, Kind::Blob(vec![0; 900_000].into()), 0);
        assert_eq!(rig.replica.propose(&huge).await, Ok(Err(Rejection::ChangesTooLarge)));
        assert_eq!(rig.keys_after_a_while().await, RECORDS);
    });
}

#[test]
fn a_dropped_table_takes_no_write_and_leaves_only_its_tombstone() {
    run(async |rig| {
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        rig.tables.configure_feed(&rig.table, u64::MAX).await.unwrap();
        rig.put(0..ROWS, 0, u64::MAX).await;
        assert_eq!(rig.tables.drop_table(&rig.table, Some(1)).await, Ok(false));
        assert_eq!(rig.tables.drop_table(&rig.table, None).await, Ok(true));
        let late = rig.replica.propose(&puts(0..1, Kind::Flag(true), 0)).await;
        assert_eq!(late.unwrap_err().kind, FailureKind::Moved);
        let (keys, view) = (rig.keys_after_a_while().await, rig.replica.read().await.unwrap());
        let keeps_version = view.has(Feature::VersionsOutliveDrops);
        assert_eq!(Table::highest_discarded(&view).unwrap() > 0, keeps_version);
        let others = keys - usize::from(keeps_version);
        assert_eq!(others, 1, "but for its last version, only the record of its chores is left");
        assert_eq!(rig.query().await, Err(Code::NoSuchTable));
    });
}

#[test]
fn small_updates_of_a_large_row_are_refused_or_spread_over_entries() {
    run(async |rig| {
        let row = puts(0..1, Kind::Blob(vec![0; 1_000_000].into()), 0);
        rig.replica.propose(&row).await.unwrap().unwrap();
        let updates = |count| {
            let columns = Columns::encode([("n".into(), Value::default())].into());
            let change = Some(Change::Update { columns, remove: Default::default(), ttl_ms: None });
            let update = Mutation { sort: vec![0; 8].into(), if_version: None, change };
            Command::Write {
                table: TABLES[0],
                partition: "p".into(),
                mutations: vec![update; count],
            }
        };
        let refused = rig.replica.propose(&updates(30)).await.unwrap_err();
        assert_eq!(refused.kind, FailureKind::OverBudget);

        let position = || rig.replica.read_stale().unwrap().position();
        let (before, update) = (position(), updates(1));
        let pipelined =
            Vec::from_iter((0..100).map(|_| rig.replica.propose(&update).into_future()));
        for written in pipelined {
            written.await.unwrap().unwrap();
        }
        assert!(position() - before >= 20, "they took only {} entries", position() - before);
    });
}

/// As many rows and columns as a write may have, which replace all that the indexes hold of them.
fn longest_write(columns: usize, value: i64) -> Command {
    let column = |n| (format!("c{n}"), Value { kind: Some(Kind::Integer(value)) });
    let columns = Columns::encode((0..columns).map(column).collect());
    let put = |row| {
        let change = Some(Change::PutFor { columns: columns.clone(), ttl_ms: 1 << 40 });
        Mutation { sort: format!("row-{row:020}").into(), if_version: None, change }
    };
    let mutations = (0..10_000).map(put).collect();
    Command::Write { table: TABLES[0], partition: "p".into(), mutations }
}

#[test]
fn a_write_of_ten_thousand_rows_is_taken_with_any_number_of_indexes_from_the_second_format_on() {
    for format in [Format::Second, Format::First] {
        let sim = Sim::new(7);
        sim.run(async {
            let shard = start_in(&sim, format).await;
            let rig = Rig::on(&sim, &shard);
            for n in 0..16 {
                rig.tables.create_index(&rig.table, &format!("c{n}")).await.unwrap();
            }
            for write in [longest_write(16, 1), longest_write(10, 2)] {
                let told = rig.replica.propose(&write).await.map(|it| it.is_ok());
                let expected = (format == Format::Second).then_some(true);
                assert_eq!(told.map_err(|it| it.kind), expected.ok_or(FailureKind::OverBudget));
            }
        });
    }
}

/// Each of 160,000 index entries would repeat the key, which makes over 40 MB of a write of 3.
#[test]
fn a_write_of_many_rows_may_change_no_more_bytes_than_one_of_few() {
    let sim = Sim::new(7);
    sim.run(async {
        let shard = start_in(&sim, Format::Second).await;
        let (rig, mut write) = (Rig::on(&sim, &shard), longest_write(16, 1));
        for n in 0..16 {
            rig.tables.create_index(&rig.table, &format!("c{n}")).await.unwrap();
        }
        let Command::Write { partition, .. } = &mut write else { unreachable!() };
        *partition = vec![b'p'; 250].into();
        let told = rig.replica.propose(&write).await.map(drop).map_err(|it| it.kind);
        assert_eq!(told, Err(FailureKind::OverBudget));
    });
}

#[test]
fn a_write_may_replace_many_large_rows_that_an_index_has_to_read() {
    run_in(Format::NEWEST, async |rig| {
        rig.tables.create_index(&rig.table, "v").await.unwrap();
        for row in 0..50 {
            let large = puts(row..row + 1, Kind::Blob(vec![0; 1_000_000].into()), 0);
            rig.replica.propose(&large).await.unwrap().unwrap();
        }
        rig.replica.propose(&puts(0..50, Kind::Flag(true), 0)).await.unwrap().unwrap();
        assert_eq!(rig.keys_after_a_while().await, 2 * 50 + RECORDS);
        assert_eq!(rig.query().await.unwrap().len(), 50);
    });
}

/// Puts 50 large rows, indexes them, and then makes one write that does this to each.
async fn change_many_large_rows(rig: &Rig, change: Change) {
    for row in 0..50 {
        let large = puts(row..row + 1, Kind::Blob(vec![0; 1_000_000].into()), 0);
        rig.replica.propose(&large).await.unwrap().unwrap();
    }
    rig.tables.create_index(&rig.table, "v").await.unwrap();
    rig.sim.sleep(LONG).await;
    let mut write = puts(0..50, Kind::Flag(true), 0);
    let Command::Write { mutations, .. } = &mut write else { unreachable!() };
    mutations.iter_mut().for_each(|it| it.change = Some(change.clone()));
    rig.replica.propose(&write).await.unwrap().unwrap();
}

#[test]
fn a_write_may_delete_many_large_rows_that_were_there_before_their_index() {
    run_in(Format::NEWEST, async |rig| {
        change_many_large_rows(&rig, Change::Delete).await;
        assert_eq!(rig.keys_after_a_while().await, RECORDS);
    });
}

/// An open bug: see `journal/bugs/databases/e2-long-writes-and-multis.md`.
#[test]
#[should_panic = "OverBudget"] // known issue
fn a_write_may_update_many_large_rows() {
    run_in(Format::NEWEST, async |rig| {
        let columns = Columns::encode([("n".into(), Value::default())].into());
        let update = Change::Update { columns, remove: Default::default(), ttl_ms: None };
        change_many_large_rows(&rig, update).await;
    });
}
