//! The state machine against a plain map, on random writes to few keys.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use prost::Message;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_stack::testing::TestShard;
use stratum_stack::{Answer, DatasetId, Stack, View};
use stratum_table::{Change, Columns, Command, Mutation, Partition, Rejection, Table};
use stratum_table_api::pb::{Key, Row, Value, value::Kind};

const TABLES: [DatasetId; 2] = [DatasetId(0xff), DatasetId(u32::MAX)];
/// Some are prefixes of others, and 0xff is where the arithmetic on ranges could slip.
const PARTITIONS: [&[u8]; 4] = [b"a", b"ab", b"\xff", b"a\xff\xff"];
const SORTS: [&[u8]; 6] = [b"", b"\0", b"b", b"b\0", b"\xff", b"\xff\xff"];
const COLUMNS: [&str; 3] = ["m", "n", "z"];

type Cells = BTreeMap<String, Value>;
type Rows = BTreeMap<&'static [u8], (u64, Cells)>;

enum Step {
    Check,
    Put(Cells),
    Add(&'static str, i64),
    Delete,
}

struct Write {
    table: DatasetId,
    partition: &'static [u8],
    steps: Vec<(&'static [u8], Option<u64>, Step)>,
}

#[derive(Default)]
struct Model {
    partitions: BTreeMap<(DatasetId, &'static [u8]), Rows>,
    last_versions: BTreeMap<DatasetId, u64>,
}

fn row(partition: &'static [u8], sort: &'static [u8], (version, columns): (u64, Cells)) -> Row {
    Row {
        key: Some(Key { partition: partition.into(), sort: sort.into() }),
        columns,
        version,
        expires_at_ms: 0,
    }
}

fn integer(value: i64) -> Value {
    Value { kind: Some(Kind::Integer(value)) }
}

impl Model {
    fn rows(&self, table: DatasetId, partition: &'static [u8]) -> Rows {
        self.partitions.get(&(table, partition)).cloned().unwrap_or_default()
    }

    fn apply(&mut self, write: &Write) -> Result<(u64, Vec<Row>), Rejection> {
        let mut rows = self.rows(write.table, write.partition);
        for (sort, expected, _) in &write.steps {
            if expected.is_some_and(|it| it != rows.get(sort).map_or(0, |row| row.0)) {
                return Err(Rejection::VersionDiffers);
            }
        }
        if write.steps.iter().all(|(.., step)| matches!(step, Step::Check)) {
            return Ok((0, Vec::new()));
        }
        let version = self.last_versions.get(&write.table).unwrap_or(&0) + 1;
        let mut added = Vec::new();
        for (mutation, &(sort, _, ref step)) in write.steps.iter().enumerate() {
            match *step {
                Step::Check => {}
                Step::Put(ref cells) => drop(rows.insert(sort, (version, cells.clone()))),
                Step::Delete => drop(rows.remove(sort)),
                Step::Add(column, amount) => {
                    let (_, mut cells) = rows.remove(sort).unwrap_or_default();
                    let Some(Kind::Integer(value)) =
                        cells.remove(column).unwrap_or(integer(0)).kind
                    else {
                        return Err(Rejection::NotAnInteger { mutation });
                    };
                    let sum = value.checked_add(amount);
                    let sum = sum.ok_or(Rejection::Overflow { mutation, value })?;
                    cells.insert(column.into(), integer(sum));
                    added.push(row(write.partition, sort, (version, cells.clone())));
                    rows.insert(sort, (version, cells));
                }
            }
        }
        self.partitions.insert((write.table, write.partition), rows);
        self.last_versions.insert(write.table, version);
        Ok((version, added))
    }

