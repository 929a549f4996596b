//! Founds a cluster on a backup.
//!
//! Each shard gets a log that begins past all that is restored, so its replicas wait for a store.
//! One builds that from the archive, and the others take it as they would any snapshot.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stratum_log::{Chain, MetaStore, Swap, Version};
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::{Catalogs, Vault};
use stratum_stack::{
    Condition, Dataset, DatasetId, DueConfiguration, Feature, Format, Mark, Replica, TokenFloor,
    WallTime,
};
use stratum_types::{LogId, Position, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::saved_map::{SavedMap, SavedShard};
use super::{Backups, Contents, Destination, Restorable, legacy};
use crate::access::GRANTS;
use crate::admin::{check_requested_floor, unavailable};
use crate::map::{DATASET_IDS_SKIPPED, Key, RestoreRecord, RestoreRequest, ShardRecord, to_json};
use crate::users::USERS;
use crate::{AdminError, Purpose};

/// Room for the entries that a backup which still runs may add between two attempts.
pub(super) const POSITIONS_SKIPPED: u64 = 1_000_000;
const SWAPS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    pub source: Destination,
    /// A point's label, or a moment from before the first point.
    pub time: WallTime,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub point: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_behind: bool,
    /// How many nodes to wait for before shards are placed.
    pub nodes: usize,
    /// New tokens are above this too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<u64>,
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
    /// Where a point ends its log. With none, that goes by `time`.
    pub mark: Option<Mark>,
    /// Whether the point may lack its latest writes.
    pub is_behind: bool,
    /// What the map has, if so. From format 9 on.
    pub due: Vec<DueConfiguration>,
}

impl Message for Rebuild {
    const NAME: &'static str = "backup.rebuild";
}

impl Request for Rebuild {
    type Reply = Result<(), AdminError>;
}

impl Backups {
    /// In place of founding. Returns once each shard is durable on a majority.
    pub async fn restore(&self, restoration: Restoration) -> Result<Restored, AdminError> {
        let Restoration { source, time, point, allow_behind, nodes, floor } = restoration;
        let requested_floor = floor.unwrap_or(0);
        check_requested_floor(requested_floor)?;
        let contents = Contents::read(self.archive(&source)?).await?.allowing_behind(allow_behind);
        let point = contents.exactly(time, point).await?;
        drop(contents);
        let map = &point.map;
        let marks = point.point.map(|_| xxh3_64(&wire::encode(&point.marks)));
        let request =
            RestoreRequest { backup: point.vault.id(), time, floor: requested_floor, marks };
        if !self.is_founded_for(request) {
            // These must be the same at each attempt, though the backup may have gone on.
            let record = RestoreRecord { request, floor: None, has_ended: false };
            let registers = vec![
                (Key::Restore.to_string(), to_json(&record)),
                (Key::Cluster.to_string(), to_json(&map.cluster)),
            ];
            self.node.found_with(registers, nodes).await?;
        }
        if self.note_progress(|_| {}).await?.has_ended {
            return Ok(Restored::Earlier);
        }
        self.check_nodes_can_take(&point).await?;
        if let Some(users) = &map.users {
            self.restore_register(USERS, &self.node.unseal(users)).await?;
        }
        let last_id = Some(map.last_dataset_id + DATASET_IDS_SKIPPED);
        self.node
            .update(Key::LastDatasetId, |known| known.max(last_id))
            .await
            .map_err(unavailable)?;
        let last_floor = map.token_floor.unwrap_or_default();
        let floor = self.node.record_token_floor_after(last_floor, requested_floor, None).await?;
        let progress = self.note_progress(|it| it.floor = it.floor.or(Some(floor))).await?;
        let floor = progress.floor.expect("it was just noted");

        let mut rebuilds = Vec::new();
        for (&shard, record) in &map.shards {
            let start = point.recipes[&shard].end() + POSITIONS_SKIPPED;
            let start = self.make_shard(shard, record, start).await?;
            let (source, datasets) = (source.clone(), point.datasets_on(shard));
            let (mark, is_behind) =
                (point.marks.get(&shard).copied(), point.behind.contains(&shard));
            let mut due = Vec::new();
            if is_behind && self.node.format().has(Feature::LossesAwaitSettings) {
                for (database, by_name) in &map.datasets {
                    due.extend(by_name.values().filter_map(|it| it.due_on(shard, database)));
                }
            }
            let rebuild = Rebuild {
                source,
                time,
                shard,
                start,
                floor,
                datasets,
                saved_shard: None,
                mark,
                is_behind,
                due,
            };
            rebuilds.push(self.fill(rebuild));
        }
        join_all(rebuilds).await.into_iter().collect::<Result<(), _>>()?;
        match &point.candidates {
            Some(candidates) => self.restore_candidates(candidates, time).await?,
            None => self.restore_datasets(map).await?,
        }
        self.node.record_layers_off_on(map.shards.keys().copied()).await?;
        self.node.make_default_instances().await?;
        self.node.await_lease_default().await;

        let quotas = |now: Option<Vec<crate::Quota>>| {
            (now.unwrap_or_default() != map.quotas).then(|| map.quotas.clone())
        };
        self.node.update(Key::Quotas, quotas).await.map_err(unavailable)?;
        // An earlier attempt may have given rights that the backup has lost since.
        let mut grants = self.node.grants().await?;
        grants.values_mut().for_each(Vec::clear);
        grants.extend(map.grants.clone());
        for (client, grants) in &grants {
            self.restore_register(&format!("{GRANTS}{client}"), grants).await?;
        }
        self.note_progress(|it| it.has_ended = true).await?;
        self.node.await_all_ports().await;
        Ok(Restored::Now)
    }

