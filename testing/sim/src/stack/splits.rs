//! Shards that split under load: an operator who splits them, and the checks of what is left.

use std::sync::Arc;

use async_trait::async_trait;
use stratum_cluster::Node;
use stratum_host::Task;
use stratum_layers::split::Split;
use stratum_namespace::Namespace;
use stratum_serving::Directory;
use stratum_stack::{Database, Dataset, Handle, Place, Read, Replica};
use stratum_table::{Partition, Table};
use stratum_table_api::partition_hash;
use stratum_types::{LogId, NodeId};

use super::direct::DirectClients;
use super::table::{self, NAME, TABLE};
use super::workload::{Stage, Workload};
use crate::cluster::RECOVERY_TIME_MAX;
use crate::ms;

/// Each has clients and a history of its own.
const PARTITIONS: usize = 3;
const SPLITS_MAX: usize = 4;

pub struct Splits {
    stage: Stage,
    /// How many partitions get rows that nobody touches. Many make a sweep take several entries.
    ballast: usize,
}

impl Splits {
    /// With no clients of its own.
    pub fn alone(stage: &Stage) -> Arc<dyn Workload> {
        Arc::new(Self { stage: stage.clone(), ballast: 4 })
    }

    pub fn workloads(stage: &Stage) -> Vec<Arc<dyn Workload>> {
        let ballast = *stage.sim.pick(&[4, 4, 4, 4, 4, 4, 4, 80]);
        let mut workloads = vec![Arc::new(Self { stage: stage.clone(), ballast }) as _];
        for _ in 0..PARTITIONS {
            let partition = format!("p{}", stage.sim.below(1 << 32));
            workloads.push(DirectClients::of(partition, stage));
        }
        workloads
    }

    fn any_node(&self) -> Result<Node, String> {
        self.stage.node(self.stage.any_node()).ok_or("a node is down".into())
    }

    fn replicas(&self, shard: LogId) -> impl Iterator<Item = Replica> {
        self.stage.ids.iter().filter_map(move |&node| self.stage.replica(node, shard))
    }

    fn ballast(&self) -> impl Iterator<Item = (String, Place)> {
        (0..self.ballast).map(|index| format!("b{index}")).map(|name| {
            let hash = partition_hash(name.as_bytes());
            (name, Place { dataset: TABLE, hash })
        })
    }

    /// The map and the replica agree on what is the shard's, and it has that and nothing else.
    fn check_contents(&self, dataset: &Dataset, replica: &Replica) -> Result<(), String> {
        let (shard, table): (_, Handle<Table>) = (replica.shard(), replica.database().unwrap());
        let (view, place) = (table.read_stale(), format!("{shard} on {}", replica.node()));
        let view = view.map_err(|why| format!("{place}: {why}"))?;
        let Some(range) = dataset.ranges.iter().find(|range| range.shard == shard) else {
            return Ok(());
        };
        let owned = view.ownership().hashes(TABLE);
        if !view.ownership().is_undivided() {
            // A parent claims more than the map gives it: all that it never gave away.
            let agrees = owned.contains(&range.first_hash) && owned.contains(&range.last_hash);
            if !agrees || view.ownership().has_dependant {
                return Err(format!("{place} has {:?}, and the map {range:?}", view.ownership()));
            }
        }
        if replica.layer::<Split>().unwrap().is_sweeping() {
            return Err(format!("{place} is sweeping"));
        }
        for (name, at) in self.ballast() {
            let page = Partition::new(TABLE, name.as_bytes()).scan(&view, &[], &[], 0).unwrap();
            let due = if dataset.shard_of(at.hash) == shard { table::BALLAST_ROWS } else { 0 };
            if page.rows.len() != due {
                return Err(format!("{place} has {} rows of {name}, not {due}", page.rows.len()));
            }
        }
        let Some(namespace) = replica.database::<Namespace>() else { return Ok(()) };
        let namespace = namespace.read_stale();
        let is_empty = namespace.is_ok_and(|view| view.with_prefix(&[]).next().is_none());
        let is_child = !self.stage.shards.contains(&shard);
        if is_child && !is_empty { Err(format!("{place} has kept the namespace")) } else { Ok(()) }
    }

    async fn check_all(&self) -> Result<(), String> {
        let node = self.any_node()?;
        Directory::<Table>::refresh(&node).await.map_err(|why| why.message)?;
        let dataset = Directory::<Table>::find(&node, NAME).expect("it was created");
        for shard in self.stage.known_shards() {
            if node.is_splitting(shard) {
                return Err(format!("{shard} is splitting"));
            }
            self.replicas(shard).try_for_each(|replica| self.check_contents(&dataset, &replica))?;
        }
        Ok(())
    }
}

impl Stage {
    /// The operator. Now and then it makes a dataset of `D`'s at the same moment.
    pub async fn keep_splitting<D: Database>(self) {
        let (sim, mut under_way) = (&self.sim, Vec::new());
        let gap_max = *sim.pick(&[ms(1000), ms(6000), ms(12_000)]);
        loop {
            sim.sleep(sim.between(ms(0)..gap_max)).await;
            let shards = self.known_shards();
            if !self.may_split() || shards.len() >= self.shards.len() + SPLITS_MAX {
                return under_way.into_iter().for_each(Task::detach);
            }
            let Some(node) = self.node(self.any_node()) else { continue };
            let (shard, host) = (*sim.pick(&shards), node.host().clone());
            let new_table = sim.chance(0.2).then(|| format!("t{}", sim.below(100)));
            let width = self.shards.len() as u32 + 1;
            tracing::info!(?new_table, "operator: {shard} is to be split");
            let order = self.note_split_order();
            under_way.push(host.spawn(async move {
                let _order = order;
                let creating = async {
                    if let Some(name) = new_table {
                        let _may_fail = Directory::<D>::create(&node, &name, width, None).await;
                    }
                };
                if futures::join!(node.split_shard(shard), creating).0.is_ok() {
                    node.host().mark("operator.split");
                }
            }));
        }
    }
}

#[async_trait]
impl Workload for Splits {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    async fn prepare(&self) {
        let served = self.stage.served::<Table>(self.stage.any_node()).expect("it is up");
        for (name, _) in self.ballast() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        vec![self.stage.sim.host().spawn(self.stage.clone().keep_splitting::<Table>())]
    }

    async fn check_settled(&self) -> Result<(), String> {
        self.check_all().await
    }

    async fn finish(&self, _: NodeId) -> Result<(), String> {
        self.check_all().await
    }
}
