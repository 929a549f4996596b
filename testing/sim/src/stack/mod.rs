//! Whole nodes: the MetaStore, the log, every layer, and databases under load.
//!
//! ```text
//! node       one node's program, with settings that make rare things common
//! namesake   another cluster, whose disks find their way into this one
//! inspector  a layer that checks that replicas agree
//! durability what a healthy node, or one that drops records, must have saved
//! operator   seals, moves, layer switches and audits
//! workload   what a database brings: its clients, and the checks of its promises
//! history    what clients were told of some registers, and the checkers of that
//! serving    each node's serving path, on a map that may lag
//! calling    how clients call on that, and retry
//! kit        clients and checkers for any database at all, in runs of their own
//! table      a table with registers in it
//! direct     clients of those registers, which need no frontend, and may use a `stream`
//! namespace  ZooKeeper clients, with watches and a lock
//! kv         etcd clients, with watches and leases, in runs of their own
//! splits     an operator who splits shards, in runs of their own
//! stalls     disks that hang or fill, and replicas that halt, one at a time, in runs of their own
//! tables     a table with a feed, an index and rows that expire, in runs of their own
//! global_indexes  writes and look-ups on a table with such indexes, in runs of their own
//! transfers  transactions among accounts, in runs of their own
//! upkeep     repairs, drains and a controller that is struck at each step, in runs of their own
//! growth     a cluster that grew from one node, which returns on a wrong disk, in runs of their own
//! status     what an operator is told of a quiet cluster in trouble, in runs of their own
//! recovery   `recover` on a map or a store that is out of date, and a slow split, in runs of their own
//! disasters  lost majorities, and recoveries that are cut short or repeated, in runs of their own
//! backups    a backup through faults and losses, and restores of what it offers, in runs of their own
//! slow_starts  `resume` beside a node that is still starting, in runs of its own
//! salts      when segments begin to have salts, in runs of their own
//! wide       shards of twenty replicas, in runs of their own
//! instances  operators who make and drop instances, beside clients that are relayed, in runs of their own
//! scenarios  tests that go straight to what few seeds would find
//! failovers  tests of how long a busy shard stands still when its leader is struck
//! moves      tests of a shard that moves while a replica fetches a snapshot
//! fan_out    tests of listings, settings and drops over all shards, with a small database of their own
//! ending     what must hold once the faults stop
//! ```

pub mod backups;
mod calling;
mod direct;
mod disasters;
mod durability;
mod ending;
#[cfg(test)]
mod failovers;
#[cfg(test)]
mod fan_out;
mod global_indexes;
mod growth;
mod history;
mod inspector;
mod instances;
pub mod kit;
mod kv;
#[cfg(test)]
mod lease_default;
#[cfg(test)]
mod moves;
mod namesake;
mod namespace;
mod node;
mod operator;
pub mod recovery;
pub mod salts;
#[cfg(test)]
mod scenarios;
mod serving;
pub mod slow_starts;
mod splits;
mod stalls;
pub mod status;
mod stores;
mod stream;
mod table;
mod tables;
#[cfg(test)]
mod tests;
mod transfers;
mod upkeep;
pub mod usage;
mod wide;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_cluster::{Founding, LayerSettings};
use stratum_host::sim::{DiskCopy, Sim};
use stratum_host::{Host, Task};
use stratum_layers::lease::Lease;
use stratum_log::MetaStore;
use stratum_stack::Format;
use stratum_stack::Layer;
use stratum_types::{LogId, NodeId};

use self::calling::{BARRIER_READ, LEASE_READ};
use self::direct::DirectClients;
pub use self::disasters::late_sequencer::a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write;
pub use self::disasters::simulate_disasters;
use self::global_indexes::GlobalIndexes;
pub use self::growth::{simulate_growth, simulate_troubled_growth};
use self::inspector::Digests;
use self::instances::Instances;
use self::kv::EtcdClients;
pub use self::namespace::relayed::a_relayed_session_moves_off_a_replica_that_is_cut_off;
use self::namespace::{Entry, ZooKeeperClients};
use self::node::Process;
use self::splits::Splits;
pub use self::stalls::simulate_stalls;
use self::table::TableStore;
use self::tables::Tables;
use self::transfers::Transfers;
use self::upkeep::Upkeep;
use self::workload::{Stage, Workload};
use crate::cluster::Resuming;
use crate::faults::{DiskLosses, Fault, HarmedDisks, Nemesis};
use crate::meta::site::Site;
use crate::{Cluster, System, ms};

const FAULT_TIME: Duration = ms(15_000);

