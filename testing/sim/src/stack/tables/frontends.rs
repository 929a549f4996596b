//! The part of the table's frontend that needs no sockets, on every node. Work for a node runs on a
//! task of that node, and so is paused or killed with it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_host::{Host, Task};
use stratum_serving::Directory;
use stratum_stack::{Dataset, Handle};
use stratum_table::frontend::Across;
use stratum_table::{Command, Mutation, Table, Written};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Code, Failure};
use stratum_types::{LogId, NodeId};

use crate::ms;
use crate::stack::workload::Stage;

pub const PATIENCE: Duration = ms(4000);

pub struct Frontends {
    stage: Stage,
    open: Mutex<BTreeMap<NodeId, Weak<Across>>>,
}

fn refused(why: impl ToString) -> Failure {
    Code::Refused.because(why.to_string())
}

impl Frontends {
    pub fn new(stage: &Stage) -> Arc<Self> {
        Arc::new(Self { stage: stage.clone(), open: Mutex::default() })
    }

    pub fn open(self: &Arc<Self>, node: &Node) -> Task {
        let frontends = self.clone();
        let relay =
            Box::new(move |shard, work| Box::pin(frontends.clone().relay(shard, work)) as _);
        let frontend = Across::new(node.host().clone(), Arc::new(node.clone()), relay);
        self.open.lock().insert(node.id(), Arc::downgrade(&frontend));
        node.host().spawn(frontend.keep_settling())
    }

    async fn relay(self: Arc<Self>, shard: LogId, work: Bytes) -> Result<Bytes, Failure> {
        let (node, frontend) = self.at(self.with_replica(shard)?)?;
        node.host().mark("table.job_relayed");
        self.run(node.host(), async move { frontend.serve(&work).await }).await
    }

    fn with_replica(&self, shard: LogId) -> Result<NodeId, Failure> {
        let mut nodes = self.stage.ids.to_vec();
        nodes.retain(|&node| self.stage.replica(node, shard).is_some());
        if nodes.is_empty() { Err(refused("no replica")) } else { Ok(*self.stage.sim.pick(&nodes)) }
    }

    fn at(&self, node: NodeId) -> Result<(Node, Arc<Across>), Failure> {
        let frontend = self.open.lock().get(&node).and_then(Weak::upgrade);
        self.stage.node(node).zip(frontend).ok_or_else(|| refused("the node is down"))
    }

    pub fn any(&self) -> Result<(Node, Arc<Across>), Failure> {
        self.at(self.stage.any_node())
    }

    /// The work goes on if the caller gives up.
    fn run<T: Send + 'static, Work>(
        &self,
        host: &Host,
        work: Work,
    ) -> impl Future<Output = Result<T, Failure>> + use<T, Work>
    where
        Work: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let answer = self.stage.start_on(host, PATIENCE, work);
        async move {
            answer.await.unwrap_or_else(|| Err(Code::OutcomeUnknown.because("it gave no answer")))
        }
    }

    pub async fn call<T: Send + 'static, Work>(
        &self,
        work: impl FnOnce(Arc<Across>) -> Work,
    ) -> Result<T, Failure>
    where
        Work: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let running = self.any().map(|(node, frontend)| self.run(node.host(), work(frontend)))?;
        running.await
    }

    pub async fn create(&self, name: &'static str) -> Result<Arc<Dataset>, Failure> {
        let creating = self.any().map(|(node, _)| {
            self.run(&node.host().clone(), async move {
                Directory::<Table>::create(&node, name, 0).await.map_err(refused)?;
                Directory::<Table>::find(&node, name).ok_or_else(|| refused("it was dropped"))
            })
        })?;
        creating.await
    }

    /// As some node knows it.
    pub fn find(&self, name: &str) -> Result<Arc<Dataset>, Failure> {
        self.find_at(self.stage.any_node(), name)
    }

    pub fn find_at(&self, node: NodeId, name: &str) -> Result<Arc<Dataset>, Failure> {
        Directory::<Table>::find(&self.at(node)?.0, name).ok_or_else(|| refused("not on its map"))
    }

    /// One attempt, by the routes in `table`, however old they are.
    pub async fn write(
        &self,
        table: &Dataset,
        partition: Bytes,
        mutations: Vec<Mutation>,
    ) -> Result<Written, Failure> {
        let shard = table.shard_of(partition_hash(&partition));
        self.write_at(self.with_replica(shard)?, table, partition, mutations).await
    }

    pub async fn write_at(
        &self,
        node: NodeId,
        table: &Dataset,
        partition: Bytes,
        mutations: Vec<Mutation>,
    ) -> Result<Written, Failure> {
        let shard = table.shard_of(partition_hash(&partition));
        let command = Command::Write { table: table.id, partition, mutations };
        let writing = {
            let replica = self.stage.replica(node, shard);
            let replica: Handle<Table> =
                replica.and_then(|it| it.database()).ok_or_else(|| refused("it has no replica"))?;
            self.run(&replica.host().clone(), async move {
                let answer = replica.propose(&command).into_future().await.map_err(refused)?;
                Ok(answer.expect("nothing in these writes can be rejected"))
            })
        };
        writing.await
    }
}
