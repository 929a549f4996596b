//! Writes of every kind to two tables, while indexes and feeds come and go, and rows expire.

use stratum_sim::kit::{Kit, Sim};
use stratum_stack::DatasetId;
use stratum_table::{Change, Columns, Command, Mutation, Settings, Table, Written};
use stratum_table_api::pb::{Value, value::Kind};

const COLUMNS: [&str; 3] = ["a", "b", "c"];

#[test]
fn the_table_store_passes() {
    Kit::new(|| Table, command).check(crate::seeds());
}

fn command(sim: &Sim, written: &[Written]) -> Command {
    let table = DatasetId(1 + sim.below(2) as u32);
    if sim.chance(0.05) {
        return Command::Configure { table, settings: settings(sim) };
    }
    let mutation = |_| Mutation {
        sort: sim.below(4).to_string().into(),
        if_version: sim.chance(0.2).then(|| written.last().map_or(0, |it| it.version)),
        change: sim.chance(0.9).then(|| change(sim)),
    };
    let mutations = (0..=sim.below(3)).map(mutation).collect();
    Command::Write { table, partition: sim.below(3).to_string().into(), mutations }
}

fn settings(sim: &Sim) -> Settings {
    let indexed = COLUMNS.into_iter().filter(|_| sim.chance(0.5));
    Settings {
        indexes: indexed.map(String::from).collect(),
        feed_retention_ms: *sim.pick(&[0, 2000]),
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
