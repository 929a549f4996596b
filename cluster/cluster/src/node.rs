//! Starting a node, and what it is made of.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use stratum_access::Gate;
use stratum_host::{DiskRetry, Host, Task, is_out_of_room};
use stratum_log::Versioned;
use stratum_loglets::Loglets;
use stratum_loglets::storage::{self, Storage};
use stratum_meta::{Meta, PrefixWatch};
use stratum_net::{Affiliation, Identity, Peers};
use stratum_stack::{CostlyPace, DiskBudget, Feature, Format, Parts, Stack};
use stratum_types::{DataOwner, LogId, NodeId};
use tokio::sync::watch;

use crate::access::GRANTS;
use crate::backup::BACKUP;
use crate::fleet::relays_in;
use crate::instances::Ports;
use crate::map::{CHAINS, Gist, Key, Map, NodeRecord, RECORDS};
use crate::shard::Hosted;
use crate::stalls::Stalls;
use crate::usage::Usage;
use crate::{ControllerSettings, FrontendHealth, Stores};

pub struct Settings {
    pub cluster: String,
    /// Nodes that differ in this refuse to talk.
    pub secret: Vec<u8>,
    /// Whether its ports ask for certificates. A backup notes that.
    pub has_tls: bool,
    pub id: NodeId,
    pub record: NodeRecord,
    /// Where to listen for peers; `record.peer_address` must lead there.
    pub listen: String,
    /// The peer addresses of the nodes to ask for the MetaStore. They are its first members.
    pub seeds: BTreeMap<NodeId, String>,
    pub storage: storage::Settings,
    pub loglets: stratum_loglets::Settings,
    pub meta: stratum_meta::Settings,
    pub controller: ControllerSettings,
    /// Where this node, as the controller, keeps the shards' sequencers if it can.
    pub leader_zone: Option<String>,
    pub stores: Arc<dyn Stores>,
    /// With more reads a second than this, a shard that this node leads has them spread.
    pub spread_reads_above: u64,
    /// By default it follows from the size of the disk.
    pub disk_reserve_bytes: Option<u64>,
    /// The layers and databases that every shard runs.
    pub stack: Arc<dyn Fn(Parts) -> Stack + Send + Sync>,
}

/// One running node. Clones share it.
#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    settings: Settings,
    peers: Peers,
    storage: Storage,
    disk_budget: DiskBudget,
    costly_pace: CostlyPace,
    stalls: Arc<Mutex<Stalls>>,
    meta: Arc<Meta>,
    gate: Gate,
    usage: Usage,
    frontend_health: Mutex<FrontendHealth>,
    ports: Ports,
    loglets: Arc<Loglets>,
    /// Whether the node is about to stop.
    departure: watch::Sender<bool>,
    /// Why the cluster will not have it, if it will not.
    refusal: watch::Sender<Option<String>>,
    map: RwLock<Map>,
    borrowed_map: RwLock<Map>,
    /// The map's, for those who must not wait for its lock.
    format: Mutex<Format>,
    /// The changes to the map's registers that have been heard, and are not yet on it.
    unread: [PrefixWatch; 4],
    map_changes: watch::Sender<()>,
    /// Of the map that this process saved last. It is locked for as long as a save takes.
    saved_gist: Arc<tokio::sync::Mutex<Gist>>,
    hosted: watch::Sender<BTreeMap<LogId, Hosted>>,
    /// The shards whose replicas run, be they hidden. It also tells of each store that is opened.
    started: watch::Sender<BTreeSet<LogId>>,
    /// What the map is to say of this node: its settings' record, and the frontends served since.
    own_record: watch::Sender<NodeRecord>,
    /// Each database's [`Served`](stratum_serving::Served), by its name.
    served: Mutex<BTreeMap<&'static str, Box<dyn Any + Send>>>,
}

/// Each `Served` holds the node, so neither would ever be freed.
struct StopServing(Node);

impl Drop for StopServing {
    fn drop(&mut self) {
        let _unlocked_first = std::mem::take(&mut *self.0.served().lock());
    }
}

impl Node {
    /// For what the node itself holds, which must not keep it alive.
    pub(crate) fn downgrade(&self) -> impl Fn() -> Option<Self> + Send + Sync + use<> {
        let inner = Arc::downgrade(&self.0);
        move || inner.upgrade().map(Self)
    }

