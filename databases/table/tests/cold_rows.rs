//! Writes to rows that are only on the disk.

use std::sync::Arc;

use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::checksum::Checksum;
use stratum_layers::jobs::Jobs;
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::TestShard;
use stratum_stack::{DatasetId, Parts, Stack};
use stratum_store::{BufferPool, Buffered, MemoryStore};
use stratum_table::{Change, Columns, Command, Mutation, Table};

fn stack(parts: Parts) -> Stack {
    let host = parts.peers.host().clone();
    let below = MemoryStore::open(host.disk(), "cold").unwrap();
    below.make_cold();
    let store = Arc::new(Buffered::sharing(host, below, &BufferPool::new(1 << 20, 16 << 20)));
    Stack::over(Parts { store, ..parts })
        .layer(Checksum::new)
        .layer(Time::new)
        .layer(Jobs::new)
        .layer(Batching::new)
        .layer(Sessions::new)
        .service(Reclaim::new)
        .serve(Table)
}

async fn write(shard: &TestShard, rows: std::ops::Range<u64>, mutation: fn(u64) -> Mutation) {
    let table = shard.database::<Table>(1);
    let session = SessionId::issue(table.host(), b"");
    let writes = rows.map(|row| {
        let (partition, mutations) = (row.to_string().into(), vec![mutation(row)]);
        let command = Command::Write { table: DatasetId(1), partition, mutations };
        let id = WriteId { session, request: row, settled_below: 0 };
        table.propose(&command).with(id).into_future()
    });
    for answer in join_all(writes).await {
        answer.unwrap().unwrap();
    }
}

fn put(_: u64) -> Mutation {
    Mutation { sort: "row".into(), if_version: None, change: Some(Change::Put(Columns::default())) }
}

fn assert_cold_rows(shard: &TestShard, node: u32, ahead: u64, in_apply: u64) {
    let page = shard.database::<Table>(node).host().metrics().render();
    let shown = Vec::from_iter(page.lines().filter(|line| line.starts_with("stratum_cold_rows")));
    for (when, count) in [("ahead", ahead), ("in_apply", in_apply)] {
        let line = format!(r#"stratum_cold_rows_total{{shard="s1",when="{when}"}} {count}"#);
        assert!(shown.contains(&&*line), "n{node} lacks {line}: {shown:?}");
    }
}

#[test]
fn every_replica_fetches_the_rows_that_writes_will_read_before_their_turn_and_no_others() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 3, stack).await;
        write(&shard, 0..301, put).await;
        for node in 1..=3 {
            shard.contents(node).await;
            shard.store(node).flush().unwrap();
            shard.restart(node).await;
        }
        shard.contents(1).await;
        let swap = |row| Mutation { if_version: Some(row + 1), ..put(row) };
        // By this one they learn that there are cold rows.
        write(&shard, 0..1, swap).await;
        sim.sleep(std::time::Duration::from_secs(1)).await;
        write(&shard, 1..101, swap).await;
        let add = |row| Mutation {
            change: Some(Change::Add { column: "c".into(), amount: 1 }),
            ..put(row)
        };
        write(&shard, 101..201, add).await;
        write(&shard, 201..301, put).await;
        for node in 1..=3 {
            shard.assert_same_contents(1, node).await;
            // That first row, and the table's head.
            assert_cold_rows(&shard, node, 200, 2);
        }
    });
}

#[test]
fn a_replica_stops_looking_ahead_in_a_flood_that_reads_no_cold_row() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 1, stack).await;
        write(&shard, 0..3, put).await;
        shard.store(1).flush().unwrap();
        shard.restart(1).await;
        let swap = |row| Mutation { if_version: Some(row + 1), ..put(row) };
        write(&shard, 0..1, swap).await;
        let large = |row| {
            let columns = Columns::encode([("c".repeat(100_000), Default::default())].into());
            Mutation { change: Some(Change::Put(columns)), ..put(row) }
        };
        for row in 3..200 {
            write(&shard, row..row + 1, large).await;
        }
        // The first makes it look ahead again.
        write(&shard, 1..2, swap).await;
        write(&shard, 2..3, swap).await;
        assert_cold_rows(&shard, 1, 1, 3);
    });
}

#[test]
fn the_cold_rows_of_a_backlog_are_fetched_while_its_first_entries_are_applied() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 3, stack).await;
        write(&shard, 0..8001, put).await;
        shard.contents(3).await;
        shard.store(3).flush().unwrap();
        shard.restart(3).await;
        let add = |row| Mutation {
            change: Some(Change::Add { column: "c".into(), amount: 1 }),
            ..put(row)
        };
        write(&shard, 0..1, add).await;
        shard.contents(3).await;
        shard.machine(3).pause();
        for first in (1..8001).step_by(500) {
            write(&shard, first..first + 500, add).await;
        }
        shard.machine(3).resume();
        shard.assert_same_contents(1, 3).await;
        assert!(sim.marks().contains_key("stack.fetched_beside_apply"));
    });
}
