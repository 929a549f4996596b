//! The virtual log on native loglets, with real log files and the real MetaStore.

mod checkers;
mod client;
mod ending;
mod entry;
mod history;
mod operator;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_host::{Host, Task};
use stratum_log::{Chain, Change, MetaStore, Salt, VirtualLog, chain_key};
use stratum_loglets::storage::{self, Storage};
use stratum_loglets::{Loglets, native};
use stratum_meta::Meta;
use stratum_types::{LogId, NodeId};

use self::checkers::AckedByMajority;
use self::client::{Client, Load};
use self::history::History;
use self::operator::Operator;
use crate::cluster::Resuming;
use crate::faults::{DiskLosses, Fault, HarmedDisks, Nemesis};
use crate::meta::site::{GROUP, Site};
use crate::processes::Processes;
use crate::{Cluster, System, ms};

const FAULT_TIME: Duration = ms(15_000);

struct LogSystem {
    site: Site,
    nodes: Processes<Node>,
    histories: BTreeMap<LogId, History>,
    load: Load,
    operator_beat: Duration,
    /// Whether operators also move logs to three servers, to one, and to a local loglet.
    small_groups: bool,
    storage: storage::Settings,
    loglets: stratum_loglets::Settings,
}

/// Every node uses every log, whether it is one of that log's servers or not.
struct Node {
    host: Host,
    meta: Arc<Meta>,
    /// Empty until the logs have been founded.
    clients: Arc<Mutex<BTreeMap<LogId, Arc<Client>>>>,
    _load: Vec<Task>,
}

pub fn simulate(sim: &Sim) -> Result<(), String> {
    run(sim, Default::default(), &Fault::ALL)
}

/// As [`simulate`], with errors on every disk at once, which the other faults would make rare.
pub fn simulate_disk_errors(sim: &Sim) -> Result<(), String> {
    run(sim, Default::default(), &[Fault::FailingSyncsOfAll, Fault::FailingReads])
}

/// As [`simulate`], while log servers relay records.
pub fn simulate_relayed(sim: &Sim) -> Result<(), String> {
    run(sim, draw_relaying(sim), &Fault::ALL)
}

/// Settings by which even a simulated load is a flood: always, or on and off.
pub(crate) fn draw_relaying(sim: &Sim) -> stratum_loglets::Settings {
    let relay_above_bytes_per_second = *sim.pick(&[0, 0, 4000, 20_000]);
    stratum_loglets::Settings {
        relay_above_bytes_per_second,
        relay_above_lag: Duration::ZERO,
        ..Default::default()
    }
}

fn run(sim: &Sim, loglets: stratum_loglets::Settings, faults: &[Fault]) -> Result<(), String> {
    sim.try_run(async {
        let harmed_disks = HarmedDisks::default();
        let system = Arc::new(LogSystem::draw(sim, &harmed_disks, loglets));
        let losses =
            if system.small_groups { DiskLosses::One } else { DiskLosses::draw(&system.site) };
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.site.found(&system.nodes.started(NodeId(1)).await.meta, system.first_chains()).await;
        cluster.expect_health("after founding").await;

        let nemesis = Nemesis::new(&cluster, harmed_disks).with(losses);
        let mut faults = faults.to_vec();
        faults.retain(|fault| !(system.small_groups && fault.forgets()));
        nemesis.run(&faults, FAULT_TIME).await;

        system.site.dismiss_operators();
        system.load.stop();
        system.check_ending(&cluster, &nemesis).await;
    })
}

impl System for LogSystem {
    fn start(self: Arc<Self>, node: NodeId, host: Host) {
        self.nodes.launch(node, &host, self.clone().start_node(node, host.clone()));
    }

    fn awaited(&self, node: NodeId) -> Option<String> {
        let Some(process) = self.nodes.get(node) else { return Some("its start".into()) };
        let awaited_by_log = |&log: &LogId| match self.client(node, log).map(|it| it.log.status()) {
            Some(status) if status.current => None,
            Some(status) => Some(format!("{log}: {}", status.awaiting.unwrap_or_default())),
            None => Some(format!("the chain of {log}")),
        };
        process.meta.status().awaiting.or_else(|| self.histories.keys().find_map(awaited_by_log))
    }

