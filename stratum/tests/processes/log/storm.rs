//! Appends at a high rate, through a storm of seals and the death of the sequencer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use stratum::node::http::Seal;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_log_service::client::Log;
use stratum_log_service::pb::Failure;
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::watch;

use super::{RUNTIME, log_at, read_all, start_with_log, wait};

const APPENDS_A_SECOND: u64 = 50_000;
const SEALS: usize = 100;
const WRITERS: u64 = 5;
/// Between one seal and the next, the first reader must get this much further.
const ENTRIES_A_SEGMENT_MIN: usize = 1000;
const LAST: &[u8] = b"the end";

type Outcomes = Vec<Result<Position, Failure>>;

fn entry(writer: u64, number: u64) -> Bytes {
    format!("{writer} {number} {:.<40}", "").into()
}

/// Offers this writer's share of the rate until it is stopped, however slow the answers are.
async fn write(log: Log, writer: u64, stop: Arc<AtomicBool>) -> Outcomes {
    let (appender, began, mut outcomes) = (log.appender(), Instant::now(), Vec::new());
    while !stop.load(Relaxed) {
        let due = began.elapsed().as_millis() as u64 * APPENDS_A_SECOND / WRITERS / 1000;
        while (outcomes.len() as u64) < due && !stop.load(Relaxed) {
            outcomes.push(appender.append(entry(writer, outcomes.len() as u64)).await);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    // One by one. Under Tokio's budget for a task, `join_all` of so many takes quadratic time.
    let mut told = Vec::with_capacity(outcomes.len());
    for outcome in outcomes {
        told.push(outcome.await);
    }
    told
}

/// Follows the log as it grows, up to the entry that says that it is the last.
async fn follow(log: Log, progress: watch::Sender<usize>) -> Vec<Bytes> {
    let (mut follower, mut all) = (log.follow(Position::ZERO..Position::MAX), Vec::<Bytes>::new());
    while all.last().is_none_or(|entry| entry != LAST) {
        let (first, entries) = follower.next().await.unwrap().unwrap();
        assert_eq!(first.0, all.len() as u64);
        all.extend(entries);
        progress.send_modify(|furthest| *furthest = all.len().max(*furthest));
    }
    all
}

/// Every other seal moves the sequencer, and half way through it is killed. Returns the survivors.
fn storm(
    cluster: &mut ScratchCluster,
    shard: LogId,
    mut read: watch::Receiver<usize>,
) -> Vec<NodeId> {
    let mut living = cluster.ids();
    for seal in 0..SEALS {
        let enough = *read.borrow() + ENTRIES_A_SEGMENT_MIN;
        wait(read.wait_for(|read| *read >= enough)).unwrap();
        let (sealer, next) = (living[seal % living.len()], living[seal / 2 % living.len()]);
        let (admin, path) = (cluster.admin_at(sealer), format!("/v1/shards/{shard}/seal"));
        eventually(|| admin.post::<()>(&path, &Seal { sequencer: Some(next) })).unwrap();
        if seal == SEALS / 2 {
            cluster.kill(next);
            living.retain(|&node| node != next);
        }
    }
    living
}

/// Holds what one writer was told against the log, and returns how many of its entries are there.
fn check_writer(writer: u64, outcomes: &Outcomes, log: &[Bytes]) -> usize {
    let mut found = vec![None; outcomes.len()];
    for (position, read) in (0..).map(Position).zip(log) {
        let mut words = str::from_utf8(read).unwrap().split(' ').map(str::parse::<u64>);
        if words.next() == Some(Ok(writer)) {
            let number = words.next().unwrap().unwrap();
            assert_eq!(*read, entry(writer, number));
            assert_eq!(found[number as usize].replace(position), None, "{read:?} is there twice");
        }
    }
    for (number, (outcome, found)) in outcomes.iter().zip(&found).enumerate() {
        match outcome {
            Ok(position) => assert_eq!(*found, Some(*position), "entry {writer} {number}"),
            Err(failure) if failure.is_refusal() => assert_eq!(*found, None, "{failure}"),
            Err(_) => {}
        }
    }
    assert!(outcomes.iter().flatten().is_sorted(), "writer {writer}'s entries changed places");
    found.iter().flatten().count()
}

#[test]
fn every_reader_sees_each_acknowledged_entry_once_and_in_the_same_order() {
    let (mut cluster, shard) = start_with_log(WRITERS as u32);
    let starting_at = |index: u64| {
        let mut nodes = cluster.ids();
        nodes.rotate_left(index as usize);
        log_at(&cluster, &nodes)
    };
    let (stop, (progress, read)) = (Arc::new(AtomicBool::new(false)), watch::channel(0));
    let writers = (0..WRITERS).map(|it| RUNTIME.spawn(write(starting_at(it), it, stop.clone())));
    let readers = (0..WRITERS).map(|it| RUNTIME.spawn(follow(starting_at(it), progress.clone())));
    let (writers, readers) = (Vec::from_iter(writers), Vec::from_iter(readers));

    let living = storm(&mut cluster, shard, read);
    stop.store(true, Relaxed);
    let outcomes = Vec::from_iter(writers.into_iter().map(|writer| wait(writer).unwrap()));
    wait(async { log_at(&cluster, &living).appender().append(LAST.into()).await.await }).unwrap();

    let log = wait(read_all(log_at(&cluster, &living)));
    let found: usize = (0..).zip(&outcomes).map(|(it, told)| check_writer(it, told, &log)).sum();
    assert_eq!(found + 1, log.len(), "the log has entries that nobody appended");
    readers.into_iter().for_each(|reader| assert!(wait(reader).unwrap() == log, "readers differ"));
    living.iter().for_each(|&node| assert!(wait(read_all(log_at(&cluster, &[node]))) == log));

    // A seal or a failover is no reason for an error. Only the death of a writer's own node is.
    for (node, outcomes) in cluster.ids().into_iter().zip(&outcomes) {
        let failure = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        assert!(failure.is_none() || !living.contains(&node), "through {node}: {failure:?}");
        assert!(outcomes.last().unwrap().is_ok(), "the writer that began at {node} never resumed");
    }
    let chain: stratum_log::Chain =
        cluster.admin().get(&format!("/v1/shards/{shard}/chain")).unwrap();
    assert!(chain.live().number.0 > SEALS as u64);
}
