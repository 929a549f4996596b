//! The state machine against a plain map, on random `writes`. `whole` is the calls that read whole
//! tables, indexes and feeds, and `chores` what is done in the background.

mod chores;
mod doubts;
mod one_shard;
mod whole;
mod writes;

use bytes::Bytes;
use futures::future::join_all;
use prost::Message;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::jobs::Jobs;
use stratum_layers::quota::DiskPressure;
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::TestShard;
use stratum_stack::{Answer, Direction, Feature, Format, Stack, View};
use stratum_table::{Change, Command, Mutation, Partition, Rejection, Table};
use stratum_table_api::pb::Row;

use self::whole::Whole;
use self::writes::{AGE, Model, PARTITIONS, SORTS, TABLES, command, timeless};

fn decode(message: Bytes) -> Row {
    timeless(Row::decode(message).unwrap())
}

fn decoded(answer: Answer<Table>) -> Result<(u64, Vec<Row>), Rejection> {
    match answer {
        Ok(written) => Ok((written.version, written.rows.into_iter().map(decode).collect())),
        Err(Rejection::Unmet { mutation, row }) => {
            Err(Rejection::Unmet { mutation, row: decode(row).encode_to_vec().into() })
        }
        Err(rejection) => Err(rejection),
    }
}

fn compare_reads(sim: &Sim, model: &Model, view: &View) {
    let (table, name) = (*sim.pick(&TABLES), *sim.pick(&PARTITIONS));
    let (partition, rows) = (Partition::new(table, name), model.rows(table, name));
    for sort in SORTS {
        let found = partition.get(view, sort).unwrap().map(|it| decode(it.to_message(name, sort)));
        assert_eq!(found, rows.get(sort).cloned().map(timeless));
    }

    let (from, to, limit) = (*sim.pick(&SORTS), *sim.pick(&SORTS), sim.below(4) as usize);
    let within = rows.into_iter().filter(|&(sort, _)| from <= sort && (to.is_empty() || sort < to));
    let mut expected = Vec::from_iter(within.map(|(_, row)| timeless(row)));
    let length = if limit == 0 { expected.len() } else { limit.min(expected.len()) };
    // Going forward, `next` is the first row left out. Going backward, it is the last one given.
    for (direction, next) in
        [(Direction::Forward, length), (Direction::Backward, length.max(1) - 1)]
    {
        let page = partition.scan_in(direction, view, (from, to), limit).unwrap();
        let found = page.rows.iter().map(|(sort, it)| decode(it.to_message(name, sort)));
        assert_eq!(Vec::from_iter(found), expected[..length]);
        let next = (length < expected.len()).then(|| expected[next].key.clone().unwrap().sort);
        assert_eq!(page.next, next);
        expected.reverse();
    }
}

async fn start(sim: &Sim) -> TestShard {
    start_in(sim, Format::NEWEST).await
}

async fn start_in(sim: &Sim, format: Format) -> TestShard {
    start_with(sim, move || format).await
}

/// `build` gives the newest format of each replica that starts.
async fn start_with(sim: &Sim, build: impl Fn() -> Format + Send + Sync + 'static) -> TestShard {
    start_replicas(sim, 2, build).await
}

async fn start_replicas(
    sim: &Sim,
    count: u32,
    build: impl Fn() -> Format + Send + Sync + 'static,
) -> TestShard {
    TestShard::start(sim, count, move |parts| {
        Stack::over(parts)
            .newest_format(build())
            .layer(DiskPressure::new)
            .layer(Time::new)
            .layer(Jobs::new)
            .service(Reclaim::new)
            .layer(Batching::new)
            .serve(Table)
    })
    .await
}

#[test]
fn random_writes_and_reads_match_the_model_on_every_replica() {
    let formats = Format::ALL.into_iter().filter(|&it| it >= Format::OLDEST_LOGGED);
    for (format, seed) in formats.flat_map(|it| (0..20).map(move |seed| (it, seed))) {
        let sim = Sim::new(seed);
        sim.run(async {
            let (mut shard, mut model) = (start_in(&sim, format).await, Model::default());
            model.has_conditions = format.has(Feature::ValueConditions);
            let writer = shard.database::<Table>(1);
            let mut whole = Whole::start(&sim, &shard).await;
            for round in 1..=300 {
                // Several at once, so that some share an entry and a transaction.
                let writes = Vec::from_iter((0..=sim.below(4)).map(|_| model.random_write(&sim)));
                let sent = writes.iter().map(|write| writer.propose(&command(write)).into_future());
                for (write, answer) in writes.iter().zip(join_all(sent).await) {
                    assert_eq!(decoded(answer.unwrap()), model.apply(write), "seed {seed}");
                }
                compare_reads(&sim, &model, &shard.database::<Table>(2).read().await.unwrap());
                if round % 5 == 0 {
                    whole.compare(&mut model, Vec::new()).await;
                }
                if round % 75 == 0 {
                    sim.sleep(AGE).await;
                    let expired = model.pass_an_age();
                    whole.compare(&mut model, expired).await;
                }
            }
            shard.restart(2).await;
            shard.assert_same_contents(1, 2).await;
        });
    }
}

#[test]
fn commands_that_no_frontend_would_send_do_not_stop_a_replica() {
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

#[test]
fn a_load_that_arrives_after_the_tables_settings_changes_nothing() {
    let sim = Sim::new(1);
    sim.run(async {
        let shard = start(&sim).await;
        let (handle, table) = (shard.database::<Table>(1), TABLES[0]);
        let row = |partition: &'static str| {
            let change = Some(Change::Put(Default::default()));
            (partition.into(), Mutation { sort: Bytes::new(), if_version: None, change })
        };
        let load =
            async |rows| handle.propose(&Command::Load { table, rows }).await.unwrap().unwrap();
        let mut expired = row("e");
        let columns = Default::default();
        expired.1.change = Some(Change::PutUntil { columns, expires_at_ms: 1, ttl_ms: 0 });
        assert_eq!(load(vec![row("a"), expired]).await.loaded, 2);
        sim.sleep(AGE).await;
        assert_eq!(load(vec![row("b")]).await.loaded, 1);
        let configure = Command::Configure { table, settings: Default::default() };
        handle.propose(&configure).await.unwrap().unwrap();
        assert_eq!(load(vec![row("c")]).await.loaded, 0);
        let view = handle.read().await.unwrap();
        let has = |name: &[u8]| Partition::new(table, name).get(&view, b"").unwrap().is_some();
        assert_eq!([has(b"a"), has(b"b"), has(b"c"), has(b"e")], [true, true, false, false]);
    });
}
