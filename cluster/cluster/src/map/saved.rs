//! The copy of the map that a node keeps on its disk, for `stratum recover`.
//!
//! The members that survive may have missed a move, a split or a seal. Stores and log files do not
//! say where they belong, so a map that was rebuilt from those members alone would disown them.
//! Each node therefore saves the map when its own shards or relays change. At its start it takes only its relays from that copy.
//! The grants and the backup's plan are saved with it, or a revoked right would come back, and a backup end.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::{SegmentNumber, Version, Versioned};
use stratum_meta::Relays;
use stratum_net::Peers;
use stratum_stack::Format;
use stratum_types::{ClusterId, LogId, NodeId, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::{Key, Map, from_json, to_json};
use crate::admin::unavailable;
use crate::fleet::relays_in;
use crate::{AdminError, Node, NodeRecord};

/// Holds a [`SavedMap`], and then its checksum.
const FILE: &str = "map";
/// Lets changes gather, and keeps the write out of the way of the failover that caused it.
const SAVE_PAUSE: Duration = Duration::from_secs(1);
/// A large map is saved less often.
const BYTES_PER_SECOND_MAX: f64 = 1e6;

#[derive(Serialize, Deserialize)]
struct SavedMap {
    cluster: Option<ClusterId>,
    registers: BTreeMap<String, Versioned>,
}

/// As much of the map as is worth a write when it changes. Trims are too frequent, and are not.
#[derive(Default, PartialEq)]
pub(crate) struct Gist {
    /// This node's, with the versions of their records, and their live segments.
    shards: BTreeMap<LogId, (Version, SegmentNumber)>,
    catalog_changes: u64,
    draining: BTreeSet<NodeId>,
    relays: Relays,
}

impl Map {
    /// `None` while it lacks the chain of one of the node's shards.
    fn gist_for(&self, node: NodeId) -> Option<Gist> {
        let mut gist =
            Gist { relays: relays_in(node, &self.nodes, self.format), ..Gist::default() };
        for &shard in self.shards.keys().filter(|&&shard| self.puts_log_on(shard, node)) {
            let record = self.registers.get(&Key::Shard(shard).to_string())?;
            gist.shards.insert(shard, (record.version, self.chains.get(&shard)?.live().number));
            gist.catalog_changes = self.catalog_changes;
            gist.draining.clone_from(&self.roll.draining);
        }
        Some(gist)
    }
}

/// A copy that cannot be used is no reason not to start: the next save replaces it.
pub(crate) async fn load_saved_map(peers: &Peers) -> BTreeMap<String, Versioned> {
    let (disk, cluster) = (peers.host().disk(), peers.owner().cluster());
    let loading = move || {
        let Some(bytes) = disk.read_whole(Path::new(FILE)).map_err(unavailable)? else {
            return Ok(BTreeMap::new());
        };
        let is_sound = |&(body, sum): &(&[u8], &[u8; 8])| xxh3_64(body).to_be_bytes() == *sum;
        let (body, _) =
            bytes.split_last_chunk().filter(is_sound).ok_or(unavailable("it is damaged"))?;
        let saved: SavedMap = wire::decode(body).map_err(unavailable)?;
        (saved.cluster == cluster).then_some(saved.registers).ok_or(unavailable("it is foreign"))
    };
    peers.host().unblock(loading).await.unwrap_or_else(|why| {
        tracing::warn!("`{FILE}` in the data folder will be replaced: {why}");
        BTreeMap::new()
    })
}

impl Node {
    /// Without its relays, every node of a cluster that restarts would go to the members for its first map.
    pub(crate) fn remember_saved_map(&self, registers: BTreeMap<String, Versioned>) {
        let of_node = |(key, register): (&String, &Versioned)| match Key::parse(key)? {
            Key::Node(id) if register.value != to_json(&()) => Some((id, register.value.clone())),
            _ => None,
        };
        let nodes = BTreeMap::from_iter(registers.iter().filter_map(of_node));
        let format = registers.get(&Key::Format.to_string());
        let format = format.and_then(|it| from_json(&it.value).ok()).map(Format::at_most);
        let mut relays = relays_in(self.id(), &nodes, format.unwrap_or_default());
        relays.nodes.retain(|&relay| {
            let record = from_json::<NodeRecord>(&nodes[&relay]);
            record.map(|it| self.peers().set_address(relay, it.peer_address)).is_ok()
        });
        self.meta().prefer_relays(relays);
        self.meta().remember(registers);
    }

    pub(crate) async fn keep_saving_map(&self) {
        let (mut changes, mut failures) = (self.map_changes(), 0_u32);
        loop {
            self.host().sleep(SAVE_PAUSE).await;
            changes.mark_unchanged();
            match self.save_map().await {
                Ok(bytes) => {
                    failures = 0;
                    let rest = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MAX);
                    self.host().sleep(rest).await;
                    let _ = changes.changed().await;
                }
                // The first few are usual, while a new shard's chain is on its way.
                Err(why) => {
                    failures += 1;
                    if failures >= 8 && failures.is_power_of_two() {
                        tracing::warn!("{why}");
                    }
                }
            }
        }
    }

    /// Returns once the disk has all that this node knows of its shards, with the bytes written.
    /// It must have, before a move or a split leaves anything to this node alone.
    pub(crate) async fn save_map(&self) -> Result<usize, AdminError> {
        let outcome = tokio::select! {
            biased;
            outcome = self.write_map_if_changed() => outcome,
            () = self.host().until_disk_hangs() => Err("its disk hangs".into()),
        };
        outcome.map_err(|why| unavailable(format!("{} cannot save the map yet: {why}", self.id())))
    }

    async fn write_map_if_changed(&self) -> Result<usize, String> {
        // The write holds the lock, since it goes on even if nobody waits for it.
        let mut saved = self.saved_gist().clone().lock_owned().await;
        let (gist, registers) = {
            let map = self.map();
            let gist = map.gist_for(self.id()).ok_or("it lacks a chain")?;
            if gist == *saved {
                return Ok(0);
            }
            (gist, map.registers.clone())
        };
        let (disk, cluster) = (self.host().disk(), self.peers().owner().cluster());
        let saving = move || {
            let body = wire::encode(&SavedMap { cluster, registers });
            let bytes = [&body[..], &xxh3_64(&body).to_be_bytes()].concat();
            disk.replace_whole(Path::new(FILE), &bytes).map_err(|why| why.to_string())?;
            *saved = gist;
            Ok(bytes.len())
        };
        self.host().unblock(saving).await
    }
}
