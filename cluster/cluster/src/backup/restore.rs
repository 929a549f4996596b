//! Founds a cluster on a backup.
//!
//! Each shard gets a log that begins past all that is restored, so its replicas wait for a store.
//! One builds that from the archive, and the others take it as they would any snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stratum_log::{Chain, MetaStore, Swap, Version};
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::{Catalog, Vault};
use stratum_stack::{Condition, DatasetId, Replica, TokenFloor, WallTime};
use stratum_types::{LogId, Position};

use super::map_copies::SavedShard;
use super::{Backups, Contents, Destination};
use crate::AdminError;
use crate::access::GRANTS;
use crate::admin::{check_requested_floor, unavailable};
use crate::map::{DATASET_IDS_SKIPPED, Key, ShardRecord, to_json};
use crate::users::USERS;

/// Tells this founding from any other, so that only a repeat of it is let through.
const RESTORED: &str = "backup/restored-from";
/// Written last. From then on the cluster has a history of its own, which no repeat may touch.
const ENDED: &str = "backup/restore-ended";
/// Room for the entries that a backup which still runs may add between two attempts.
pub(super) const POSITIONS_SKIPPED: u64 = 1_000_000;
/// A node that dies is given up on much sooner.
pub(super) const REBUILD_WAIT: Duration = Duration::from_secs(24 * 3600);
pub(super) const OPEN_WAIT: Duration = Duration::from_secs(60);
const LOGS_AT_ONCE: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    pub source: Destination,
    pub time: WallTime,
    /// How many nodes to wait for before shards are placed.
    pub nodes: usize,
    /// New tokens are above this too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_logs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restored {
    Now,
    /// An earlier call finished it, and this one changed nothing.
    Earlier,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Rebuild {
    pub source: Destination,
    pub time: WallTime,
    pub shard: LogId,
    pub start: Position,
    pub floor: TokenFloor,
    /// By database.
    pub datasets: BTreeMap<String, Vec<DatasetId>>,
    /// The shard's ID in the backup, if that was another.
    pub saved_shard: Option<LogId>,
}

impl Message for Rebuild {
    const NAME: &'static str = "backup.rebuild";
}

impl Request for Rebuild {
    type Reply = Result<(), AdminError>;
}

impl Backups {
    /// In place of founding. Returns once every replica has its store durably.
    pub async fn restore(&self, restoration: Restoration) -> Result<Restored, AdminError> {
        let Restoration { source, time, nodes, floor, without_logs } = restoration;
        let requested_floor = floor.unwrap_or(0);
        check_requested_floor(requested_floor)?;
        let contents = Contents::read(self.archive(&source)?).await?;
        let point = if without_logs { contents.without_logs() } else { contents }.at(time)?;
        let map = &point.map;
        // These must be the same at each attempt, though the backup may have gone on.
        let registers = vec![
            (
                RESTORED.to_owned(),
                to_json(&(point.vault.id(), time, requested_floor, without_logs)),
            ),
            (Key::Cluster.to_string(), to_json(&map.cluster)),
        ];
        self.node.found_with(registers, nodes).await?;
        if self.node.meta().read(ENDED).await.map_err(unavailable)?.version > Version::ZERO {
            return Ok(Restored::Earlier);
        }
        // The users come before the data, since they may close etcd's port.
        if let Some(users) = &map.users {
            self.node
                .meta()
                .swap(USERS, Version::ZERO, to_json(users))
                .await
                .map_err(unavailable)?;
        }
        let last_id = Some(map.last_dataset_id + DATASET_IDS_SKIPPED);
        self.node
            .update(Key::LastDatasetId, |known| known.max(last_id))
            .await
            .map_err(unavailable)?;
        let last_floor = map.token_floor.unwrap_or_default();
        let floor = self.node.record_token_floor_after(last_floor, requested_floor).await?;

        let mut rebuilds = Vec::new();
        for (&shard, record) in &map.shards {
            let start = point.recipes[&shard].end() + POSITIONS_SKIPPED;
            let start = self.make_shard(shard, record, start).await?;
            let (source, datasets) = (source.clone(), point.candidates.on(shard));
            let rebuild =
                Rebuild { source, time, shard, start, floor, datasets, saved_shard: None };
            rebuilds.push(self.fill(rebuild));
        }
        join_all(rebuilds).await.into_iter().collect::<Result<(), _>>()?;
        self.restore_datasets(&point.candidates, time).await?;
        self.node.make_default_instances().await?;
        self.node.await_lease_default().await;
        let logs = point.logs.iter().map(|(name, it)| self.restore_log((&source, time), name, it));
        stream::iter(Vec::from_iter(logs))
            .buffer_unordered(LOGS_AT_ONCE)
            .try_collect::<()>()
            .await?;

        let quotas =
            |now: Option<_>| Some(map.quotas.clone()).filter(|it| now.is_none() && !it.is_empty());
        self.node.update(Key::Quotas, quotas).await.map_err(unavailable)?;
        // A client's register is written only if it never was, so a repeat undoes no revocation.
        for (client, grants) in &map.grants {
            let key = format!("{GRANTS}{client}");
            self.node
                .meta()
                .swap(&key, Version::ZERO, to_json(grants))
                .await
                .map_err(unavailable)?;
        }
        let ending = self.node.meta().swap(ENDED, Version::ZERO, to_json(&true));
        ending.await.map(|_| Restored::Now).map_err(unavailable)
    }

