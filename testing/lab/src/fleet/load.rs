//! A counter on every shard, each with one caller that adds to it and one that reads it. Every
//! answer is checked, and each shard's longest wait is kept.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use stratum_client::{Client, Error, Table, Value};
use stratum_table_api::{partition_hash, pb};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::scratch_cluster::{ScratchCluster, comes_true, eventually};

const TABLE: &str = "fleet";
const COLUMN: &str = "count";
/// Kestrel's mix.
const WRITE_SHARE: f64 = 0.11;
const THREADS: usize = 2;

pub(super) struct Load {
    runtime: Runtime,
    counters: Vec<Arc<Counter>>,
    callers: Vec<JoinHandle<()>>,
    began: Instant,
}

#[derive(Default)]
struct Counter {
    partition: [u8; 8],
    /// Of the nodes that had its shard at the start.
    frontends: Vec<String>,
    /// The count is at least the highest that was seen, and at most the adds that were begun.
    seen: AtomicI64,
    begun: AtomicI64,
    reads: AtomicU64,
    writes: AtomicU64,
    longest_stall: Mutex<Duration>,
    wrong: Mutex<Option<String>>,
    is_stopped: AtomicBool,
}

impl Load {
    /// Returns once every shard has taken a write.
    pub fn start(cluster: &ScratchCluster, rate: u64) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        let _entered = runtime.enter();
        let client = Client::new(cluster.file.nodes.iter().map(|node| &node.table))?;
        let table = client.table(TABLE);
        eventually(|| Ok(runtime.block_on(client.create_table(TABLE, None))?))?;
        let routes = eventually(|| Ok(runtime.block_on(table.routes())?))?;
        let counters = Vec::from_iter(routes.into_iter().map(Counter::on).map(Arc::new));
        let pause = |share| Duration::from_secs_f64(counters.len() as f64 / (rate as f64 * share));
        let callers = counters.iter().flat_map(|counter| {
            [(true, WRITE_SHARE), (false, 1.0 - WRITE_SHARE)].map(|(writes, share)| {
                tokio::spawn(counter.clone().keep_calling(table.clone(), writes, pause(share)))
            })
        });
        let callers = callers.collect();
        let is_written = || counters.iter().all(|counter| counter.writes.load(SeqCst) > 0);
        ensure!(comes_true(is_written), "some shard takes no writes");
        Ok(Self { runtime, counters, callers, began: Instant::now() })
    }

    pub fn forget_stalls(&self) {
        self.counters.iter().for_each(|counter| *counter.longest_stall.lock() = Duration::ZERO);
    }

    /// Fails if any answer was wrong, or if a shard that `should_serve`, by its frontends, does
    /// not.
    pub fn finish(self, should_serve: impl Fn(&[String]) -> bool) -> anyhow::Result<()> {
        let serving = Vec::from_iter(self.counters.iter().filter(|it| should_serve(&it.frontends)));
        let calls = |it: &Counter| (it.reads.load(SeqCst), it.writes.load(SeqCst));
        let so_far = Vec::from_iter(serving.iter().map(|counter| calls(counter)));
        let rate = so_far.iter().map(|(reads, writes)| reads + writes).sum::<u64>() as f64
            / self.began.elapsed().as_secs_f64();
        for (counter, (reads, writes)) in serving.iter().zip(so_far) {
            let serves = || calls(counter).0 > reads && calls(counter).1 > writes;
            ensure!(
                comes_true(serves),
                "the shard that was on {:?} does not serve",
                counter.frontends
            );
        }
        self.counters.iter().for_each(|counter| counter.is_stopped.store(true, SeqCst));
        self.runtime.block_on(join_all(self.callers));
        let mut stalls = Vec::from_iter(serving.iter().map(|it| *it.longest_stall.lock()));
        stalls.sort();
        if let (Some(median), Some(most)) = (stalls.get(stalls.len() / 2), stalls.last()) {
            println!("stalled     {median:.0?} on the median shard, and {most:.0?} on the worst");
        }
        if let Some(wrong) = self.counters.iter().find_map(|counter| counter.wrong.lock().take()) {
            bail!("a wrong answer: {wrong}");
        }
        println!("answers     {rate:.0} a second, and none wrong");
        Ok(())
    }
}

impl Counter {
    fn on(route: pb::Route) -> Self {
        let hashes = route.first_hash..=route.last_hash;
        let partition = (0..).map(u64::to_be_bytes).find(|it| hashes.contains(&partition_hash(it)));
        let partition = partition.expect("every range has some partition");
        Self { partition, frontends: route.writers, ..Self::default() }
    }

    async fn keep_calling(self: Arc<Self>, table: Table, writes: bool, pause: Duration) {
        sleep(pause.mul_f64(rand::random())).await;
        let mut ticks = interval(pause);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut waiting_since = None;
        while !self.is_stopped.load(SeqCst) {
            ticks.tick().await;
            let since = *waiting_since.get_or_insert_with(Instant::now);
            let least = self.seen.load(SeqCst) + i64::from(writes);
            let answer = if writes { self.add(&table).await } else { self.read(&table).await };
            let mut longest = self.longest_stall.lock();
            *longest = since.elapsed().max(*longest);
            let Ok(count) = answer else { continue };
            let most = self.begun.load(SeqCst);
            if !(least..=most).contains(&count) {
                *self.wrong.lock() = Some(format!("a count of {count}, not {least} to {most}"));
            }
            self.seen.fetch_max(count, SeqCst);
            if writes { &self.writes } else { &self.reads }.fetch_add(1, SeqCst);
            waiting_since = None;
        }
    }

    async fn add(&self, table: &Table) -> Result<i64, Error> {
        self.begun.fetch_add(1, SeqCst);
        table.add((&self.partition, ""), COLUMN, 1).await
    }

    async fn read(&self, table: &Table) -> Result<i64, Error> {
        let row = table.get((&self.partition, "")).await?;
        match row.as_ref().and_then(|row| row.columns.get(COLUMN)) {
            Some(&Value::Integer(count)) => Ok(count),
            _ => Ok(0),
        }
    }
}
