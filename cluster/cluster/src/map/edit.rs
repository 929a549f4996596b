//! Reading the map afresh, and changing it. Any node may, and any change may be tried again.

use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_layers::time::Time;
use stratum_log::{Chain, MetaError, MetaStore, Swap, Version};
use stratum_serving::check_revision;
use stratum_stack::{
    Database, Dataset, DatasetId, Failure, FailureKind, Feature, Notes, Operation, TokenFloor,
    WallTime,
};
use stratum_types::{LogId, NodeId};

use super::{
    ClusterRecord, Dropped, DroppedDataset, Key, Purpose, RECORDS, ShardRecord, from_json, to_json,
};
use crate::Node;
use crate::admin::Task;
use crate::fleet::Census;
use crate::shard::Hosted;
use crate::split::SplitStep;

const CHAINS_AT_ONCE: usize = 64;
/// A node that takes longer to answer is given no new shard, unless that would be short without it.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// A name that was never used has a revision too, and 0 is none.
fn revision_at(version: Version) -> u64 {
    version.0 + 1
}

impl Node {
    /// Brings this node's records up to date with everything written before the call.
    pub(crate) async fn refresh_map(&self) -> Result<(), MetaError> {
        self.meta().catch_up(RECORDS).await?;
        self.absorb([]);
        Ok(())
    }

    /// Swaps in what `change` makes of a record, unless that is `None`. Returns whether it did.
    pub(crate) async fn update<R: Serialize + DeserializeOwned>(
        &self,
        key: Key<'_>,
        mut change: impl FnMut(Option<R>) -> Option<R>,
    ) -> Result<bool, MetaError> {
        let key = key.to_string();
        let mut register = self.meta().read(&key).await?;
        let mut is_written = false;
        while !is_written {
            let record = (register.version > Version::ZERO).then(|| from_json(&register.value));
            let record = record.transpose().map_err(|why| MetaError(format!("{key}: {why}")))?;
            // One that was removed is `null`.
            let Some(changed) = change(record.flatten()) else { break };
            self.check_ticket().await?;
            (register, is_written) =
                match self.meta().swap(&key, register.version, to_json(&changed)).await? {
                    Swap::Done(register) => (register, true),
                    Swap::Lost(register) => (register, false),
                };
        }
        self.absorb([(key, register)]);
        Ok(is_written)
    }

    /// A record as it is now.
    pub(crate) async fn read_record<R: Serialize + DeserializeOwned>(
        &self,
        key: Key<'_>,
    ) -> Result<Option<R>, MetaError> {
        let mut found = None;
        let note = |record| {
            found = record;
            None
        };
        self.update(key, note).await.map(|_| found)
    }

    /// A shard's record as it is now.
    pub(crate) async fn read_shard(&self, shard: LogId) -> Result<Option<ShardRecord>, MetaError> {
        self.update(Key::Shard(shard), |_| None::<ShardRecord>).await?;
        Ok(self.map().shards.get(&shard).cloned())
    }

    /// Finds the shard with this purpose, or makes it.
    pub async fn ensure_shard(&self, purpose: Purpose) -> Result<LogId, MetaError> {
        Ok(self.ensure_shards(&[purpose]).await?[0])
    }

    /// Finds or makes a shard for each purpose.
    ///
    /// Makers take the lowest ID that they have not seen, so each sees every earlier shard, and no
    /// purpose gets two. The chain comes first, and says where the shard is: one that is left
    /// without a record is the next maker's, unless it is a split's.
    pub(crate) async fn ensure_shards(
        &self,
        purposes: &[Purpose],
    ) -> Result<Vec<LogId>, MetaError> {
        let find = |purpose| self.map().find_shard(purpose);
        if purposes.iter().any(|purpose| find(purpose).is_none()) {
            self.refresh_map().await?;
        }
        let mut claimed = Vec::new();
        loop {
            let missing = Vec::from_iter(purposes.iter().filter(|purpose| find(purpose).is_none()));
            if missing.is_empty() {
                return Ok(purposes.iter().filter_map(find).collect());
            }
            for (id, made) in self.ensure_chains(&missing, &claimed).await? {
                if self.is_claimed(id, &made).await? {
                    claimed.push(id);
                    continue;
                }
                let (Swap::Done(chain) | Swap::Lost(chain)) = made;
                let chain =
                    Chain::decode(&chain.value).map_err(|why| MetaError(why.to_string()))?;
                let Some(purpose) = missing.iter().find(|purpose| find(purpose).is_none()) else {
                    break;
                };
                let record =
                    ShardRecord::new((*purpose).clone(), chain.live().config.servers.clone());
                let key = Key::Shard(id).to_string();
                let (Swap::Done(register) | Swap::Lost(register)) =
                    self.meta().swap(&key, Version::ZERO, to_json(&record)).await?;
                self.absorb([(key, register)]);
            }
        }
    }

