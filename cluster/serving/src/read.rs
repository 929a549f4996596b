//! Reads. One begins on its caller's thread, and leaves it if it proves cold or long.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_stack::{Database, Dataset, Failure, Fault, Handle, Place, View};
use stratum_types::wire::Wire;

use crate::executor::{Closure, Source};
use crate::job::Job;
use crate::limits::overloaded;
use crate::{Kind, Served};

/// A read, as a value. A closure could not go to a node that has a replica.
pub trait Query: Wire + Clone + Sync {
    type Database: Database;
    /// Tells it from the database's other queries between nodes, so it never changes.
    const NAME: &'static str;
    type Answer: Wire;

    /// The one partition that it reads. A query that names none is for the home shard.
    fn place(&self) -> Option<Place> {
        None
    }

    /// For a query that reads on from its place, as far as the shard owns: the last hash that it wants. It waits
    /// for the transactions that hold any of those.
    fn last_hash(&self) -> Option<u64> {
        None
    }

    /// Whether it is likely to read many rows, so that small reads should overtake it.
    fn is_large(&self) -> bool {
        false
    }

    /// The key of a row that it will get, so that the rows of many queries can be loaded together.
    fn likely_key(&self) -> Option<impl AsRef<[u8]>> {
        None::<&[u8]>
    }

    /// It may be begun more than once, on any thread, so it must change nothing. It need not count
    /// its work: one that does too much is stopped, and fails as `OverBudget`.
    fn read(&self, view: &View) -> Result<Self::Answer, Fault>;
}

/// What a query that wants these hashes may name as its [last](Query::last_hash). The rest take another query,
/// since a shard that has never split would answer for them too.
pub fn last_hash_of_one_read(dataset: &Dataset, hashes: RangeInclusive<u64>) -> u64 {
    dataset.range_of(*hashes.start()).last_hash.min(*hashes.end())
}

/// A query as a job.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Reading<Q: Query>(pub Q);

impl<D: Database> Served<D> {
    /// Has this node answer queries of type `Q`, for itself and for other nodes. Every node must
    /// name each type as it starts.
    #[must_use]
    pub fn answering<Q: Query<Database = D>>(self) -> Self {
        self.accept::<Reading<Q>>();
        self
    }

    /// Answers a query from a state that shows every write that anyone was told of, or saw, before
    /// this call. Dropping the future stops the read.
    pub async fn read<Q: Query<Database = D>>(&self, query: Q) -> Result<Q::Answer, Failure> {
        // Even where the replica is here, or the mistake would show only in a large cluster.
        self.channel::<Reading<Q>>()?;
        let ticket = self.meter_read(query.place())?;
        self.admit(Kind::of_read(query.is_large()))?;
        self.shared.counters.calls.inc();
        ticket.end_with(self.perform(query.place(), &Reading(query)).await)
    }

    /// A linearizable view of one of this node's replicas, for a frontend that is tied to it. One
    /// view serves all of the reads that had arrived by the time of this call.
    pub async fn view_of(&self, replica: &Handle<D>) -> Result<View, Failure> {
        self.patiently(replica.read()).await
    }

    /// Runs `read` on a view of one of this node's replicas, as [`Query::read`] is run.
    pub async fn read_view<T: Send + 'static>(
        &self,
        replica: &Handle<D>,
        view: View,
        read: impl Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        self.patiently(self.run_read(replica, view, read)).await
    }

    /// The same, with no deadline of its own.
    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        replica: &Handle<D>,
        view: View,
        read: impl Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        let work = Closure { read: Arc::new(read), bytes_of: None, must_wait: false };
        self.execute(replica, Source::Exactly(replica.hold(view)), work)
            .await
            .ok_or_else(overloaded)?
    }
}

impl<Q: Query> Job<Q::Database> for Reading<Q> {
    const NAME: &'static str = Q::NAME;
    type Output = Q::Answer;

    fn is_large(&self) -> bool {
        self.0.is_large()
    }

    async fn run(
        &self,
        served: &Served<Q::Database>,
        replica: &Handle<Q::Database>,
    ) -> Result<Q::Answer, Failure> {
        let source = Source::From(replica.read().await?.position());
        replica.count_reads(1);
        served.execute(replica, source, self.0.clone()).await.ok_or_else(overloaded)?
    }
}