    fn resume(&self, through: NodeId, without: BTreeSet<NodeId>) -> Option<Resuming> {
        let Node { host, meta, clients, .. } = &*self.nodes.get(through)?;
        let (meta, clients, logs) = (meta.clone(), clients.clone(), self.histories.len());
        Some(Box::pin(host.run(async move {
            meta.resume(&without).await.map_err(|why| why.to_string())?;
            let open = Vec::from_iter(clients.lock().values().map(|client| client.log.clone()));
            for log in open.iter().filter(|log| !log.status().current) {
                let change = Change::resuming(without.clone(), "an operator resumed it");
                log.reconfigure(change).await.map_err(|why| why.0)?;
            }
            if open.len() == logs { Ok(()) } else { Err("a log is not open yet".into()) }
        })))
    }

    fn key_nodes(&self) -> Vec<NodeId> {
        let of_node = |node: &Arc<Node>| {
            let clients = node.clients.lock();
            let sequencers = clients.values().map(|it| it.log.chain().live().config.sequencer);
            sequencers.chain([node.meta.leader()]).flatten().collect::<Vec<_>>()
        };
        self.nodes.all().iter().flat_map(of_node).collect()
    }

    fn groups(&self) -> Vec<Vec<NodeId>> {
        let of_node = |node: &Arc<Node>| {
            let clients = node.clients.lock();
            clients.values().map(|client| client.log.status().servers).collect::<Vec<_>>()
        };
        self.nodes.all().iter().flat_map(of_node).collect()
    }
}

impl LogSystem {
    fn draw(sim: &Sim, harmed_disks: &HarmedDisks, loglets: stratum_loglets::Settings) -> Self {
        let site = Site::draw(sim);
        let small_groups = sim.chance(0.15);
        let majority = if small_groups { 1 } else { GROUP / 2 + 1 };
        let history = |log| {
            let mut checkers = checkers::of_history();
            let on_disks = AckedByMajority::new(sim, &site.nodes, majority, harmed_disks.clone());
            checkers.push(Box::new(on_disks));
            (log, History::new(log, checkers))
        };
        let cache_bytes_max = *sim.pick(&[2 << 10, 1 << 20]);
        Self {
            histories: (1..=*sim.pick(&[1, 1, 2])).map(LogId).map(history).collect(),
            nodes: Processes::new(sim),
            load: Load::draw(sim),
            operator_beat: *sim.pick(&[ms(400), ms(2000), ms(6000), ms(1_000_000)]),
            storage: storage::Settings { cache_bytes_max, ..storage::Settings::tiny() },
            loglets,
            small_groups,
            site,
        }
    }

    fn first_chains(&self) -> Vec<(String, Bytes)> {
        let first_chain = |&log| {
            let servers = self.site.some_group();
            let sequencer = *self.site.sim.pick(&servers);
            (
                chain_key(log),
                Chain::new(native::founding(servers, sequencer), Salt::from_random(1)).encode(),
            )
        };
        self.histories.keys().map(first_chain).collect()
    }

    fn client(&self, node: NodeId, log: LogId) -> Option<Arc<Client>> {
        self.nodes.get(node)?.clients.lock().get(&log).cloned()
    }

    async fn start_node(self: Arc<Self>, node: NodeId, host: Host) -> io::Result<Node> {
        let storage = Storage::open(host.clone(), self.storage.clone()).await?;
        let (peers, meta) = self.site.join(node, &host, storage.incarnation()).await?;
        let loglets = Loglets::start(peers, storage, self.site.loglets(&self.loglets));
        // As in the moments after an upgrade, some nodes' rounds are still those of the last format.
        if !host.random().is_multiple_of(4) {
            loglets.start_sharing_read_rounds();
        }
        let clients = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let mut load = vec![host.spawn(self.site.clone().operate(meta.clone()))];
        for (&log, history) in &self.histories {
            let opening = VirtualLog::open(
                host.clone(),
                log,
                meta.clone(),
                loglets.clone(),
                stratum_log::Settings {
                    resume_after: self.site.resume_after(),
                    ..Default::default()
                },
            );
            let (system, history, clients, user) =
                (self.clone(), history.clone(), clients.clone(), host.clone());
            load.push(host.spawn(async move {
                let client = Client::new(&system.site.sim, node, opening.await, history);
                clients.lock().insert(log, client.clone());
                system.put_under_load(node, client, user);
            }));
        }
        Ok(Node { host, meta, clients, _load: load })
    }

    fn put_under_load(self: &Arc<Self>, node: NodeId, client: Arc<Client>, host: Host) {
        host.spawn(client.clone().keep_appending(self.load.clone())).detach();
        host.spawn(client.clone().keep_asking_for_barriers(self.load.clone())).detach();
        host.spawn(client.clone().keep_reading()).detach();
        host.spawn(Operator { system: self.clone(), node, host: host.clone(), client }.run())
            .detach();
    }
}