    /// Recovers what is on the disk, and waits for no other node, but for room if the disk is full.
    /// The node runs for as long as the task is kept.
    pub async fn start(host: Host, settings: Settings) -> io::Result<(Self, Task)> {
        let owner = crate::stamps::check_all(&host, &settings).await?;
        let storage = open_storage(&host, &owner, &settings).await?;
        let identity = Identity {
            cluster: settings.cluster.clone(),
            node: settings.id,
            incarnation: storage.incarnation(),
            address: settings.record.peer_address.clone(),
        };
        let affiliation = Affiliation::new(owner, &settings.secret);
        let peers = Peers::start_as(host.clone(), identity, affiliation, &settings.listen).await?;
        for (&seed, address) in &settings.seeds {
            peers.set_seed_address(seed, address.clone());
        }
        let seeds = settings.seeds.keys().copied().collect();
        let meta = stratum_meta::Settings { seeds, ..settings.meta.clone() };
        let loglets = Loglets::start(peers.clone(), storage.clone(), settings.loglets.clone());
        let saved_map = crate::map::load_saved_map(&peers).await;
        let meta = Meta::start(peers.clone(), meta).await?;
        let node = Self(Arc::new(Inner {
            unread: [RECORDS, CHAINS, GRANTS, BACKUP].map(|prefix| meta.watch_prefix(prefix)),
            disk_budget: DiskBudget::new(host.clone(), settings.disk_reserve_bytes),
            costly_pace: CostlyPace::default(),
            own_record: watch::Sender::new(settings.record.clone()),
            served: Mutex::default(),
            loglets,
            meta,
            settings,
            peers,
            departure: watch::Sender::new(false),
            refusal: watch::Sender::default(),
            gate: Gate::default(),
            usage: Usage::default(),
            frontend_health: Mutex::default(),
            ports: Ports::default(),
            storage,
            stalls: Arc::default(),
            map: RwLock::default(),
            borrowed_map: RwLock::default(),
            format: Mutex::default(),
            map_changes: watch::Sender::new(()),
            saved_gist: Arc::default(),
            hosted: watch::Sender::default(),
            started: watch::Sender::default(),
        }));
        node.remember_saved_map(saved_map);
        let weak = Arc::downgrade(&node.0);
        node.loglets().prefer_successors(move |log| Self(weak.upgrade()?).map().successor(log));
        // Made here, since the task may be stopped before it has ever run.
        let stop_serving = StopServing(node.clone());
        Ok((node.clone(), host.spawn(node.run(stop_serving))))
    }

    async fn run(self, _stop_serving: StopServing) {
        let _serving = self.serve_peers();
        futures::join!(
            self.follow_map(),
            self.keep_saving_map(),
            self.borrow_map_until_heard(),
            self.call_on_neighbour_in_outages(),
            self.follow_grants(),
            self.stamp_folder(),
            self.register(),
            self.measure_loads(),
            self.track_usage(),
            self.disk_budget().run(self.peers()),
            self.disk_budget().guard_reserve_for(self.peers(), || self.coordination_groups()),
            self.share_logical_time(),
            self.host_shards(),
            self.watch_for_stalls(),
            self.discard_old_stores(),
            self.drop_records_left_behind(),
            self.keep_finishing_drops(),
            self.keep_erasing_dropped_shards(),
            self.control_while_leading()
        );
    }

    async fn follow_map(&self) {
        let [records, chains, grants, backup] = &self.0.unread;
        loop {
            tokio::select! {
                biased;
                () = records.until_changed() => {}
                () = chains.until_changed() => {}
                () = grants.until_changed() => {}
                () = backup.until_changed() => {}
            }
            self.absorb([]);
        }
    }

    /// Puts these on the map, and all that the watches have heard.
    pub(crate) fn absorb(&self, registers: impl IntoIterator<Item = (String, Versioned)>) {
        let mut map = self.0.map.write();
        map.history.now = self.host().wall_time();
        let unread = Vec::from_iter(self.0.unread.iter().flat_map(PrefixWatch::take));
        map.forget_lost(&unread);
        for (key, register) in unread.into_iter().chain(registers) {
            map.absorb(&key, &register);
            if let Some(Key::Node(id)) = Key::parse(&key)
                && let Some(record) = map.nodes.get(&id)
            {
                self.peers().set_address(id, record.peer_address.clone());
            } else if let Some(Key::Chain(id)) = Key::parse(&key)
                && !map.dropped_shards.contains(&id)
                && let Some(chain) = map.chains.get(&id)
            {
                self.loglets().audit(id, chain);
            }
        }
        *self.0.format.lock() =
            self.format().max(map.format).max(self.borrowed_map().read().format);
        self.host().advance_logical_time(map.logical_time);
        if map.cluster.is_some() {
            self.meta().prefer_relays(relays_in(self.id(), &map.nodes, map.format));
        }
        if self.peers().is_cluster_large() && map.format.has(Feature::ChainsGoToServers) {
            self.meta().start_telling_peers();
        }
        if self.peers().is_cluster_large() && map.format.has(Feature::FollowersShareSuspicions) {
            self.peers().start_sharing_suspicions();
        }
        if map.format.has(Feature::SharedReadRounds) {
            self.loglets().start_sharing_read_rounds();
        }
        match map.cluster {
            Some(_) => self.0.usage.follow(&map, self.host().now()),
            None => self.0.usage.follow(&self.borrowed_map().read(), self.host().now()),
        }
        drop(map);
        self.0.map_changes.send_replace(());
    }

