//! A table with a feed, an index and rows that expire, while its shards split. The calls go through
//! the frontend's own code, on any node.
//!
//! ```text
//! frontends  a way to call that code
//! writers  random writes, each of which counts itself in its partition
//! mirror   watchers that keep a copy, and the checks of what they are sent
//! lives    which rows may expire before the end that they name
//! index    an index that comes and goes, and the checks of its answers
//! drops    another table, that is made and dropped again and again
//! expiry   rows' lives by the true time, while clocks are wrong
//! ```

mod drops;
#[cfg(test)]
mod expiry;
mod frontends;
mod index;
mod lives;
mod mirror;
mod writers;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_stack::DatasetId;
use stratum_table_api::pb::{self, Row};
use stratum_table_api::shallow;
use stratum_types::{LogId, NodeId};

use self::frontends::Frontends;
use self::lives::Lives;
use self::mirror::Mirror;
use super::serving::Serving;
use super::workload::{Stage, Workload};

const NAME: &str = "watched";
const WRITERS: usize = 2;
const MIRRORS: usize = 3;
const FOR_EVER: u64 = u64::MAX;

/// By partition and sort key.
type Rows = BTreeMap<(Bytes, Bytes), Row>;

pub struct Tables {
    stage: Stage,
    frontends: Frontends,
    partitions: Vec<Bytes>,
    /// How many rows nobody touches. Many make an index take several entries to build.
    ballast: u64,
    retention_ms: u64,
    /// The partition and version of every write that was acknowledged.
    acknowledged: Mutex<Vec<(Bytes, u64)>>,
    lives: Mutex<Lives>,
    mirrors: [Mutex<Mirror>; MIRRORS],
    dropped: Mutex<Vec<DatasetId>>,
}

fn key(row: &Row) -> (Bytes, Bytes) {
    row.key.clone().map(|key| (key.partition, key.sort)).expect("a row has a key")
}

impl Tables {
    pub fn new(stage: &Stage) -> Arc<Self> {
        let sim = &stage.sim;
        Arc::new(Self {
            stage: stage.clone(),
            frontends: Frontends(stage.clone()),
            partitions: (0..6).map(|_| format!("p{}", sim.below(1 << 32)).into()).collect(),
            ballast: *sim.pick(&[10, 10, 10, 10, 10, 10, 10, 600]),
            retention_ms: *sim.pick(&[FOR_EVER, FOR_EVER, 1500]),
            acknowledged: Mutex::default(),
            lives: Mutex::default(),
            mirrors: Default::default(),
            dropped: Mutex::default(),
        })
    }

    /// Every page's rows, each page through another node.
    async fn all_pages<Reading>(
        &self,
        read: impl Fn(Bytes) -> Reading,
    ) -> Result<Vec<Row>, pb::Failure>
    where
        Reading: Future<Output = Result<shallow::RowsPage, pb::Failure>>,
    {
        let (mut rows, mut next) = (Vec::new(), Some(Bytes::new()));
        while let Some(page) = next {
            let page = read(page).await?.decode_rows().expect("stored rows decode");
            rows.extend(page.rows);
            next = page.next;
        }
        Ok(rows)
    }

    fn page_limit(&self) -> u32 {
        *self.stage.sim.pick(&[1, 3, 20]) * (1 + self.ballast as u32 / 20)
    }

    async fn scan(&self) -> Result<Rows, pb::Failure> {
        let read = |page| {
            let scan = pb::ScanTableRequest { table: NAME.into(), page, limit: self.page_limit() };
            self.frontends.call(move |frontend| async move { frontend.scan_table(&scan).await })
        };
        let listed = self.all_pages(read).await?;
        let rows = Rows::from_iter(listed.iter().map(|row| (key(row), row.clone())));
        assert_eq!(rows.len(), listed.len(), "ScanOnce: a row came twice");
        self.check_has_ballast("ScanOnce", &listed);
        Ok(rows)
    }

    async fn keep_scanning(self: Arc<Self>) {
        while self.stage.is_under_load() {
            let _may_fail = self.scan().await;
            self.stage.sim.sleep(self.stage.gap() * 8).await;
        }
    }

    async fn check_all(&self) -> Result<(), String> {
        let rows = self.scan().await.map_err(|why| why.message)?;
        if let Some(row) = rows.values().find(|row| row.expires_at_ms > 0) {
            return Err(format!("RowsExpire: {row:?} is still there"));
        }
        self.check_mirrors(&rows)?;
        self.check_index(&rows).await?;
        self.check_drops().await
    }
}

#[async_trait]
impl Workload for Tables {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn answer(&self, serving: &Serving) {
        stratum_table::frontend::Tables::new(serving.of());
    }

    async fn prepare(&self) {
        self.frontends.create(NAME).await.expect("nothing is wrong yet");
        self.put_ballast().await;
        let retention_ms = self.retention_ms;
        let configure = self
            .frontends
            .call(move |frontend| async move { frontend.configure_feed(NAME, retention_ms).await });
        configure.await.expect("nothing is wrong yet");
        self.place_first_mirror().await;
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let writers = (0..WRITERS).map(|_| host.spawn(self.clone().keep_writing()));
        let mirrors = (0..MIRRORS).map(|index| host.spawn(self.clone().keep_mirroring(index)));
        let others = [
            host.spawn(self.clone().keep_scanning()),
            host.spawn(self.clone().keep_indexing()),
            host.spawn(self.clone().keep_dropping()),
        ];
        writers.chain(mirrors).chain(others).collect()
    }

    async fn check_settled(&self) -> Result<(), String> {
        self.check_all().await
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        for name in &self.partitions {
            self.write_if_replica(node, name).await.map_err(|why| why.message)?;
        }
        Ok(())
    }

    async fn check_every_part(&self, nodes: &[NodeId]) -> Result<(), String> {
        for name in &self.partitions {
            for &node in nodes {
                self.write(node, name).await.map_err(|why| format!("{node}: {}", why.message))?;
            }
        }
        // A node of a child shard need not have a replica of the first, as `check_service` wants.
        for &node in nodes {
            self.check_service(node).await.map_err(|why| format!("{node}: {why}"))?;
        }
        Ok(())
    }

    async fn finish(&self, _: NodeId) -> Result<(), String> {
        self.check_all().await
    }
}