    /// A change that had reached only some shards is marked as unsettled, and so is finished.
    async fn restore_datasets(&self, map: &SavedMap) -> Result<(), AdminError> {
        for (database, by_name) in &map.datasets {
            let list = async |(name, dataset): (&String, &Dataset)| {
                let claim = |taken: Option<Dataset>| taken.is_none().then(|| dataset.clone());
                self.node.update(Key::Dataset { database, name }, claim).await.map(drop)
            };
            let listing = stream::iter(Vec::from_iter(by_name.iter().map(list)));
            listing.buffered(SWAPS_AT_ONCE).try_collect::<()>().await.map_err(unavailable)?;
        }
        Ok(())
    }

    async fn check_nodes_can_take(&self, point: &Restorable) -> Result<(), AdminError> {
        let instances = point.map.shards.values().filter_map(|it| match &it.purpose {
            Purpose::Instance(instance) if !instance.is_default() => Some(instance),
            _ => None,
        });
        let instances = Vec::from_iter(instances);
        self.node.map().check_ports_differ(&instances).map_err(AdminError::Invalid)?;
        let oldest = self.node.map().nodes.iter().map(|(&id, it)| (it.format(), id)).min();
        if let Some((format, node)) = oldest.filter(|it| it.0 < Format::NEWEST)
            && format.max(Format::OLDEST_LOGGED) < point.format().await?
        {
            let why = format!("{node} runs a build that cannot read this backup; upgrade it first");
            return Err(AdminError::Invalid(why));
        }
        Ok(())
    }

    /// Does nothing once another attempt has ended the restore, since operators may then write.
    async fn restore_register(&self, key: &str, value: &impl Serialize) -> Result<(), AdminError> {
        let (meta, value) = (self.node.meta(), to_json(value));
        let mut register = meta.read(key).await.map_err(unavailable)?;
        while register.value != value && !self.note_progress(|_| {}).await?.has_ended {
            let swapping = meta.swap(key, register.version, value.clone());
            let (Swap::Done(now) | Swap::Lost(now)) = swapping.await.map_err(unavailable)?;
            register = now;
        }
        Ok(())
    }

    /// A founding needs every member, and the rest of a restore does not.
    fn is_founded_for(&self, request: RestoreRequest) -> bool {
        let map = self.node.map();
        map.restore.is_some_and(|it| it.request == request && it.floor.is_some())
    }

    /// Returns the record as it is then.
    async fn note_progress(
        &self,
        change: impl Fn(&mut RestoreRecord),
    ) -> Result<RestoreRecord, AdminError> {
        let mut after = None;
        let update = |before: Option<RestoreRecord>| {
            change(after.insert(before?));
            after.filter(|_| after != before)
        };
        self.node.update(Key::Restore, update).await.map_err(unavailable)?;
        after.ok_or_else(|| unavailable("the MetaStore has no record of this restore"))
    }

    pub(super) async fn fill(&self, rebuild: Rebuild) -> Result<(), AdminError> {
        self.node.fill_shard(rebuild.shard, &rebuild).await
    }

    /// Returns where its log begins, which an earlier attempt may have chosen.
    async fn make_shard(
        &self,
        shard: LogId,
        saved: &SavedShard,
        start: Position,
    ) -> Result<Position, AdminError> {
        let loglet = self.node.first_loglets([&saved.purpose], |_| false).pop();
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
        let record = ShardRecord::new(saved.purpose.clone(), servers.clone());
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
        let Rebuild {
            source,
            time,
            shard,
            start,
            floor,
            datasets,
            saved_shard,
            mark,
            is_behind,
            due,
        } = rebuild;
        let replica = self.node.replica_to_fill(shard).await?;
        let archive = self.archive(&source)?;
        archive.be_patient();
        let vault = Vault::find(archive).await?;
        let mut recipe = match (saved_shard.unwrap_or(shard), mark) {
            (saved, Some(mark)) => Catalogs::new(vault.clone()).recipe(saved, mark).await?,
            (saved, None) => legacy::recipe(&vault, saved, time).await?,
        };
        recipe.is_behind = is_behind;
        tokio::select! {
            biased;
            () = self.node.until_map(|map| map.dropped_shards.contains(&shard)) => {
                return Err(unavailable(format!("{shard} was dropped meanwhile")));
            }
            restored = recipe.restore(&vault, &replica, start, floor, datasets, due) => restored?,
        }
        self.check_children(&replica, mark.is_some()).await
    }

    /// The first release's backups do not say when a shard split by its own clock. In a point, a shard
    /// that is behind may be from before a split.
    async fn check_children(&self, replica: &Replica, is_point: bool) -> Result<(), AdminError> {
        let (shard, mut status) = (replica.shard(), replica.status());
        let record = self.node.read_shard(shard).await.map_err(unavailable)?;
        let known = record.map_or(Vec::new(), |record| record.lineage.children);
        let loaded =
            status.wait_for(|now| !matches!(now.condition(), Condition::Loading)).await.ok();
        let children = loaded.and_then(|now| Some(now.view().ok()?.ownership().children()));
        let lacked = children.as_ref().and_then(|own| known.iter().find(|it| !own.contains(it)));
        if let Some(child) = lacked.filter(|_| is_point) {
            return Err(AdminError::Invalid(format!(
                "{shard} is so far behind that it has not given rows to {child}; empty the nodes, and \
                 restore another point"
            )));
        }
        match children.into_iter().flatten().find(|child| !known.contains(child)) {
            None => Ok(()),
            Some(child) => Err(AdminError::Invalid(format!(
                "by its own clock {shard} had then given rows to {child}, and by the map's it had \
                 not; empty the nodes, and restore a moment that is further from that split"
            ))),
        }
    }
}