    pub fn id(&self) -> NodeId {
        self.peers().me()
    }

    pub fn host(&self) -> &Host {
        self.peers().host()
    }

    pub fn peers(&self) -> &Peers {
        &self.0.peers
    }

    /// Says what each caller may do.
    pub fn gate(&self) -> &Gate {
        &self.0.gate
    }

    /// What status says of this node's ports. Whoever serves them keeps it up to date.
    pub fn frontend_health(&self) -> MutexGuard<'_, FrontendHealth> {
        self.0.frontend_health.lock()
    }

    pub(crate) fn usage(&self) -> &Usage {
        &self.0.usage
    }

    pub(crate) fn ports(&self) -> &Ports {
        &self.0.ports
    }

    pub fn meta(&self) -> &Arc<Meta> {
        &self.0.meta
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub(crate) fn own_record(&self) -> &watch::Sender<NodeRecord> {
        &self.0.own_record
    }

    pub(crate) fn served(&self) -> &Mutex<BTreeMap<&'static str, Box<dyn Any + Send>>> {
        &self.0.served
    }

    pub(crate) fn departure(&self) -> &watch::Sender<bool> {
        &self.0.departure
    }

    pub(crate) fn storage(&self) -> &Storage {
        &self.0.storage
    }

    pub(crate) fn disk_budget(&self) -> &DiskBudget {
        &self.0.disk_budget
    }

    pub(crate) fn costly_pace(&self) -> &CostlyPace {
        &self.0.costly_pace
    }

    pub(crate) fn stalls(&self) -> &Arc<Mutex<Stalls>> {
        &self.0.stalls
    }

    pub fn loglets(&self) -> &Arc<Loglets> {
        &self.0.loglets
    }

    pub(crate) fn map(&self) -> RwLockReadGuard<'_, Map> {
        self.0.map.read()
    }

    /// Whether a restore founded its cluster, as far as it has heard.
    pub fn is_cluster_restored(&self) -> bool {
        self.map().restore.is_some()
    }

    /// The cluster's, as far as this node has heard. It only rises.
    pub(crate) fn format(&self) -> Format {
        (*self.0.format.lock()).max(Format::OLDEST_LOGGED)
    }

    pub(crate) fn refusal(&self) -> &watch::Sender<Option<String>> {
        &self.0.refusal
    }

    pub(crate) async fn until_map(&self, holds: impl Fn(&Map) -> bool) {
        let mut changes = self.map_changes();
        while !holds(&self.map()) && changes.changed().await.is_ok() {}
    }

    pub(crate) fn map_changes(&self) -> watch::Receiver<()> {
        self.0.map_changes.subscribe()
    }

    pub(crate) fn borrowed_map(&self) -> &RwLock<Map> {
        &self.0.borrowed_map
    }

    pub(crate) fn saved_gist(&self) -> &Arc<tokio::sync::Mutex<Gist>> {
        &self.0.saved_gist
    }

    pub(crate) fn hosted(&self) -> &watch::Sender<BTreeMap<LogId, Hosted>> {
        &self.0.hosted
    }

    pub(crate) fn started(&self) -> &watch::Sender<BTreeSet<LogId>> {
        &self.0.started
    }
}

/// Recovery has to write before it may show anything, so on a full disk the node cannot start yet.
async fn open_storage(host: &Host, owner: &DataOwner, settings: &Settings) -> io::Result<Storage> {
    let mut retry = DiskRetry::default();
    loop {
        match Storage::open_as(host.clone(), owner.clone(), settings.storage.clone()).await {
            Err(error) if is_out_of_room(&error) => {
                tracing::error!("{error}; make room on the disk, and this node starts by itself");
                host.mark("cluster.started_on_full_disk");
                retry.until_writable(host).await;
            }
            opened => return opened,
        }
    }
}
