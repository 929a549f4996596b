//! Disks that fill: what is refused, in which order, and what goes on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::sessions::{self, SessionId, Sessions, WriteId};
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_services::snapshot::Snapshot;
use stratum_services::trim::{self, Trim};
use stratum_stack::FailureKind::{DiskFull, Moved, Overloaded};
use stratum_stack::Priority::{Cleanup, Coordination, Data};
use stratum_stack::testing::TestShard;
use stratum_stack::{
    Abort, Applied, Context, Database, DatasetId, Description, Entry, Failure, Fault, Layer,
    LayerTxn, Parts, Place, Position, Priority, Roles, Service, Sharded, Sharding, Slice, Stack,
    Txn,
};
use stratum_types::{LogId, NodeId};

const SECOND: Duration = Duration::from_secs(1);
const DISK_BYTES: u64 = 2 << 20;
const BLOB_BYTES: usize = 4 << 10;

struct Blobs;

/// With no bytes, it deletes.
#[derive(Serialize, Deserialize)]
struct Put(Priority, u64, Vec<u8>);

impl Database for Blobs {
    const NAME: &'static str = "blobs";
    type Command = Put;
    type Reply = Position;
    type Rejection = ();
    type Event = ();

    fn describe(Put(priority, ..): &Put) -> Description {
        Description { priority: *priority, ..Description::default() }
    }

    fn apply(&self, txn: &mut Txn, put: Put, _: &mut Vec<()>) -> Result<Position, Abort<()>> {
        match put {
            Put(_, key, bytes) if bytes.is_empty() => txn.delete(&key.to_be_bytes()),
            Put(_, key, bytes) => txn.put(&key.to_be_bytes(), bytes),
        }
        Ok(txn.position())
    }
}

fn stack(parts: Parts) -> Stack {
    Stack::over(parts)
        .service(Snapshot::with(Default::default()))
        .service(Trim::with(trim::Settings {
            flush_every: SECOND / 10,
            absence_max: Some(10 * SECOND),
            ..Default::default()
        }))
        .layer(Time::new)
        .layer(Batching::new)
        .layer(Sessions::new)
        .layer(Quota::new)
        .serve(Blobs)
}

/// Five replicas, of which `small` have small disks.
fn with_small_disks(small: &[u32], test: impl AsyncFnOnce(&Sim, TestShard)) {
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 5, stack).await;
        small.iter().for_each(|&node| shard.machine(node).set_disk_size(DISK_BYTES));
        shard.measure_disks();
        sim.sleep(SECOND).await;
        test(&sim, shard).await;
    });
}

fn blob(priority: Priority, key: u64) -> Put {
    Put(priority, key, vec![7; BLOB_BYTES])
}

async fn send(shard: &TestShard, node: u32, put: Put) -> Result<Position, Failure> {
    shard.database::<Blobs>(node).propose(&put).await.map(Result::unwrap)
}

/// Writes from `key` on through n1, until the disks are full. Returns the first key that was not.
async fn fill(sim: &Sim, shard: &TestShard, priority: Priority, mut key: u64) -> u64 {
    loop {
        match send(shard, 1, blob(priority, key)).await {
            Ok(_) => key += 1,
            Err(failure) if failure.kind == DiskFull => return key,
            Err(failure) => assert_eq!(failure.kind, Overloaded),
        }
        assert!(key * (BLOB_BYTES as u64) < DISK_BYTES, "nothing is refused");
        // So that the stores are flushed as they grow.
        sim.sleep(SECOND / 10).await;
    }
}

#[test]
fn data_is_refused_first_and_then_coordination_while_deletes_go_on_and_make_room() {
    with_small_disks(&[1, 2, 3, 4, 5], async |sim, shard| {
        let data = fill(sim, &shard, Data, 0).await;
        sim.sleep(3 * SECOND).await;
        for node in 1..=5 {
            let refusal = send(&shard, node, blob(Data, data)).await.unwrap_err();
            assert!(refusal.message.contains("out of disk space on n1, n2"), "{refusal}");
        }
        let all = fill(sim, &shard, Coordination, data).await;
        // Two fifths of a disk, since a store needs as much again to compact, and a twentieth more.
        assert!((190..210).contains(&data) && (20..30).contains(&(all - data)), "{data}, {all}");

        for key in 0..all {
            send(&shard, 2, Put(Cleanup, key, Vec::new())).await.unwrap();
        }
        sim.sleep(SECOND).await;
        for node in 1..=5 {
            send(&shard, node, blob(Data, 0)).await.unwrap();
        }
    });
}

