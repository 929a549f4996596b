//! Calls on the part of the table's frontend that needs no sockets, at any node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stratum_host::Host;
use stratum_serving::Served;
use stratum_stack::{Answer, Dataset, Handle};
use stratum_table::frontend::Tables;
use stratum_table::{Command, Mutation, Table, Written};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Code, Failure};
use stratum_types::NodeId;

use crate::ms;
use crate::stack::workload::Stage;

pub const PATIENCE: Duration = ms(4000);

pub struct Frontends(pub Stage);

fn refused(why: impl ToString) -> Failure {
    Code::Refused.because(why.to_string())
}

fn written(answer: Answer<Table>) -> Written {
    answer.expect("nothing in these writes can be rejected")
}

impl Frontends {
    /// With the host of its node.
    pub fn any(&self) -> Result<(Host, Tables), Failure> {
        let served = self.0.served::<Table>(self.0.any_node()).map_err(refused)?;
        Ok((served.host().clone(), Tables::new(served)))
    }

    /// The work goes on if the caller gives up.
    pub async fn call<T: Send + 'static, Work>(
        &self,
        work: impl FnOnce(Tables) -> Work,
    ) -> Result<T, Failure>
    where
        Work: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let answer = self.any().map(|(host, it)| self.0.start_on(&host, PATIENCE, work(it)))?;
        answer.await.unwrap_or_else(|| Err(Code::OutcomeUnknown.because("it gave no answer")))
    }

    pub async fn create(&self, name: &'static str) -> Result<Arc<Dataset>, Failure> {
        let creating = async move |served: Served<Table>| {
            served.create(name, 0).await.map(|_| served.known(name))
        };
        let created = self.0.call((self.0.any_node(), self.0.shards[0]), PATIENCE, creating).await;
        created.map_err(refused)?.ok_or_else(|| refused("it was dropped"))
    }

    /// With the most splits that any node has heard of.
    pub fn find(&self, name: &str) -> Result<Arc<Dataset>, Failure> {
        self.0.newest::<Table>(name).ok_or_else(|| refused("it is on no map"))
    }

    /// One attempt, through the serving path.
    pub async fn write(
        &self,
        node: NodeId,
        table: &Dataset,
        partition: Bytes,
        mutations: Vec<Mutation>,
    ) -> Result<Written, Failure> {
        let shard = table.shard_of(partition_hash(&partition));
        let command = Command::Write { table: table.id, partition, mutations };
        let writing = async move |served: Served<Table>| served.propose(command).await;
        self.0.call((node, shard), PATIENCE, writing).await.map(written).map_err(refused)
    }

    /// The same, straight to the node's replica of the shard that `table` names, however old that is.
    pub async fn write_to_replica(
        &self,
        node: NodeId,
        table: &Dataset,
        partition: Bytes,
        mutations: Vec<Mutation>,
    ) -> Result<Written, Failure> {
        let shard = table.shard_of(partition_hash(&partition));
        let command = Command::Write { table: table.id, partition, mutations };
        let writing = |replica: Handle<Table>| replica.propose(&command).into_future();
        self.0.call_replica((node, shard), writing).await.map(written).map_err(refused)
    }
}
