//! A scratch cluster under load, and what a scenario can do to it and ask of it.
//!
//! Whatever is awaited is given far longer than it should need, so a slow machine fails nothing.

pub mod disks;
mod faults;
mod root;

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use stratum_cluster::ShardStatus;
use stratum_types::{LogId, NodeId};

pub use self::faults::Fault;
pub use self::root::RootChange;
use super::load::Pulse;
use super::marks::Mark;
use super::record::{Micros, now};
use crate::scratch_cluster::{ScratchCluster, eventually};
use stratum::commands::listed;
use stratum::node::http::{Move, Seal, Status, Verified};

/// Every scenario has this one shard, with both databases on it.
pub const SHARD: LogId = LogId(1);

pub struct Stage<'a> {
    pub cluster: &'a mut ScratchCluster,
    pub pulse: &'a Pulse,
    pub marks: &'a mut Vec<Mark>,
    /// Scaled down, for a test.
    pub is_small: bool,
    pub seed: u64,
    pub length: Duration,
}

impl Stage<'_> {
    /// Marks the time from `start` until now.
    pub fn mark(&mut self, start: Micros, words: impl Into<String>) {
        self.marks.push(Mark { during: start..now(), words: words.into() });
    }

    /// Marks the time that `act` takes.
    pub fn marked<T>(
        &mut self,
        words: impl Into<String>,
        act: impl FnOnce(&mut Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (start, words) = (now(), words.into());
        let result = act(self).with_context(|| format!("in `{words}`"));
        self.mark(start, words);
        result
    }

    /// Lets the load run for so many seconds, or for a fifth of that in a small run.
    pub fn linger(&self, seconds: f64) {
        std::thread::sleep(Duration::from_secs_f64(seconds) / if self.is_small { 5 } else { 1 });
    }

    /// Waits until new reads and writes of both databases have been answered.
    pub fn await_service(&self) -> anyhow::Result<()> {
        let since = now();
        eventually(|| match self.pulse.unserved_since(since) {
            Some(kind) => bail!("no {} are answered", kind.name()),
            None => Ok(()),
        })
    }

    /// Waits until every node has caught up and the load is served.
    pub fn await_recovery(&self) -> anyhow::Result<()> {
        self.cluster.await_healthy()?;
        self.await_service()
    }

    /// Waits for every replica's digest. Two that differ are never given a second chance.
    pub fn await_agreement(&self) -> anyhow::Result<()> {
        eventually(|| {
            let Verified { ok, shards } = self.cluster.admin().post("/v1/verify", &())?;
            if shards.iter().any(|shard| shard.diverged) {
                return Ok(Err(anyhow::anyhow!("the replicas differ: {shards:?}")));
            }
            let is_unanimous = ok && shards.iter().all(|shard| shard.is_unanimous());
            ensure!(is_unanimous, "not every replica gives a digest: {shards:?}");
            Ok(Ok(()))
        })?
    }

    /// The shard as one node sees it.
    pub fn shard_at(&self, node: NodeId) -> anyhow::Result<ShardStatus> {
        let status: Status = self.cluster.admin_at(node).get("/v1/status")?;
        Ok(status.shards.into_iter().next().context("it knows of no shard")?.status)
    }

    /// Waits until some node's status yields a value.
    pub fn await_shard<T>(
        &self,
        awaited: &str,
        find: impl Fn(ShardStatus) -> Option<T>,
    ) -> anyhow::Result<T> {
        eventually(|| {
            let mut views = self.cluster.ids().into_iter().flat_map(|node| self.shard_at(node));
            views.find_map(&find).with_context(|| format!("no status shows {awaited}"))
        })
    }

    pub fn sequencer(&self) -> anyhow::Result<NodeId> {
        self.await_shard("a sequencer", |shard| shard.sequencer)
    }

    pub fn meta_leader(&self) -> anyhow::Result<NodeId> {
        eventually(|| {
            self.cluster.status()?.meta_store.leader.context("the MetaStore has no leader")
        })
    }

    /// The shard's log servers, with the sequencer first.
    pub fn servers(&self) -> anyhow::Result<[NodeId; 5]> {
        self.await_shard("five log servers", |mut shard| {
            shard.log_servers.sort_by_key(|&node| Some(node) != shard.sequencer);
            shard.log_servers.try_into().ok()
        })
    }

    pub fn others(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        self.cluster.ids().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    /// Asks one node, once, to seal the shard's log and open the next segment.
    pub fn seal(&self, through: NodeId, sequencer: Option<NodeId>) -> anyhow::Result<()> {
        let path = format!("/v1/shards/{SHARD}/seal");
        self.cluster.admin_at(through).post(&path, &Seal { sequencer })
    }

    pub fn move_to(&mut self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.marked(format!("move to {}", listed(nodes)), |stage| {
            let to = Move { nodes: nodes.into() };
            stage.cluster.admin().post::<()>(&format!("/v1/shards/{SHARD}/move"), &to)?;
            stage.await_shard("the move", |shard| (shard.log_servers == nodes).then_some(()))
        })
    }

    /// Follows what a node logs from now on.
    pub fn follow_log(&self, node: NodeId) -> anyhow::Result<LogTail> {
        let mut file = File::open(self.cluster.log_path(node))?;
        file.seek(SeekFrom::End(0))?;
        Ok(LogTail { node, file, unread: Vec::new() })
    }
}

pub struct LogTail {
    node: NodeId,
    file: File,
    unread: Vec<u8>,
}

impl LogTail {
    /// The next line with these words, if it has been written.
    pub fn find(&mut self, words: &str) -> Option<String> {
        self.file.read_to_end(&mut self.unread).ok()?;
        while let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
            let line = Vec::from_iter(self.unread.drain(..=end));
            let line = String::from_utf8_lossy(&line[..end]);
            if line.contains(words) {
                return Some(line.into());
            }
        }
        None
    }

    pub fn await_line(&mut self, words: &str) -> anyhow::Result<String> {
        let node = self.node;
        eventually(|| self.find(words).with_context(|| format!("{node} never logs `{words}`")))
    }
}