#[test]
fn a_retry_gets_its_first_answer_from_full_disks_and_a_refusal_is_not_kept() {
    with_small_disks(&[1, 2, 3, 4, 5], async |sim, shard| {
        let session = SessionId::issue(&sim.host(), b"secret");
        let try_at = async |node, request| {
            let (blobs, id) =
                (shard.database::<Blobs>(node), WriteId { session, request, settled_below: 0 });
            blobs.propose(&blob(Data, request)).with(id).await
        };
        let first = try_at(1, 0).await.unwrap();
        fill(sim, &shard, Data, 2).await;
        sim.sleep(3 * SECOND).await;
        assert_eq!(try_at(2, 0).await, Ok(first));
        let refusal = try_at(2, 1).await.unwrap_err();
        assert!(refusal.kind == DiskFull && refusal.message.contains("disk"), "{refusal}");

        (1..=5).for_each(|node| shard.machine(node).set_disk_size(2 * DISK_BYTES));
        sim.sleep(SECOND).await;
        assert!(try_at(2, 1).await.is_ok());
        assert_eq!(shard.contents(3).await, shard.contents(1).await);
    });
}

#[test]
fn answers_that_are_never_settled_do_not_use_up_the_reserve() {
    let settings = sessions::Settings { items_max_when_full: 3000, ..Default::default() };
    let stack = move |parts| {
        let below = Stack::over(parts).layer(DiskPressure::new).layer(Time::new);
        below.layer(Batching::new).layer(Sessions::with(settings)).layer(Quota::new).serve(Blobs)
    };
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 2, stack).await;
        (1..=2).for_each(|node| shard.machine(node).set_disk_size(DISK_BYTES));
        shard.measure_disks();
        for key in 0.. {
            if send(&shard, 1, blob(Data, key)).await.is_err_and(|it| it.kind == DiskFull) {
                break;
            }
            (1..=2).for_each(|node| shard.store(node).flush().unwrap());
            sim.sleep(SECOND / 10).await;
        }
        let open = |client| SessionId::issue_to(client, &sim.host(), b"secret", DatasetId(0));
        let delete = async |shard: &TestShard, node, session, request, settled_below| {
            let blobs = shard.database::<Blobs>(node);
            let sent = blobs.propose(&Put(Cleanup, u64::MAX, Vec::new()));
            sent.with(WriteId { session, request, settled_below }).await.map_err(|it| it.kind)
        };
        let lazy = open("lazy");
        let first = delete(&shard, 1, lazy, 1, 0).await;
        for request in 2..3000 {
            assert!(delete(&shard, 1, lazy, request, 0).await.is_ok());
        }
        // A replica that counts them afresh, from rows and pages, must come to the same number.
        shard.contents(2).await;
        shard.store(2).flush().unwrap();
        shard.restart(2).await;
        assert_eq!(delete(&shard, 1, lazy, 3000, 0).await, Err(DiskFull));
        assert_eq!(delete(&shard, 1, open("lazy"), 1, 0).await, Err(DiskFull));
        assert_eq!(delete(&shard, 1, lazy, 1, 0).await, first);
        assert!(delete(&shard, 1, open("another"), 1, 0).await.is_ok());
        assert!(delete(&shard, 1, lazy, 3000, 3).await.is_ok());
        assert!(delete(&shard, 1, lazy, 3001, 3).await.is_ok());
        assert_eq!(delete(&shard, 1, lazy, 3002, 3).await, Err(DiskFull));
        shard.assert_same_contents(1, 2).await;
    });
}