struct StackSystem {
    site: Site,
    stage: Stage,
    workloads: Vec<Arc<dyn Workload>>,
    layers: LayerSettings,
    loglets: stratum_loglets::Settings,
    digests: Digests,
    hazard: Hazard,
    /// Whether an operator switches leases on after the founding.
    has_leases: bool,
    has_splits: bool,
    has_transactions: bool,
    /// Whether the ending makes sure that one replica starts from its store while the others go on.
    restarts_one: bool,
    upkeep: Option<Upkeep>,
    is_wide: bool,
    /// Whether each node's stores say that a read hangs.
    read_hangs: Mutex<BTreeMap<NodeId, Arc<AtomicBool>>>,
    /// The nodes that will announce only the first format when they start.
    not_upgraded: Mutex<BTreeSet<NodeId>>,
    /// The newest that any other node will.
    announced_format: Mutex<Format>,
}

/// The design rides out each of these, but not two at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hazard {
    /// Disks are emptied, put back and damaged, one at a time.
    Amnesia,
    /// As that, and clocks stop too, so leases stay switched off.
    FrozenClocks,
    /// One replica's state goes wrong, and only the checksum layer can tell.
    Divergence,
    /// Every replica of a shard takes its sound store for damaged, as after a database's bug.
    Misread,
    /// Nodes stay up and make no progress, and nothing else goes wrong.
    Stall,
    /// More is lost than the design rides out, so a position may come to have another entry.
    Loss,
}

pub fn simulate(sim: &Sim) -> Result<(), String> {
    run(sim, StackSystem::draw)
}

/// As [`simulate`], while the table's shards split.
pub fn simulate_splits(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| StackSystem::draw(sim).with_splits())
}

/// As [`simulate`], while all of a shard's replicas meet what looks like damage.
pub fn simulate_misreads(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| {
        let system = StackSystem { hazard: Hazard::Misread, ..StackSystem::draw(sim) };
        if sim.chance(0.3) { system.with_splits() } else { system }
    })
}

/// As [`simulate`], while log servers relay records.
pub fn simulate_relayed(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| StackSystem {
        loglets: crate::log::draw_relaying(sim),
        ..StackSystem::draw(sim)
    })
}

/// As [`simulate`], on more nodes, while the controller repairs, drains and balances them.
pub fn simulate_upkeep(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| {
        let system = StackSystem::draw_with_upkeep(sim);
        if sim.chance(0.4) { system.with_splits() } else { system }
    })
}

/// As [`simulate_upkeep`], while every node takes ZooKeeper clients, and instances come and go.
pub fn simulate_instances(sim: &Sim) -> Result<(), String> {
    simulate_entering_by(sim, Entry::ReplicasAndRelays)
}

/// The same through gateways. In three runs of four, even the clients of a node with a replica use one.
pub fn simulate_gateways(sim: &Sim) -> Result<(), String> {
    let is_mixed = sim.seed().is_multiple_of(4);
    simulate_entering_by(sim, if is_mixed { Entry::ReplicasAndGateways } else { Entry::Gateways })
}

fn simulate_entering_by(sim: &Sim, entry: Entry) -> Result<(), String> {
    run(sim, |sim| {
        let system = StackSystem::draw_with_upkeep(sim);
        let stage = &system.stage;
        let workloads = vec![
            TableStore::new(stage),
            ZooKeeperClients::by(stage, entry),
            Instances::new(stage) as _,
        ];
        StackSystem { workloads, ..system }
    })
}

/// As [`simulate`], with twenty replicas of each shard.
pub fn simulate_wide(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| {
        let site = Site::draw(sim).grown_to(wide::NODES);
        let system = StackSystem { is_wide: true, ..StackSystem::draw_on(site) };
        if sim.chance(0.2) { system.with_splits() } else { system }
    })
}

/// As [`simulate_wide`], where one of those who give the snapshots has diverged.
pub fn simulate_stray_donor(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| {
        let system = StackSystem::draw_on(Site::draw(sim).grown_to(wide::NODES));
        StackSystem { is_wide: true, hazard: Hazard::Divergence, ..system }
    })
}

/// As [`simulate`], with the key-value store on the same log as the others.
pub fn simulate_kv(sim: &Sim) -> Result<(), String> {
    simulate_etcd_clients(sim, false)
}

/// The same through gateways, which change replica.
pub fn simulate_kv_gateways(sim: &Sim) -> Result<(), String> {
    simulate_etcd_clients(sim, true)
}

fn simulate_etcd_clients(sim: &Sim, has_gateways: bool) -> Result<(), String> {
    run(sim, |sim| {
        let mut system = StackSystem::draw(sim);
        system.workloads.push(EtcdClients::new(&system.stage, has_gateways));
        system
    })
}