    /// Sees that the lowest IDs without a record have chains, and returns those.
    async fn ensure_chains(
        &self,
        purposes: &[&Purpose],
        claimed: &[LogId],
    ) -> Result<Vec<(LogId, Swap)>, MetaError> {
        let unfit = self.nodes_unfit_for_new_shards().await;
        let purposes = purposes.iter().copied().take(CHAINS_AT_ONCE);
        let loglets = self.first_loglets(purposes, |node| unfit.contains(&node));
        let loglets: Vec<_> = {
            let map = self.map();
            let unseen = map.free_shard_ids().filter(|id| !claimed.contains(id));
            unseen.zip(loglets).collect()
        };
        if loglets.is_empty() {
            return Err(MetaError("no node has joined the cluster yet".into()));
        }
        let ensure = async |(id, loglet)| {
            let (key, chain) =
                (Key::Chain(id).to_string(), Chain::new(loglet, self.new_salt()).encode());
            Ok((id, self.meta().swap(&key, Version::ZERO, chain).await?))
        };
        try_join_all(loglets.into_iter().map(ensure)).await
    }

    /// They are asked just now. The silent have the least to do, so they would be chosen first, and
    /// a shard that begins without a majority cannot be moved.
    pub(crate) async fn nodes_unfit_for_new_shards(&self) -> Vec<NodeId> {
        // While a cluster is founded, nodes that have just registered may still seem down.
        if self.map().shards.is_empty() {
            return Vec::new();
        }
        let (mut census, mut nodes) =
            (Census::default(), Vec::from_iter(self.map().nodes.keys().copied()));
        census.take(self.peers(), &nodes, ANSWER_WAIT).await;
        nodes.retain(|&node| census.disk_of(node).is_none_or(|disk| disk.failure.is_some()));
        nodes
    }

    pub(crate) async fn dataset_revision(
        &self,
        database: &str,
        name: &str,
    ) -> Result<u64, MetaError> {
        let register = self.meta().read(&Key::Dataset { database, name }.to_string()).await?;
        Ok(revision_at(register.version))
    }

    /// Returns false if there already is such a dataset, and refuses if `if_revision` does not hold.
    pub(crate) async fn create_dataset<D: Database>(
        &self,
        name: &str,
        shard_count: u32,
        if_revision: Option<u64>,
        operation: Option<Operation>,
    ) -> Result<Result<bool, Failure>, MetaError> {
        let shards = self.shards_with_room(shard_count as usize).await?;
        let is_child = |shard: &LogId| self.map().ancestors(*shard).next().is_some();
        let children = Vec::from_iter(shards.iter().copied().filter(is_child));
        self.switch_unused_shards(&shards).await.map_err(|why| MetaError(why.to_string()))?;
        let key = Key::Dataset { database: D::NAME, name }.to_string();
        let mut register = self.meta().read(&key).await?;
        let mut is_created = false;
        // Each try takes a new ID, after it has seen the name free: see `Dataset::is_successor`.
        while !is_created && (register.version == Version::ZERO || register.value == to_json(&())) {
            if let Err(refusal) = check_revision(if_revision, revision_at(register.version)) {
                return Ok(Err(refusal));
            }
            let is_successor = register.version > Version::ZERO;
            if is_successor && !self.can_begin_above_namesakes().await? {
                return Ok(Err(FailureKind::Invalid.because(
                    "that name was dropped, and its versions would be given out again; finish the \
                     upgrade first, or take another name",
                )));
            }
            let mut id = 0;
            self.update(Key::LastDatasetId, |last| {
                id = last.unwrap_or(0) + 1;
                Some(id)
            })
            .await?;
            let admit = |&child| self.delegate(child, Task::Split(SplitStep::Admit(DatasetId(id))));
            let admitting = try_join_all(children.iter().map(admit));
            admitting.await.map_err(|why| MetaError(why.to_string()))?;
            if let Err(why) =
                self.begin_above_namesakes::<D>(DatasetId(id), &shards, is_successor).await
            {
                return Ok(Err(FailureKind::Unavailable.because(format!("{why}; try again"))));
            }
            let spread = Dataset::spread(DatasetId(id), &shards);
            let (created_at, made_on_children) = (self.log_time().await, children.clone());
            let notes = Notes { operation: operation.clone(), ..Notes::default() };
            let dataset = Dataset { is_successor, created_at, notes, made_on_children, ..spread };
            (register, is_created) =
                match self.meta().swap(&key, register.version, to_json(&dataset)).await? {
                    Swap::Done(register) => (register, true),
                    Swap::Lost(register) => (register, false),
                };
        }
        self.absorb([(key, register)]);
        Ok(Ok(is_created))
    }

