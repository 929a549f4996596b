//! The map, as the serving path sees it.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use async_trait::async_trait;
use stratum_host::Host;
use stratum_log::MetaError;
use stratum_serving::{Directory, Hosts, Meters, Served, check_revision};
use stratum_stack::{
    Database, Dataset, DatasetId, Failure, FailureKind, Format, Handle, Notes, Operation,
};
use stratum_types::{LogId, NodeId};

use crate::Node;
use crate::map::{Key, Map, Purpose};
use crate::split::DATASETS_MAX;

/// Each shard costs every one of its replicas a store, so a slip of the finger must not make many.
const SHARDS_PER_NODE_MAX: usize = 16;
/// It decides where things are stored, so it never changes.
const LASTING_SHARDS_MAX: u32 = 8;

#[async_trait]
impl<D: Database> Directory<D> for Node {
    async fn create(
        &self,
        name: &str,
        shards: u32,
        if_revision: Option<u64>,
    ) -> Result<bool, Failure> {
        self.create_if_free::<D>(name, shards, if_revision, None).await
    }

    async fn revision(&self, name: &str) -> Result<u64, Failure> {
        self.dataset_revision(D::NAME, name).await.map_err(unavailable)
    }

    fn find(&self, name: &str) -> Option<Arc<Dataset>> {
        self.map_for_calls()?.datasets.get(D::NAME)?.get(name).cloned()
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        let datasets = self.map_for_calls().and_then(|map| map.datasets.get(D::NAME).cloned());
        datasets.into_iter().flatten().collect()
    }

    async fn annotate(
        &self,
        name: &str,
        id: DatasetId,
        old: &Notes,
        new: &Notes,
    ) -> Result<bool, Failure> {
        if new.configuration.is_dropped && !old.configuration.is_dropped && old.operation.is_none()
        {
            self.take_point_before_drop(id).await;
        }
        let swap = |dataset: Option<Dataset>| {
            let dataset = dataset.filter(|it| it.id == id && it.notes == *old)?;
            Some(Dataset { notes: new.clone(), ..dataset })
        };
        self.update(Key::Dataset { database: D::NAME, name }, swap).await.map_err(unavailable)
    }

    async fn remove(&self, name: &str, id: DatasetId, floor: u64) -> Result<(), Failure> {
        self.remove_dataset(D::NAME, name, id, floor).await.map_err(unavailable)
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.refresh_whole_map()
            .await
            .map_err(|why| FailureKind::Unavailable.because(why.to_string()))
    }

    async fn check_health(&self) -> Result<(), Failure> {
        self.health().await.map_err(|why| FailureKind::Unavailable.because(why))
    }

    fn replica(&self, shard: LogId) -> Option<Handle<D>> {
        Node::replica(self, shard)?.database()
    }

    fn replicas(&self) -> Vec<Handle<D>> {
        let hosted = self.hosted().borrow();
        hosted.values().filter_map(|it| it.replica.as_ref().ok()?.as_ref()?.database()).collect()
    }

    fn home_shard(&self) -> Option<LogId> {
        self.map().default_shard_of(D::NAME)
    }

    fn lasting_shard(&self, hash: u64) -> Option<LogId> {
        let map = self.map_for_calls()?;
        // The founding makes at least so many. The first has the namespace, and is spared if there are others.
        let others = map.cluster.as_ref()?.shards_per_dataset.clamp(1, LASTING_SHARDS_MAX) - 1;
        let index = hash.checked_rem(others.into()).map_or(0, |it| 1 + it as u32);
        map.find_shard(&Purpose::Databases(index))
    }

    fn hosts(&self, shard: LogId) -> Hosts {
        let map = self.map_for_relays();
        let mut replicas = map.shards.get(&shard).map_or(Vec::new(), |it| it.replicas.clone());
        let is_down = |node: NodeId| self.peers().health_if_watched(node).is_down();
        let leads = |node: NodeId| Some(node) == map.sequencer(shard);
        // Whoever turns from the leader should not find the next lost with the same zone.
        let zone_of = |node: NodeId| map.nodes.get(&node).map(|it| &it.location.zone);
        let leader_zone = map.sequencer(shard).and_then(zone_of);
        let successor = map.successor(shard);
        replicas.sort_by_cached_key(|&it| {
            (is_down(it), !leads(it), Some(it) != successor, zone_of(it) == leader_zone)
        });
        let holds = |first| map.sequencer(shard).is_none_or(|sequencer| sequencer == first);
        let readers = match replicas.first() {
            Some(&leader) if holds(leader) && !map.hot.contains(&shard) => 1,
            _ => replicas.iter().filter(|&&node| !is_down(node)).count(),
        };
        Hosts { readers: replicas[..readers].to_vec(), writers: replicas }
    }

