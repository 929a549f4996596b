//! Operators who make and drop instances at once, through any node, and vie for names and ports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_cluster::{Instance, NewInstance, Node, Reason};
use stratum_host::Task;
use stratum_namespace::Namespace;
use stratum_stack::Database;
use stratum_types::{LogId, NodeId};

use super::workload::{Stage, Workload};
use crate::ms;

const OPERATORS: usize = 3;
const NAMES: [&str; 2] = ["red", "blue"];
const PORTS: [u16; 2] = [3001, 3002];
/// For each operator. The stage looks for only so many shards.
const COMMANDS_MAX: usize = 10;

pub struct Instances {
    stage: Stage,
    /// Those that were confirmed as made, and that nobody has tried to drop.
    kept: Mutex<BTreeMap<LogId, NewInstance>>,
    /// Those that were confirmed as dropped.
    dropped: Mutex<BTreeSet<LogId>>,
}

impl Instances {
    pub fn new(stage: &Stage) -> Arc<Self> {
        Arc::new(Self { stage: stage.clone(), kept: Mutex::default(), dropped: Mutex::default() })
    }

    /// All operators act at the same moments, so that they race.
    async fn operate(self: Arc<Self>) {
        let sim = &self.stage.sim;
        let mut commands = Vec::new();
        for _ in 0..COMMANDS_MAX {
            if let Some(node) = self.stage.node(self.stage.any_node()) {
                let host = node.host().clone();
                commands.push(match sim.chance(0.7) {
                    true => host.spawn(self.clone().create(node)),
                    false => host.spawn(self.clone().drop_any(node)),
                });
            }
            sim.sleep(ms(1400)).await;
        }
    }

    async fn create(self: Arc<Self>, node: Node) {
        let sim = &self.stage.sim;
        let (name, port) = (sim.pick(&NAMES).to_string(), *sim.pick(&PORTS));
        let new = NewInstance { database: Namespace::NAME.into(), name, port };
        let Ok(made) = node.create_instance(new.clone()).await else { return };
        node.host().mark("instances.made");
        let mut kept = self.kept.lock();
        let rival = kept.iter().find(|(_, it)| it.name == new.name || it.port == port);
        assert!(rival.is_none(), "InstancesAreDistinct: {new:?} was made beside {rival:?}");
        kept.insert(made.instance.shard, new);
    }

    async fn drop_any(self: Arc<Self>, node: Node) {
        let Some((shard, instance)) = self.kept.lock().pop_first() else { return };
        if node.drop_instance(&instance.name, Some(shard)).await.is_ok() {
            self.dropped.lock().insert(shard);
        }
    }

    fn check_node(&self, id: NodeId) -> Result<(), String> {
        let node = self.stage.node(id).ok_or(format!("{id} is down"))?;
        let open =
            node.instances(|it| it.name != Instance::DEFAULT).into_iter().filter(|it| it.is_open);
        let open = BTreeSet::from_iter(open.map(|it| it.shard));
        let mut history =
            node.history().into_iter().filter(|it| it.why == Reason::Balance.to_string());
        let moved = history.find(|event| event.shard.is_some_and(|it| open.contains(&it)));
        assert!(moved.is_none(), "InstancesStayPut: its clients were disconnected for {moved:?}");
        let is_left = |shard: &&LogId| open.contains(shard) || node.log(**shard).is_some();
        if let Some(shard) = self.kept.lock().keys().find(|it| !open.contains(it)) {
            Err(format!("InstancesLast: {id} lacks the instance on {shard}"))
        } else if let Some(shard) = self.dropped.lock().iter().find(is_left) {
            Err(format!("DropsLast: {id} still has the instance on {shard}"))
        } else {
            Ok(())
        }
    }
}

#[async_trait]
impl Workload for Instances {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        (0..OPERATORS).map(|_| self.stage.sim.host().spawn(self.clone().operate())).collect()
    }

    async fn check_settled(&self) -> Result<(), String> {
        self.stage.ids.iter().try_for_each(|&node| self.check_node(node))
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        self.check_node(node)
    }
}
