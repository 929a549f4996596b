//! `recover` where the members' map or a store is older than a move or a split, and commands that
//! must outlast a slow node.

mod damaged;
mod histories;
mod last_copies;
mod lost_children;
mod lost_segments;
mod new_tables;
mod placing;
mod repeats;
mod slow_nodes;
mod steps;
mod stores;
mod trims;
mod unknown_splits;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_access::{Grant, Right};
use stratum_cluster::{AdminError, Consent, Node, Purpose, Recovered};
use stratum_host::WallTime;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::{
    Chain, Change, LogletId, LogletProvider, MetaStore, Offset, REGISTER_BYTES_MAX, SegmentNumber,
    VirtualLog, chain_key,
};
use stratum_loglets::{Holding, native};
use stratum_net::{CallError, Message, Request, Responder};
use stratum_serving::Directory;
use stratum_stack::{FailureKind, Fault, Replica, StoredState};
use stratum_table::{Partition, Table};
use stratum_types::{LogId, NodeId, Position};

pub use self::damaged::*;
pub use self::histories::*;
pub use self::last_copies::*;
pub use self::lost_children::*;
pub use self::lost_segments::*;
pub use self::new_tables::*;
pub use self::placing::*;
pub use self::repeats::*;
pub use self::slow_nodes::*;
pub use self::stores::*;
pub use self::trims::*;
pub use self::unknown_splits::*;
use super::inspector::Inspector;
use super::status::{SHARD, Scene};
use super::table;
use crate::cluster::RECOVERY_TIME_MAX;
use crate::faults::USUAL_LATENCY;
use crate::ms;

const MEMBERS: [NodeId; 5] = five_from(1);
const SECOND_FIVE: [NodeId; 5] = five_from(6);
const THIRD_FIVE: [NodeId; 5] = five_from(11);
/// Enough for each half of a split to have some.
const PARTITIONS: usize = 24;

const fn five_from(first: u32) -> [NodeId; 5] {
    [NodeId(first), NodeId(first + 1), NodeId(first + 2), NodeId(first + 3), NodeId(first + 4)]
}

async fn append_and_trim(log: VirtualLog) {
    let (position, _) = append(log.clone(), "trimmed".into()).await.expect("a majority runs");
    log.trim(position + 1).await.expect("a majority runs");
}

/// Who knows in which boots the servers were at the seal.
#[derive(Clone, Copy, PartialEq)]
enum Boots {
    OnTheMap,
    Remembered,
    OnTheDisk,
    /// Besides the reboot that they all have at last.
    BeforeReboots(usize),
    Forgotten,
}

/// How far the store had played that the shard goes on from.
fn reached(recovered: &Recovered) -> Position {
    recovered.shards[&SHARD].expect("it has stores").1
}

async fn append(log: VirtualLog, text: String) -> Option<(Position, String)> {
    let (tell, told) = tokio::sync::oneshot::channel();
    log.append(text.clone().into(), |outcome| _ = tell.send(outcome));
    Some((told.await.ok()?.ok()?, text))
}

/// Any changes, which the members may miss and the nodes not save. Then some of the shards' nodes
/// lose their disks too, and the first `recover` may be cut short.
pub fn recover_ends_after_any_changes(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        let (node, mut others) = (scene.node(MEMBERS[0]), [SECOND_FIVE, THIRD_FIVE].concat());
        let changing = async {
            let mut shards = vec![SHARD];
            loop {
                let (shard, mut to) = (*sim.pick(&shards), others.clone());
                sim.shuffle(&mut to);
                match sim.below(4) {
                    0 => _ = node.move_shard(shard, to[..5].into()).await,
                    1 if shards.len() < 4 => shards.extend(node.split_shard(shard).await),
                    2 => _ = node.reconfigure(shard, Change::because("a test says so")).await,
                    _ => {
                        let served = scene.system.stage.served::<Table>(to[0]).expect("it is up");
                        let name = format!("p{}", sim.below(PARTITIONS as u64));
                        let _ =
                            served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                    }
                }
                sim.sleep(sim.between(ms(0)..ms(1000))).await;
            }
        };
        let _: Result<(), _> = sim.host().timeout(sim.between(ms(0)..ms(20_000)), changing).await;
        drop(node);
        if sim.chance(0.7) {
            scene.lose_saved_maps();
        }
        scene.cluster.nodes.iter().for_each(|&node| scene.cluster.machine(node).lose_power());
        sim.shuffle(&mut others);
        let lost = MEMBERS[..3].iter().chain(&others[..sim.below(3) as usize]);
        lost.for_each(|&node| scene.cluster.machine(node).wipe());
        scene.cluster.release_all();
        if sim.chance(0.5) {
            sim.sleep(ms(5000)).await;
            let node = scene.node(MEMBERS[4]);
            let _ = sim.host().timeout(sim.between(ms(10_000)..ms(30_000)), node.recover()).await;
        }
        scene.recover().await;
        sim.sleep(ms(20_000)).await;
        scene.assert_rows().await;
    })
}

fn new_partitions() -> impl Iterator<Item = String> {
    (0..3).map(|index| format!("new{index}"))
}

fn partitions() -> impl Iterator<Item = String> {
    (0..PARTITIONS).map(|index| format!("p{index}"))
}

fn used_with_half_a_store(files: impl IntoIterator<Item = (std::path::PathBuf, u64)>) -> u64 {
    let kept = |(path, bytes)| if path == Path::new("store-s1") { bytes / 2 } else { bytes };
    files.into_iter().map(kept).sum()
}

/// What `recover` asks every node: about these shards, and about any but those.
#[derive(Default, Serialize, Deserialize)]
struct SurveyDisk {
    down: BTreeSet<LogId>,
    mapped: BTreeSet<LogId>,
}

impl Message for SurveyDisk {
    const NAME: &'static str = "cluster.survey_disk";
}

impl Request for SurveyDisk {
    type Reply = Result<Disk, String>;
}

#[derive(Serialize, Deserialize)]
struct Disk {
    logs: BTreeMap<LogId, LogFiles>,
    stores: BTreeMap<LogId, Option<StoredState>>,
}

#[derive(Serialize, Deserialize)]
struct LogFiles {
    holdings: Vec<Holding>,
    first_kept: SegmentNumber,
    last_written: SegmentNumber,
}