    fn random_write(&self, sim: &Sim) -> Write {
        let (table, partition) = (*sim.pick(&TABLES), *sim.pick(&PARTITIONS));
        let rows = self.rows(table, partition);
        let steps = (0..=sim.below(3)).map(|_| {
            let sort = *sim.pick(&SORTS);
            let current = rows.get(sort).map_or(0, |row| row.0);
            let expected = sim.chance(0.3).then(|| *sim.pick(&[current, current, current, 0, 1]));
            (sort, expected, random_step(sim))
        });
        Write { table, partition, steps: steps.collect() }
    }
}

fn random_step(sim: &Sim) -> Step {
    let amount = || *sim.pick(&[0, 1, -7, i64::MAX, i64::MIN]);
    let cell = |name: &&str| {
        let kinds = [
            Kind::Integer(amount()),
            Kind::Integer(amount()),
            Kind::Blob(vec![7; sim.below(300) as usize].into()),
            Kind::Text(String::new()),
            Kind::Real(0.0),
            Kind::Flag(false),
        ];
        (name.to_string(), Value { kind: Some(sim.pick(&kinds).clone()) })
    };
    match sim.below(6) {
        0 => Step::Check,
        1 => Step::Delete,
        2 | 3 => Step::Add(COLUMNS[sim.below(3) as usize], amount()),
        _ => Step::Put(COLUMNS.iter().filter(|_| sim.chance(0.5)).map(cell).collect()),
    }
}

fn command(write: &Write) -> Command {
    let mutations = write.steps.iter().map(|&(sort, if_version, ref step)| {
        let change = match *step {
            Step::Check => None,
            Step::Put(ref cells) => Some(Change::Put(Columns::encode(cells.clone()))),
            Step::Add(column, amount) => Some(Change::Add { column: column.into(), amount }),
            Step::Delete => Some(Change::Delete),
        };
        Mutation { sort: sort.into(), if_version, change }
    });
    let (table, partition) = (write.table, write.partition.into());
    Command::Write { table, partition, mutations: mutations.collect() }
}

fn decode(message: Bytes) -> Row {
    Row::decode(message).unwrap()
}

fn decoded(answer: Answer<Table>) -> Result<(u64, Vec<Row>), Rejection> {
    answer.map(|written| (written.version, written.rows.into_iter().map(decode).collect()))
}

fn compare_reads(sim: &Sim, model: &Model, view: &View) {
    let (table, name) = (*sim.pick(&TABLES), *sim.pick(&PARTITIONS));
    let (partition, rows) = (Partition::new(table, name), model.rows(table, name));
    for sort in SORTS {
        let found = partition.get(view, sort).unwrap().map(|it| decode(it.to_message(name, sort)));
        assert_eq!(found, rows.get(sort).map(|stored| row(name, sort, stored.clone())));
    }

    let (from, to, limit) = (*sim.pick(&SORTS), *sim.pick(&SORTS), sim.below(4) as usize);
    let page = partition.scan(view, from, to, limit).unwrap();
    let mut expected = (rows.into_iter())
        .filter(|&(sort, _)| from <= sort && (to.is_empty() || sort < to))
        .map(|(sort, stored)| row(name, sort, stored));
    let found =
        Vec::from_iter(page.rows.iter().map(|(sort, it)| decode(it.to_message(name, sort))));
    assert_eq!(found, Vec::from_iter(expected.by_ref().take(if limit == 0 { 99 } else { limit })));
    assert_eq!(page.next, expected.next().map(|row| row.key.unwrap().sort));
}

async fn start(sim: &Sim) -> TestShard {
    TestShard::start(sim, 2, |parts| Stack::over(parts).layer(Batching::new).serve(Table)).await
}

#[test]
fn random_writes_and_reads_match_the_model_on_every_replica() {
    for seed in 0..20 {
        let sim = Sim::new(seed);
        sim.run(async {
            let (mut shard, mut model) = (start(&sim).await, Model::default());
            let writer = shard.database::<Table>(1);
            for _ in 0..300 {
                // Several at once, so that some share an entry and a transaction.
                let writes = Vec::from_iter((0..=sim.below(4)).map(|_| model.random_write(&sim)));
                let sent = writes.iter().map(|write| writer.propose(&command(write)).into_future());
                for (write, answer) in writes.iter().zip(join_all(sent).await) {
                    assert_eq!(decoded(answer.unwrap()), model.apply(write), "seed {seed}");
                }
                compare_reads(&sim, &model, &shard.database::<Table>(2).read().await.unwrap());
            }
            shard.restart(2).await;
            assert_eq!(shard.contents(1).await, shard.contents(2).await, "seed {seed}");
        });
    }
}

#[test]
fn commands_that_no_door_would_send_do_not_stop_a_replica() {
    let sim = Sim::new(1);
    sim.run(async {
        let shard = start(&sim).await;
        let table = shard.database::<Table>(1);
        let write = |partition: Vec<u8>, change| {
            let mutations = vec![Mutation { sort: Bytes::new(), if_version: None, change }];
            let command =
                Command::Write { table: TABLES[1], partition: partition.into(), mutations };
            table.propose(&command).into_future()
        };
        let garbage = stratum_types::wire::decode(&[3, 0xff, 0xff, 0xff]).unwrap();
        assert!(write(vec![], Some(Change::Put(garbage))).await.unwrap().is_ok());
        let add = || Some(Change::Add { column: String::new(), amount: 1 });
        assert_eq!(write(vec![], add()).await, Ok(Err(Rejection::RowMalformed { mutation: 0 })));
        assert!(write(vec![0xff; 70_000], add()).await.unwrap().is_ok());
    });
}