    /// Has one replica build the shard's store, and waits until all have it.
    pub(super) async fn fill(&self, rebuild: Rebuild) -> Result<(), AdminError> {
        let replicas = self.node.replicas_of(rebuild.shard).await?;
        let builder = replicas[rebuild.shard.0 as usize % replicas.len()];
        self.node.peers().call(builder, &rebuild, REBUILD_WAIT).await.map_err(unavailable)??;
        self.node.until_settled(rebuild.shard, &replicas).await
    }

    /// Returns where its log begins, which an earlier attempt may have chosen.
    async fn make_shard(
        &self,
        shard: LogId,
        saved: &SavedShard,
        start: Position,
    ) -> Result<Position, AdminError> {
        let loglet = self.node.map().first_loglets(1, |_| false).pop();
        let loglet = loglet.ok_or_else(|| unavailable("no node can take a shard"))?;
        let (key, chain) = (
            Key::Chain(shard).to_string(),
            Chain::starting_at(start, loglet, self.node.new_salt()),
        );
        let swapping = self.node.meta().swap(&key, Version::ZERO, chain.encode());
        let (Swap::Done(chain) | Swap::Lost(chain)) = swapping.await.map_err(unavailable)?;
        self.node.absorb([(key, chain.clone())]);
        let chain = Chain::decode(&chain.value).map_err(unavailable)?;
        let (start, servers) = (chain.trimmed(), &chain.live().config.servers);
        let record = self.node.map().first_record(saved.purpose.clone(), servers);
        let record = ShardRecord { lineage: saved.lineage.clone(), ..record };
        let record = |taken: Option<ShardRecord>| taken.is_none().then(|| record.clone());
        self.node.update(Key::Shard(shard), record).await.map_err(unavailable)?;
        Ok(start)
    }

    pub(super) fn serve_restores(&self) -> Handler {
        let backups = self.clone();
        self.node.peers().serve(move |_, rebuild: Rebuild, responder| {
            let building = backups.clone();
            let reply = async move { responder.reply(&building.rebuild(rebuild).await) };
            backups.node.host().spawn(reply).detach();
        })
    }

    async fn rebuild(&self, rebuild: Rebuild) -> Result<(), AdminError> {
        let Rebuild { source, time, shard, start, floor, datasets, saved_shard } = rebuild;
        let opening = self.node.until_replica(shard);
        let late = |_| unavailable(format!("{} has not opened {shard}", self.node.id()));
        let replica = self.node.host().timeout(OPEN_WAIT, opening).await.map_err(late)?;
        let vault = Vault::find(self.archive(&source)?).await?;
        let recipe = Catalog::read(&vault, saved_shard.unwrap_or(shard)).await?.recipe(time)?;
        let restoring = recipe.restore(&vault, &replica, start, floor, datasets);
        self.unless_dropped(shard, restoring.err_into()).await?;
        self.check_children(&replica).await
    }

    pub(super) async fn unless_dropped(
        &self,
        shard: LogId,
        filling: impl Future<Output = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        tokio::select! {
            biased;
            () = self.node.until_map(|map| map.dropped_shards.contains(&shard)) => {
                Err(unavailable(format!("{shard} was dropped meanwhile")))
            }
            filled = filling => filled,
        }
    }

    /// The first release's backups do not say when a shard split by its own clock.
    async fn check_children(&self, replica: &Replica) -> Result<(), AdminError> {
        let (shard, mut status) = (replica.shard(), replica.status());
        let record = self.node.read_shard(shard).await.map_err(unavailable)?;
        let known = record.map_or(Vec::new(), |record| record.lineage.children);
        let loaded =
            status.wait_for(|now| !matches!(now.condition(), Condition::Loading)).await.ok();
        let children = loaded.and_then(|now| Some(now.view().ok()?.ownership().children()));
        match children.into_iter().flatten().find(|child| !known.contains(child)) {
            None => Ok(()),
            Some(child) => Err(AdminError::Invalid(format!(
                "by its own clock {shard} had then given rows to {child}, and by the map's it had \
                 not; empty the nodes, and restore a moment that is further from that split"
            ))),
        }
    }
}