/// The count of a client's answers is in no row, yet it decides what is applied.
#[test]
fn a_replica_that_restarts_at_any_point_refuses_the_same_answers_and_no_retry() {
    let settings = sessions::Settings {
        items_max_when_full: 400,
        sessions_max: 12,
        session_bytes_max: 100 * 64,
        idle_max: SECOND * 20,
        ..Default::default()
    };
    let stack = move |parts| {
        let below = Stack::over(parts).layer(DiskPressure::new).layer(Time::new);
        below.layer(Batching::new).layer(Sessions::with(settings)).layer(Quota::new).serve(Blobs)
    };
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 2, stack).await;
        shard.machine(1).set_disk_size(DISK_BYTES);
        shard.measure_disks();
        for key in 0.. {
            if send(&shard, 1, blob(Data, key)).await.is_err_and(|it| it.kind == DiskFull) {
                break;
            }
            shard.store(1).flush().unwrap();
            sim.sleep(SECOND / 10).await;
        }
        let open = || SessionId::issue(&sim.host(), b"secret");
        let delete = async |shard: &TestShard, id: WriteId| {
            let blobs = shard.database::<Blobs>(1);
            blobs.propose(&Put(Cleanup, u64::MAX, Vec::new())).with(id).await.map_err(|it| it.kind)
        };
        let (mut sessions, mut applied, mut refusals) = ([(); 8].map(|()| open()), Vec::new(), 0);
        for request in 1..12_000 {
            let session = &mut sessions[sim.below(8) as usize];
            if sim.below(200) == 0 {
                *session = open();
            }
            let settled_below = if sim.below(40) == 0 { sim.below(request + 2) } else { 0 };
            let id = WriteId { session: *session, request, settled_below };
            match delete(&shard, id).await {
                Ok(_) => applied.push(id),
                Err(DiskFull) => {
                    refusals += 1;
                    let earlier = applied[applied.len() - 1 - sim.below(300) as usize];
                    assert_ne!(delete(&shard, earlier).await, Err(DiskFull));
                }
                Err(_) => *session = open(),
            }
            if sim.below(150) == 0 {
                shard.assert_same_contents(1, 2).await;
                if sim.below(3) > 0 {
                    shard.store(2).flush().unwrap();
                }
                shard.restart(2).await;
                sim.sleep(SECOND * sim.below(4) as u32).await;
            }
        }
        shard.assert_same_contents(1, 2).await;
        assert!(
            refusals > 100 && applied.len() > 3000,
            "{refusals} refused, {} not",
            applied.len()
        );
    });
}

/// A command is just the hash that it is for.
struct Spread;

impl Database for Spread {
    const NAME: &'static str = "sharded";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, _: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }
}

impl Sharded for Spread {
    fn place_of(&hash: &u64) -> Option<Place> {
        Some(Place { dataset: DatasetId(1), hash })
    }

    fn hash_in_key(_: &[u8]) -> Option<(DatasetId, usize)> {
        None
    }
}

/// The new shard may have applied this very write.
#[test]
fn a_full_shard_does_not_refuse_a_write_that_a_split_has_made_anothers() {
    let sim = Sim::new(1);
    sim.run(async {
        let stack = |parts| {
            stack(parts).layer_below("batching", Split::new).service(Reclaim::new).serve(Spread)
        };
        let mut shard = TestShard::start(&sim, 1, stack).await;
        shard.machine(1).set_disk_size(DISK_BYTES);
        shard.measure_disks();
        let split = shard.replica(1).layer::<Split>().unwrap();
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: u64::MAX }];
        split
            .fork(Fork { child: LogId(2), start: Position(1 << 40), slices, first_segment: None })
            .await
            .unwrap();
        split.go_on(split.until_forking().await.1);
        sim.sleep(SECOND).await;
        fill(&sim, &shard, Coordination, 0).await;

        let (sharded, session) = (shard.database::<Spread>(1), SessionId::issue(&sim.host(), b""));
        for (hash, kind) in [(4, DiskFull), (5, Moved)] {
            let id = WriteId { session, request: hash, settled_below: 0 };
            assert_eq!(sharded.propose(&hash).with(id).await.unwrap_err().kind, kind);
        }
    });
}