    async fn can_begin_above_namesakes(&self) -> Result<bool, MetaError> {
        let has_feature = || self.format().has(Feature::VersionsOutliveDrops);
        Ok(has_feature() || self.refresh_map().await.map(|()| has_feature())?)
    }

    /// A recovery or a restore may have lost all trace of a namesake, but its floor is above that one too.
    async fn begin_above_namesakes<D: Database>(
        &self,
        id: DatasetId,
        shards: &[LogId],
        is_successor: bool,
    ) -> Result<(), String> {
        if !self.format().has(Feature::VersionsOutliveDrops) {
            return Ok(());
        }
        let mut floor = self.map().token_floor.value;
        if is_successor {
            let dropped = self.read_record::<Dropped>(Key::Dropped).await;
            floor = floor.max(dropped.map_err(|why| why.to_string())?.unwrap_or_default().floor);
            floor = floor.max(self.floor_of_unrecorded_drops().await?);
        }
        if floor > 0 {
            let served = self.serve::<D>(self.host(), None);
            let beginning = shards.iter().map(|&shard| served.begin_above(shard, id, floor));
            try_join_all(Vec::from_iter(beginning)).await.map_err(|why| why.message)?;
        }
        Ok(())
    }

    /// A drop before format 8 left no floor, and the map does not tell when a namesake went. This one
    /// is above every counter of that time, and below the floor of any later recovery or restore.
    async fn floor_of_unrecorded_drops(&self) -> Result<u64, String> {
        if self.map().cluster.as_ref().is_some_and(ClusterRecord::was_founded_in_format_8) {
            return Ok(0);
        }
        let last = self.read_record::<TokenFloor>(Key::TokenFloor).await;
        let Some(last) = last.map_err(|why| why.to_string())? else { return Ok(TokenFloor::STEP) };
        let now = self.time_of_running_nodes(None).await.map_err(|why| why.to_string())?;
        Ok(last.next(now, 0).ok_or("versions would leap past 2^53; check the nodes' clocks")?.value)
    }

    /// Frees a name, if the dataset with this ID still has it.
    pub(crate) async fn remove_dataset(
        &self,
        database: &str,
        name: &str,
        id: DatasetId,
        floor: u64,
    ) -> Result<(), MetaError> {
        let key = Key::Dataset { database, name };
        let found = self.read_record::<Dataset>(key).await?;
        let Some(dataset) = found.filter(|it| it.id == id) else { return Ok(()) };
        // First, so that whoever misses it on the map finds it there.
        let dropped = DroppedDataset { database: database.into(), name: name.into(), dataset };
        let list = |all: Option<Dropped>| all.unwrap_or_default().with(dropped.clone(), floor);
        self.update(Key::Dropped, list).await?;
        let erase = |record: Option<Option<Dataset>>| (record??.id == id).then_some(None);
        self.update(key, erase).await.map(drop)
    }

    /// The time by a shard's clock, which one wrong wall clock cannot move, if this node has one.
    pub(crate) async fn log_time(&self) -> WallTime {
        let of_shard = |hosted: &Hosted| hosted.replica.clone().ok()??.layer::<Time>();
        let time = self.hosted().borrow().values().find_map(of_shard);
        let time = futures::future::OptionFuture::from(time.map(Time::stamp)).await;
        time.flatten().unwrap_or_else(|| self.host().wall_time())
    }
}
