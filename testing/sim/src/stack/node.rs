//! One node's program, as `stratum node` runs it but for the store and the sizes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_cluster::{LayerSettings, Node, NodeRecord, Settings, standard_layers};
use stratum_host::sim::Sim;
use stratum_host::{Host, Task};
use stratum_layers::lease;
use stratum_loglets::storage;
use stratum_services::{snapshot, trim};
use stratum_stack::{Format, Parts, Stack};
use stratum_types::{LogId, NodeId};

use super::inspector::Inspector;
use super::serving::Serving;
use super::stores::MemoryStores;
use super::{Hazard, StackSystem, durability};
use crate::meta::site::address;
use crate::ms;

/// How long a node's word on its health is taken for.
const HEALTH_LIFE: Duration = ms(250);

pub struct Process {
    pub node: Node,
    pub serving: Serving,
    sim: Sim,
    founding_shards: Vec<LogId>,
    health: Arc<Mutex<Health>>,
    _tasks: Vec<Task>,
}

#[derive(Default)]
struct Health {
    is_being_checked: bool,
    /// When the last check ended, and how.
    last: Option<(Duration, Result<(), String>)>,
}

impl Process {
    /// What `/healthz` said a moment ago. It is asked only when wanted, since it makes work.
    pub fn awaited(&self) -> Option<String> {
        let mut health = self.health.lock();
        let age = health.last.as_ref().map_or(Duration::MAX, |(at, _)| self.sim.elapsed() - *at);
        if age > HEALTH_LIFE / 2 && !std::mem::replace(&mut health.is_being_checked, true) {
            self.check_health();
        }
        match &health.last {
            Some((_, Err(why))) => Some(why.clone()),
            _ => (age > HEALTH_LIFE).then(|| "its answer".into()),
        }
    }

    fn check_health(&self) {
        let (node, sim, health) = (self.node.clone(), self.sim.clone(), self.health.clone());
        let shards = self.founding_shards.clone();
        let checking = async move {
            let trim_points = durability::trim_points(&node, &shards);
            let verdict = node.health().await;
            if verdict.is_ok() {
                durability::check_healthy(&sim, &node, &trim_points);
            }
            *health.lock() =
                Health { is_being_checked: false, last: Some((sim.elapsed(), verdict)) };
        };
        self.node.host().spawn(checking).detach();
    }
}

/// In bytes a second.
pub const SLOWEST_SNAPSHOTS: u64 = 20_000;

/// So hasty that a short outage leaves a replica behind the trim point, and so slow a transfer
/// that faults land inside it.
pub fn draw_layer_settings(sim: &Sim) -> LayerSettings {
    LayerSettings {
        snapshot: snapshot::Settings {
            bytes_per_second_max: *sim.pick(&[SLOWEST_SNAPSHOTS, 100_000, 1 << 30]),
            chunk_bytes: *sim.pick(&[1000, 4000]),
            patience: *sim.pick(&[ms(2000), ms(10_000)]),
        },
        trim: trim::Settings {
            flush_every: *sim.pick(&[ms(400), ms(1000), ms(1000), ms(10_000)]),
            absence_max: Some(*sim.pick(&[ms(100), ms(1000)])),
            catch_up_max: *sim.pick(&[ms(3000), ms(300_000)]),
        },
        lease: lease::Settings { term: *sim.pick(&[lease::Settings::default().term, ms(600)]) },
        ..LayerSettings::default()
    }
}

impl StackSystem {
    pub(super) async fn start_node(self: Arc<Self>, id: NodeId, host: Host) -> io::Result<Process> {
        let (node, running) = Node::start(host.clone(), self.settings(id, &host)).await?;
        let mut tasks = vec![running, host.spawn(self.site.clone().operate(node.meta().clone()))];
        tasks.extend(self.workloads.iter().filter_map(|it| it.open_frontend(&node)));
        let sim = self.site.sim.clone();
        let serving = Serving::new(&node, self.has_splits && sim.chance(0.4));
        self.workloads.iter().for_each(|workload| workload.answer(&serving));
        let founding_shards = self.stage.shards.to_vec();
        Ok(Process { node, serving, sim, founding_shards, health: Arc::default(), _tasks: tasks })
    }

    fn settings(self: &Arc<Self>, id: NodeId, host: &Host) -> Settings {
        let (system, meta) = (self.clone(), &self.site.settings);
        let members_file = meta.members_file.clone().filter(|_| meta.seeds == [id]);
        let record = NodeRecord {
            peer_address: address(id),
            frontends: Default::default(),
            location: self.upkeep.map(|it| it.location(id)).unwrap_or_default(),
            labels: Default::default(),
        };
        Settings {
            cluster: "sim".into(),
            secret: b"secret".into(),
            has_tls: false,
            id,
            record: if self.not_upgraded.lock().contains(&id) {
                record
            } else {
                let (mut record, newest) = (record.of_this_build(), *self.announced_format.lock());
                for format in Format::ALL.into_iter().filter(|&format| format > newest) {
                    record.frontends.remove(&format.name());
                }
                record
            },
            listen: address(id),
            seeds: self.site.settings.seeds.iter().map(|&node| (node, address(node))).collect(),
            storage: storage::Settings::tiny(),
            loglets: self.site.loglets(&self.loglets),
            meta: stratum_meta::Settings { members_file, ..self.site.meta_settings() },
            controller: self.upkeep.map(|it| it.controller).unwrap_or_default(),
            stores: Arc::new(MemoryStores::new(
                host,
                self.site.sim.machine(&id.to_string()),
                self.read_hangs.lock().entry(id).or_default().clone(),
            )),
            leader_zone: None,
            spread_reads_above: u64::MAX,
            disk_reserve_bytes: None,
            stack: Arc::new(move |parts| system.stack(parts)),
        }
    }

    fn stack(&self, parts: Parts) -> Stack {
        let shard = parts.shard;
        let digests =
            if self.hazard == Hazard::Loss { Default::default() } else { self.digests.clone() };
        let layers = standard_layers(parts, self.layers).layer(|context| Inspector {
            context,
            shard,
            digests,
            stuck_until: Mutex::default(),
        });
        self.workloads.iter().fold(layers, |stack, workload| workload.serve(stack))
    }
}