    fn is_in_own_zone(&self, node: NodeId) -> bool {
        let map = self.map_for_relays();
        let zone_of = |node: NodeId| map.nodes.get(&node).map(|it| &it.location.zone);
        zone_of(node) == zone_of(self.id())
    }

    fn frontend_of(&self, node: NodeId) -> Option<String> {
        self.map_for_relays().nodes.get(&node)?.frontends.get(D::NAME).cloned()
    }

    fn common_format(&self) -> Format {
        self.format()
    }

    fn shutdown(&self) -> stratum_access::Shutdown {
        self.gate().shutdown().clone()
    }

    fn meters(&self) -> Meters {
        self.usage().meters.clone()
    }

    fn last_recovery(&self) -> u64 {
        self.map().token_floor.value
    }
}

impl Node {
    /// The way from this node to a database, wherever its shards are. From now on this node also
    /// does the calls that others forward to it, so every node must make this call as it starts.
    ///
    /// Work for clients runs on the tasks of `threads`. The map tells the other nodes that clients
    /// reach this one at `frontend`. A later call for the same database gives the first's result.
    pub fn serve<D: Database>(&self, threads: &Host, frontend: Option<String>) -> Served<D> {
        if let Some(address) = frontend {
            self.own_record().send_if_modified(|record| {
                record.frontends.insert(D::NAME.into(), address.clone()) != Some(address)
            });
        }
        let start = || {
            let (directory, budget) = (Arc::new(self.clone()), self.gate().budget());
            Box::new(Served::<D>::start(threads.clone(), self.peers(), directory, budget)) as _
        };
        let mut all = self.served().lock();
        let served = all.entry(D::NAME).or_insert_with(start).downcast_ref::<Served<D>>();
        served.expect("no two databases have one name").clone()
    }

    /// The map, unless it may be that of another cluster whose folder this node was started on.
    pub(crate) fn own_map(&self) -> Option<impl Deref<Target = Map>> {
        Some(self.map()).filter(|map| self.check_seeds(map).is_ok())
    }

    pub(crate) async fn create_if_free<D: Database>(
        &self,
        name: &str,
        shards: u32,
        if_revision: Option<u64>,
        operation: Option<Operation>,
    ) -> Result<bool, Failure> {
        Directory::<D>::refresh(self).await?;
        if Directory::<D>::find(self, name).is_some() {
            return Ok(false);
        }
        if self.map().datasets.values().map(BTreeMap::len).sum::<usize>() >= DATASETS_MAX {
            let why = format!("a cluster may have {DATASETS_MAX} tables; drop some, or share one");
            return Err(FailureKind::Invalid.because(why));
        }
        let shards = self.shards_for_dataset(shards)?;
        // Before any shard is made for it.
        check_revision(if_revision, Directory::<D>::revision(self, name).await?)?;
        match self.create_dataset::<D>(name, shards, if_revision, operation).await {
            Ok(outcome) => outcome,
            Err(why) => Err(FailureKind::OutcomeUnknown.because(format!("{why}; try again"))),
        }
    }

    fn shards_for_dataset(&self, asked: u32) -> Result<u32, Failure> {
        let map = self.map();
        let unfounded = || FailureKind::Unavailable.because("the cluster has not been founded yet");
        let usual = map.first_shards().ok_or_else(unfounded)?;
        let most =
            usual.max((map.nodes.len() * SHARDS_PER_NODE_MAX / 5).max(SHARDS_PER_NODE_MAX) as u32);
        match asked {
            0 => Ok(usual),
            _ if asked <= most => Ok(asked),
            _ => Err(FailureKind::Invalid
                .because(format!("ask for {most} shards or fewer, not {asked}"))),
        }
    }
}

pub(crate) fn unavailable(why: MetaError) -> Failure {
    FailureKind::Unavailable.because(why.to_string())
}