/// Feeds, indexes, expiry and drops, while shards split.
pub fn simulate_tables(sim: &Sim) -> Result<(), String> {
    run(sim, |sim| {
        let system = StackSystem::draw(sim);
        let stage = &system.stage;
        let workloads = vec![TableStore::new(stage), Splits::alone(stage), Tables::new(stage) as _];
        StackSystem { workloads, has_splits: true, ..system }
    })
}

/// Transfers among accounts on several shards, which split and move.
pub fn simulate_transactions(sim: &Sim) -> Result<(), String> {
    with_transactions(sim, |stage| Transfers::new(stage))
}

/// Global indexes that are kept, built and dropped, on such shards.
pub fn simulate_global_indexes(sim: &Sim) -> Result<(), String> {
    with_transactions(sim, |stage| GlobalIndexes::new(stage))
}

fn with_transactions(sim: &Sim, workload: fn(&Stage) -> Arc<dyn Workload>) -> Result<(), String> {
    run(sim, |sim| {
        let mut system = if sim.chance(0.25) {
            StackSystem::draw_with_upkeep(sim)
        } else {
            StackSystem::draw(sim)
        };
        system.stage.shards = (1..=*sim.pick(&[2, 3])).map(LogId).collect();
        let stage = &system.stage;
        let workloads = vec![TableStore::new(stage), Splits::alone(stage), workload(stage)];
        StackSystem { workloads, has_splits: true, has_transactions: true, ..system }
    })
}

fn run(sim: &Sim, draw: impl Fn(&Sim) -> StackSystem) -> Result<(), String> {
    namesake::disks()?;
    sim.try_run(async {
        let system = Arc::new(draw(sim));
        let losses = match system.hazard {
            Hazard::Amnesia | Hazard::FrozenClocks => DiskLosses::draw(&system.site),
            _ => DiskLosses::One,
        };
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let _clients = system.start_clients();

        let nemesis = Nemesis::new(&cluster, HarmedDisks::default()).with(losses);
        if system.hazard == Hazard::Stall {
            system.stall(&cluster).await;
        } else {
            system.site.call_operators();
            system.inflict_faults(&nemesis).await;
            system.site.dismiss_operators();
        }
        if system.upkeep.is_some() {
            system.check_upkeep(&cluster).await;
        }
        if system.is_wide {
            system.check_mass_catch_up(&cluster).await;
        }
        system.stage.stop_load();
        system.check_ending(&cluster, &nemesis).await;
    })
}

impl System for StackSystem {
    fn start(self: Arc<Self>, node: NodeId, host: Host) {
        self.stage.nodes.launch(node, &host, self.clone().start_node(node, host.clone()));
    }

    fn awaited(&self, node: NodeId) -> Option<String> {
        self.stage.nodes.get(node).map_or(Some("its start".into()), |process| process.awaited())
    }

    fn resume(&self, through: NodeId, without: BTreeSet<NodeId>) -> Option<Resuming> {
        let node = self.stage.node(through)?;
        Some(Box::pin(node.host().clone().run(async move {
            let waiting = node.resume(&without).await.map_err(|why| why.to_string())?.waiting;
            if waiting.is_empty() { Ok(()) } else { Err(format!("{waiting:?}")) }
        })))
    }

    fn key_nodes(&self) -> Vec<NodeId> {
        let shards = self.stage.known_shards();
        let of_node = |process: &Arc<Process>| {
            let replicas = shards.iter().filter_map(|&it| process.node.replica(it));
            let leaders = replicas.map(|replica| replica.members().leader);
            leaders.chain(process.node.meta().leader()).collect::<Vec<_>>()
        };
        self.stage.nodes.all().iter().flat_map(of_node).collect()
    }

    fn foreign_disk(&self, node: NodeId) -> Option<DiskCopy> {
        namesake::disks().ok()?.get(&node).cloned()
    }

    fn groups(&self) -> Vec<Vec<NodeId>> {
        let shards = self.stage.known_shards();
        let of_node = |process: &Arc<Process>| {
            let logs = shards.iter().filter_map(|&shard| process.node.log(shard));
            logs.map(|log| log.status().servers).collect::<Vec<_>>()
        };
        self.stage.nodes.all().iter().flat_map(of_node).collect()
    }
}

impl StackSystem {
    fn draw(sim: &Sim) -> Self {
        Self::draw_on(Site::draw(sim))
    }

    fn draw_with_upkeep(sim: &Sim) -> Self {
        let site = Site::draw(sim).grown_to(upkeep::NODES);
        let upkeep = Some(Upkeep::draw(sim));
        tracing::info!(?upkeep);
        Self { upkeep, hazard: Hazard::Amnesia, ..Self::draw_on(site) }
    }

    fn with_splits(self) -> Self {
        let mut workloads = vec![TableStore::new(&self.stage)];
        workloads.extend(Splits::workloads(&self.stage));
        workloads.push(ZooKeeperClients::new(&self.stage));
        Self { workloads, has_splits: true, ..self }
    }