#[test]
fn a_flood_through_every_node_stops_at_its_limit() {
    flood(Data, 204);
    flood(Coordination, 230);
}

fn flood(priority: Priority, fits: usize) {
    with_small_disks(&[1, 2, 3, 4, 5], async |sim, shard| {
        let mut taken = 0;
        for burst in 0..200 {
            let put = |key: u64| send(&shard, key as u32 % 5 + 1, blob(priority, key));
            taken +=
                join_all((burst * 500..(burst + 1) * 500).map(put)).await.iter().flatten().count();
            sim.sleep(SECOND / 100).await;
        }
        assert!((fits * 9 / 10..fits * 21 / 20).contains(&taken), "{taken} of {fits}");
    });
}

#[test]
fn a_minority_of_full_disks_stops_nothing_until_the_shard_needs_one() {
    with_small_disks(&[1, 2], async |sim, shard| {
        for key in 0..300 {
            send(&shard, key as u32 % 5 + 1, blob(Data, key)).await.unwrap();
            sim.sleep(SECOND / 100).await;
        }
        shard.machine(5).kill();
        sim.sleep(3 * SECOND).await;
        // n3 has been idle, and learns how things stand by this write.
        let _ = send(&shard, 3, blob(Data, 0)).await;
        sim.sleep(SECOND).await;
        assert_eq!(send(&shard, 3, blob(Data, 0)).await.unwrap_err().kind, DiskFull);
    });
}

#[test]
fn a_snapshot_is_fetched_only_once_it_fits_and_the_old_store_goes_if_only_one_does() {
    with_small_disks(&[5], async |sim, mut shard| {
        let write = async |shard: &TestShard, keys: std::ops::Range<u64>| {
            for key in keys {
                send(shard, 1, blob(Data, key)).await.unwrap();
            }
            sim.sleep(15 * SECOND).await;
        };
        write(&shard, 0..150).await;
        shard.machine(5).kill();
        write(&shard, 150..400).await;
        shard.restart(5).await;
        write(&shard, 0..1).await;
        assert_eq!(sim.marked("snapshot.chunk_received"), 0);
        assert_eq!(sim.marked("snapshot.old_store_discarded"), 0);
        assert_eq!(shard.log.trimmed(), shard.log.tail(), "the log is kept for one with no room");

        for key in 200..400 {
            send(&shard, 1, Put(Cleanup, key, Vec::new())).await.unwrap();
        }
        assert_eq!(shard.contents(5).await, shard.contents(1).await);
        assert_eq!(sim.marked("snapshot.old_store_discarded"), 1);
    });
}

#[test]
fn an_old_store_goes_if_it_and_a_snapshot_would_leave_no_room_for_writes() {
    for (rows, discarded) in [(50, 0), (110, 1)] {
        with_small_disks(&[5], async |sim, mut shard| {
            for key in 0..rows {
                send(&shard, 1, blob(Data, key)).await.unwrap();
            }
            sim.sleep(SECOND).await;
            shard.machine(5).kill();
            send(&shard, 1, blob(Data, 0)).await.unwrap();
            sim.sleep(15 * SECOND).await;
            shard.restart(5).await;
            sim.sleep(15 * SECOND).await;
            assert_eq!(shard.contents(5).await, shard.contents(1).await);
            let marks = ["snapshot.installed", "snapshot.old_store_discarded"];
            assert_eq!(marks.map(|it| sim.marked(it)), [1, discarded], "with {rows} rows");
        });
    }
}

/// Finds its replica's state unfit to be copied.
struct Doubter;

impl Layer for Doubter {
    const NAME: &'static str = "doubter";
    type Header = ();

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        rest.apply(txn)
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.examines(|_| async { Err("a test says so".to_owned()) });
    }
}

