//! Writes of every kind to two tables, while indexes come and go, and rows expire.

use stratum_sim::kit::{DATASET, Kit, OTHER_DATASET, Sim};
use stratum_table::{AllRows, Change, Columns, Command, Mutation, Settings, Table, Written};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Condition, Value, condition::Test, value::Kind};

const COLUMNS: [&str; 3] = ["a", "b", "c"];
/// What follows the table's ID in the key of a row.
const ROWS: u8 = 1;

#[test]
fn the_table_store_passes() {
    Kit::new(|| Table, command)
        .configuring(settings)
        .listing(|_| AllRows)
        .watching(prefix)
        .with_layers(crate::layers::add)
        .check(crate::seeds());
}

#[test]
fn the_table_store_passes_with_conditions() {
    Kit::new(|| Table, conditional_command).with_layers(crate::layers::add).check(0..4);
}

fn conditional_command(sim: &Sim, written: &[Written]) -> Command {
    let Command::Write { table, partition, mutations } = command(sim, written) else { panic!() };
    let condition = |_| Condition {
        column: sim.pick(&COLUMNS).to_string(),
        test: sim.pick(&Test::SIGNS).1.into(),
        value: Some(Value { kind: Some(Kind::Integer(sim.below(5) as i64)) }),
    };
    let conditions = mutations.iter().map(|_| (0..sim.below(2)).map(condition).collect()).collect();
    let gets = (0..sim.below(2)).map(|_| sim.below(4).to_string().into()).collect();
    Command::WriteIf { table, partition, mutations, conditions, gets }
}

/// A watch would end whenever the feed goes off, so this has none.
#[test]
fn the_table_store_passes_while_its_feeds_come_and_go() {
    let settings =
        |sim: &Sim| Settings { feed_retention_ms: *sim.pick(&[0, 2000]), ..settings(sim) };
    Kit::new(|| Table, command).configuring(settings).check(0..8);
}

fn command(sim: &Sim, written: &[Written]) -> Command {
    let table = *sim.pick(&[DATASET, DATASET, OTHER_DATASET]);
    let mutation = |_| Mutation {
        sort: sim.below(4).to_string().into(),
        if_version: sim.chance(0.2).then(|| written.last().map_or(0, |it| it.version)),
        change: sim.chance(0.9).then(|| change(sim)),
    };
    let mutations = (0..=sim.below(3)).map(mutation).collect();
    Command::Write { table, partition: partition(sim).into(), mutations }
}

fn partition(sim: &Sim) -> String {
    sim.below(6).to_string()
}

/// That of all the rows of a table, or of those with one partition's hash.
fn prefix(sim: &Sim) -> Vec<u8> {
    let hash = partition_hash(partition(sim).as_bytes()).to_be_bytes();
    [&DATASET.0.to_be_bytes()[..], &[ROWS], if sim.chance(0.3) { &hash } else { &[] }].concat()
}

fn settings(sim: &Sim) -> Settings {
    let indexed = COLUMNS.into_iter().filter(|_| sim.chance(0.5));
    Settings {
        indexes: indexed.map(String::from).collect(),
        feed_retention_ms: *sim.pick(&[2000, 60_000]),
        ..Settings::default()
    }
}

fn change(sim: &Sim) -> Change {
    let column = || sim.pick(&COLUMNS).to_string();
    let kind = sim.pick(&[Kind::Integer(sim.below(5) as i64), Kind::Text("text".into())]).clone();
    let columns = Columns::encode([(column(), Value { kind: Some(kind) })].into());
    let ttl_ms = 1 + sim.below(3000);
    match sim.below(5) {
        0 => Change::Put(columns),
        1 => Change::PutFor { columns, ttl_ms },
        2 => Change::Update {
            columns,
            remove: [column()].into_iter().collect(),
            ttl_ms: sim.chance(0.3).then_some(ttl_ms),
        },
        3 => Change::Add { column: column(), amount: *sim.pick(&[1, -3, i64::MAX]) },
        _ => Change::Delete,
    }
}
