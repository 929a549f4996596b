//! What a put costs a replica: `cargo bench -p stratum-table`.
//!
//! Two replicas take turns at each entry of a log in memory. One proposes it and applies it, and the
//! other only applies it. Their write buffers never fill, so nothing below those is measured.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stratum_host::{Task, real};
use stratum_layers::batching::Batching;
use stratum_layers::checksum::Checksum;
use stratum_layers::jobs::Jobs;
use stratum_layers::quota::Quota;
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::time::Time;
use stratum_net::{Identity, Peers};
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::FakeLog;
use stratum_stack::{DatasetId, DiskQuota, Handle, Parts, Stack};
use stratum_store::{BufferPool, Buffered, MemoryStore};
use stratum_table::{Change, Columns, Command, Mutation, Table};
use stratum_table_api::pb::{Value, value::Kind};
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};
use tokio::sync::Semaphore;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: u64 = 50_000;
const ROW_BYTES: usize = 600;
const SESSIONS: u64 = 32;
const UNSETTLED: u64 = 256;
const ENTRIES: usize = 1500;
/// The proposer spaces busy rounds this far apart. It is spun away untimed.
const ROUND_GAP: Duration = Duration::from_millis(1);
const FOLLOWER: NodeId = NodeId(2);

async fn start(log: &FakeLog, node: NodeId) -> (Handle<Table>, Task, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let (host, address) = (real::host(folder.path(), None).unwrap(), "127.0.0.1:0");
    let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
    let identity = Identity { cluster: "bench".into(), node, incarnation, address: address.into() };
    let below = MemoryStore::open(host.disk(), "store").unwrap();
    let pool = BufferPool::new(1 << 30, 1 << 30);
    let parts = Parts {
        shard: LogId(1),
        log: log.alone_at(node),
        store: Arc::new(Buffered::sharing(host.clone(), below, &pool)),
        quota: DiskQuota::unlimited(&host),
        costly_pace: Default::default(),
        peers: Peers::start(host, identity, address).await.unwrap(),
    };
    let stack = Stack::over(parts)
        .layer(Checksum::new)
        .layer(Time::new)
        .layer(Jobs::new)
        .layer(Batching::new)
        .layer(Sessions::new)
        .layer(Quota::new)
        .service(Reclaim::new);
    let (replica, task) = stack.serve(Table).start();
    (replica.database().unwrap(), task, folder)
}

/// The put with this number. Each session's requests come a little out of order.
fn put(number: u64, sessions: &[SessionId], columns: &Columns) -> (Command, WriteId) {
    let row = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % ROWS;
    let (sort, change) = (Bytes::from(format!("r{}", row % 10)), Change::Put(columns.clone()));
    let mutations = vec![Mutation { sort, if_version: None, change: Some(change) }];
    let partition = format!("partition{}", row / 10).into();
    let (session, request) = (sessions[(number % SESSIONS) as usize], (number / SESSIONS) ^ 3);
    let id = WriteId { session, request, settled_below: request.saturating_sub(UNSETTLED) };
    (Command::Write { table: DatasetId(1), partition, mutations }, id)
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let log = FakeLog::new(2);
    let (proposer, _proposing, _folder) = start(&log, NodeId(1)).await;
    let (follower, _following, _other_folder) = start(&log, FOLLOWER).await;
    let sessions = Vec::from_iter((0..SESSIONS).map(|_| SessionId::issue(proposer.host(), b"")));
    let value = Value { kind: Some(Kind::Blob(vec![7; ROW_BYTES].into())) };
    let columns = Columns::encode([("value".into(), value)].into());
    let (mut numbers, answers) = (0.., Arc::new(Semaphore::new(0)));
    println!("Nanoseconds a put, in the median entry:\n  an entry  proposer  follower");
    for batch in [256, 32, 1] {
        let mut times = [Vec::new(), Vec::new()];
        for _ in 0..ENTRIES {
            let puts = numbers.by_ref().take(batch).map(|number| put(number, &sessions, &columns));
            let puts = Vec::from_iter(puts);
            log.set_cut_off(FOLLOWER, true);
            let began = Instant::now();
            for (command, id) in &puts {
                let answers = answers.clone();
                proposer.propose(command).with(*id).then(move |answer| {
                    answer.unwrap().unwrap();
                    answers.add_permits(1);
                });
            }
            answers.acquire_many(batch as u32).await.unwrap().forget();
            let (answered, tail) = (Instant::now(), log.tail());
            log.set_cut_off(FOLLOWER, false);
            let mut status = follower.replica().status();
            let played = status.wait_for(|now| now.view().is_ok_and(|it| it.position() >= tail));
            drop(played.await.unwrap());
            times[0].push(answered - began);
            times[1].push(answered.elapsed());
            log.trim(tail);
            while answered.elapsed() < ROUND_GAP {}
        }
        let [proposing, following] = times.map(|mut times| {
            times.sort();
            times[ENTRIES / 2].as_nanos() / batch as u128
        });
        println!("  {batch:8}  {proposing:8}  {following:8}");
    }
}