#[test]
fn a_store_is_not_emptied_for_a_snapshot_that_its_donor_finds_unsound() {
    let sim = Sim::new(1);
    sim.run(async {
        let doubting = |parts| stack(parts).layer(|_| Doubter);
        let mut shard = TestShard::start(&sim, 5, doubting).await;
        shard.machine(5).set_disk_size(DISK_BYTES);
        shard.measure_disks();
        for key in 0..200 {
            send(&shard, 1, blob(Data, key)).await.unwrap();
        }
        sim.sleep(15 * SECOND).await;
        let size = shard.store(5).size();
        shard.database::<Blobs>(5).report(Fault::Damaged("one bad read".into()));
        sim.sleep(30 * SECOND).await;
        assert!(sim.marked("snapshot.transfer_failed") > 0 && shard.store(5).size() >= size);
        assert_eq!(sim.marked("snapshot.chunk_received"), 0, "there is room for only one store");
    });
}

#[test]
fn a_full_disk_refuses_nothing_while_others_are_merely_late() {
    with_small_disks(&[5], async |sim, shard| {
        for key in 0..300 {
            send(&shard, 1, blob(Data, key)).await.unwrap();
            sim.sleep(SECOND / 100).await;
        }
        let write_for = async |tenths| {
            for _ in 0..tenths {
                send(&shard, 1, blob(Data, 0)).await?;
                sim.sleep(SECOND / 10).await;
            }
            Ok::<_, Failure>(())
        };
        (2..=3).for_each(|node| shard.machine(node).pause());
        write_for(30).await.unwrap();
        assert_eq!(write_for(50).await.unwrap_err().kind, DiskFull, "they are down, not late");
    });
}

#[test]
fn no_more_of_the_log_is_kept_for_a_slow_replica_than_the_disks_have_room_left() {
    with_small_disks(&[1, 2, 3, 4, 5], async |sim, shard| {
        // It still answers the others.
        shard.log.set_cut_off(NodeId(5), true);
        for written in 1..=1000 {
            send(&shard, 1, blob(Data, 0)).await.unwrap();
            sim.sleep(SECOND / 100).await;
            let kept = (shard.log.tail() - shard.log.trimmed()) * BLOB_BYTES as u64;
            assert!(kept < DISK_BYTES, "{kept} bytes are kept after {written} writes");
            assert!(written > 300 || shard.log.trimmed() == Position::ZERO, "there was room");
        }
        shard.heal();
        assert_eq!(shard.contents(5).await, shard.contents(1).await);
    });
}

#[test]
fn a_little_of_the_log_is_kept_for_a_slow_replica_though_the_disks_are_in_their_reserve() {
    with_small_disks(&[1, 2, 3, 4, 5], async |sim, shard| {
        fill(sim, &shard, Data, 0).await;
        sim.sleep(5 * SECOND).await;
        fill(sim, &shard, Data, 10_000).await;
        for key in 20_000..20_005 {
            sim.sleep(SECOND).await;
            send(&shard, 1, blob(Coordination, key)).await.unwrap();
        }
        sim.sleep(5 * SECOND).await;
        assert_eq!(send(&shard, 1, blob(Data, 0)).await.unwrap_err().kind, DiskFull);
        let needed = shard.log.tail();
        shard.log.set_cut_off(NodeId(5), true);
        for _ in 0..8 {
            send(&shard, 1, Put(Coordination, u64::MAX, vec![1])).await.unwrap();
            sim.sleep(SECOND / 2).await;
        }
        assert!(shard.log.trimmed() <= needed);
    });
}

/// Holds the log from its start, as a backup does until its next round.
struct Archiver(Context<Self>);

impl Service for Archiver {
    const NAME: &'static str = "archiver";

    async fn run(self: Arc<Self>) {
        let _pin = self.0.pin(Position::ZERO);
        std::future::pending().await
    }
}

#[test]
fn short_disks_do_not_cost_a_backup_its_part_of_the_log() {
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 5, |parts| stack(parts).service(Archiver)).await;
        (1..=5).for_each(|node| shard.machine(node).set_disk_size(DISK_BYTES));
        shard.measure_disks();
        sim.sleep(SECOND).await;
        for _ in 0..600 {
            send(&shard, 1, blob(Data, 0)).await.unwrap();
            sim.sleep(SECOND / 100).await;
        }
        assert_eq!(shard.log.trimmed(), Position::ZERO);
    });
}