    fn draw_on(site: Site) -> Self {
        use Hazard::*;
        let sim = &site.sim.clone();
        let stage = Stage::draw(sim, &site.nodes);
        let mut workloads = vec![TableStore::new(&stage)];
        workloads.extend(stage.shards.iter().map(|&shard| DirectClients::on(shard, &stage)));
        workloads.push(ZooKeeperClients::new(&stage));
        let hazard = *sim.pick(&[Amnesia, Amnesia, Amnesia, Amnesia, FrozenClocks, Divergence]);
        let layers = node::draw_layer_settings(sim);
        let has_leases = sim.chance(0.5);
        tracing::info!(?hazard, ?layers, has_leases);
        Self {
            site,
            stage,
            workloads,
            layers,
            loglets: Default::default(),
            digests: Digests::default(),
            hazard,
            has_leases,
            has_splits: false,
            has_transactions: false,
            restarts_one: false,
            upkeep: None,
            not_upgraded: Mutex::default(),
            announced_format: Mutex::new(Format::NEWEST),
            read_hangs: Mutex::default(),
            is_wide: false,
        }
    }

    async fn found(&self, cluster: &Cluster) {
        let node = self.stage.nodes.started(NodeId(1)).await.node.clone();
        let founding =
            Founding { nodes: self.site.nodes.len(), shards: self.stage.shards.len() as u32 };
        let found = async || node.found(founding).await.map_err(|why| why.to_string());
        cluster.expect_success("the cluster is founded", found).await;
        cluster.expect_health("after founding").await;
        for workload in &self.workloads {
            workload.prepare().await;
        }
        if self.has_leases && self.hazard != Hazard::FrozenClocks {
            let switched = node.switch_layer_everywhere(Lease::NAME.into(), true).await;
            switched.expect("nothing is wrong yet");
        }
        if self.is_wide {
            self.widen(cluster).await;
        }
    }

    fn start_clients(&self) -> Vec<Task> {
        self.workloads.iter().flat_map(|it| it.clone().start_clients()).collect()
    }

    async fn inflict_faults(self: &Arc<Self>, nemesis: &Nemesis) {
        let mut faults = match self.hazard {
            Hazard::Amnesia | Hazard::Loss => Fault::ALL.into(),
            Hazard::FrozenClocks => [&Fault::ALL[..], &[Fault::Freeze; 8]].concat(),
            Hazard::Divergence | Hazard::Misread | Hazard::Stall => Fault::without_amnesia(),
        };
        faults.push(Fault::LongIsolation);
        faults.extend((self.hazard != Hazard::Divergence).then_some(Fault::ForeignDisk));
        let _operator = self.site.sim.host().spawn(self.clone().operate());
        let _drainer =
            self.upkeep.map(|_| self.site.sim.host().spawn(self.clone().keep_draining()));
        nemesis.run_beside(self.lie_in_wait(nemesis), &faults, FAULT_TIME).await;
    }

    fn lie_in_wait(&self, nemesis: &Nemesis) -> Vec<Task> {
        let (sim, host) = (&self.site.sim, self.site.sim.host());
        let crash_at = |path, fault| host.spawn(nemesis.clone().crash_at(path, fault));
        let pause_at = |path, fault| host.spawn(nemesis.clone().pause_at(path, fault));
        let mut timed_faults = vec![
            crash_at("snapshot.chunk_lent", "fault.donor_died"),
            crash_at("snapshot.chunk_received", "fault.receiver_died"),
            pause_at(LEASE_READ, "fault.holder_paused"),
            pause_at(BARRIER_READ, "fault.reader_paused"),
        ];
        if self.has_splits {
            let steps = ["split.planned", "split.prepared", "split.forked", "split.released"];
            timed_faults.extend(steps.map(|step| crash_at(step, "fault.split_driver_died")));
            timed_faults.push(crash_at("split.handed_over", "fault.died_at_fork"));
            timed_faults.push(host.spawn(nemesis.clone().black_out_after("split.handed_over")));
        }
        if self.has_transactions {
            timed_faults
                .extend(transfers::STEPS.map(|step| crash_at(step, "fault.coordinator_died")));
            timed_faults
                .extend(transfers::STEPS.map(|step| pause_at(step, "fault.coordinator_paused")));
        }
        if self.upkeep.is_some() {
            timed_faults.extend(upkeep::STEPS.map(|step| crash_at(step, "fault.controller_died")));
            timed_faults
                .extend(upkeep::STEPS.map(|step| pause_at(step, "fault.controller_paused")));
        }
        timed_faults.retain(|_| sim.chance(0.5));
        timed_faults
    }
}
