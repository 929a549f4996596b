//! Doing a job for every hash of a dataset.
//!
//! A job names a slice of hashes, and goes to the shard that has the first of them. That shard does
//! as much of the slice as it owns, and says how much that was. The rest becomes another job. So
//! every hash is covered exactly once, even by an old map, and a split costs one more job.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratum_host::FutureSet;
use stratum_stack::{
    Database, Dataset, Failure, FailureKind, Fault, Handle, HashRange, Place, Slice, View,
};
use stratum_types::wire::{self, Wire};

use crate::Served;
use crate::job::Job;
use crate::limits::over_budget;

/// How many shards one call keeps busy, and so how many of their answers can be on their way to it.
pub(crate) const SHARDS_AT_ONCE: usize = 32;
/// A job is copied for its message, and again for the thread or the node that runs it.
const JOB_COPIES: usize = 3;

/// A read with one answer for each part of a dataset, such as a count. For rows, see
/// [`Listing`](crate::Listing).
pub trait ShardQuery: Wire + Clone + Sync {
    type Database: Database;
    /// Tells it from the database's other queries between nodes, so it never changes.
    const NAME: &'static str;
    type Answer: Wire;

    /// Answers for the hashes in `slice` alone. The view may have stale rows of others. It is run
    /// as a [`Query`](crate::Query) is.
    fn read(&self, view: &View, slice: Slice) -> Result<Self::Answer, Fault>;
}

/// A job for as much of a slice as one shard owns.
#[derive(Serialize, Deserialize)]
pub(crate) struct OnSlice<J> {
    pub slice: Slice,
    pub job: J,
}

/// What an [`OnSlice`] gives.
#[derive(Serialize, Deserialize)]
pub(crate) struct Covered<T> {
    /// It was done for the slice's hashes up to this one.
    pub last_hash: u64,
    pub output: T,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Asking<Q: ShardQuery>(pub Q);

impl<J> OnSlice<J> {
    /// What a shard with the hashes `owned` can do. One that has never split claims every hash, so
    /// it is the slice, which comes from the map, that keeps it to its own range.
    pub fn part_within(&self, owned: RangeInclusive<u64>) -> Result<Slice, Failure> {
        if !owned.contains(&self.slice.first_hash) {
            return Err(FailureKind::Moved.because("the shard no longer has these hashes"));
        }
        Ok(Slice { last_hash: self.slice.last_hash.min(*owned.end()), ..self.slice })
    }
}

impl<D: Database> Served<D> {
    /// Like [`answering`](Self::answering), for [`read_each`](Self::read_each).
    #[must_use]
    pub fn answering_each<Q: ShardQuery<Database = D>>(self) -> Self {
        self.accept::<OnSlice<Asking<Q>>>();
        self
    }

    /// Asks every shard of a dataset. The answers come in no order, and cover each hash once. Each
    /// is linearizable by itself, but they are not from one moment.
    pub async fn read_each<Q: ShardQuery<Database = D>>(
        &self,
        dataset: &Dataset,
        query: Q,
    ) -> Result<Vec<Q::Answer>, Failure> {
        self.channel::<OnSlice<Asking<Q>>>()?;
        let _turn = self.take_turn(&self.shared.costly_calls.listings).await?;
        let (mut answers, mut charge) = (Vec::new(), self.account.hold(0));
        let gather = |answer: Q::Answer| {
            charge.try_set(charge.bytes() + wire::size(&answer)).map_err(over_budget)?;
            answers.push(answer);
            Ok(())
        };
        self.fan_out(dataset, &Asking(query), gather).await?;
        Ok(answers)
    }

    /// Has a job done for every hash of a dataset, and hands each output to `gather` as it comes.
    /// It stops at the first failure.
    pub(crate) async fn fan_out<J: Clone + Wire, T: Wire>(
        &self,
        dataset: &Dataset,
        job: &J,
        mut gather: impl FnMut(T) -> Result<(), Failure>,
    ) -> Result<(), Failure>
    where
        OnSlice<J>: Job<D, Output = Covered<T>>,
    {
        let copies = JOB_COPIES * dataset.ranges.len().min(SHARDS_AT_ONCE);
        let _charge = self.account.try_hold(copies * wire::size(job)).map_err(over_budget)?;
        let mut waiting = VecDeque::new();
        for &HashRange { first_hash, last_hash, .. } in &dataset.ranges {
            waiting.push_back(Slice { dataset: dataset.id, first_hash, last_hash });
        }
        let mut running = FutureSet::default();
        loop {
            while running.count() < SHARDS_AT_ONCE
                && let Some(slice) = waiting.pop_front()
            {
                let (served, job) = (self.clone(), job.clone());
                running.push(async move { served.perform_on(slice, job).await });
            }
            let Some(done) = running.next().await else { return Ok(()) };
            let (output, rest) = done?;
            waiting.extend(rest);
            gather(output)?;
        }
    }

    /// Has a job done for the first hashes of a slice, which lies within one of the map's ranges.
    /// Returns the rest of the slice too, if a split has made that another shard's.
    pub(crate) async fn perform_on<J, T>(
        &self,
        slice: Slice,
        job: J,
    ) -> Result<(T, Option<Slice>), Failure>
    where
        OnSlice<J>: Job<D, Output = Covered<T>>,
    {
        let Slice { dataset, first_hash, .. } = slice;
        let (place, job) = (Place { dataset, hash: first_hash }, OnSlice { slice, job });
        let Covered { last_hash, output } = self.perform(Some(place), &job).await?;
        if last_hash >= slice.last_hash {
            return Ok((output, None));
        }
        self.host().mark("serving.slice_was_split");
        Ok((output, Some(Slice { first_hash: last_hash + 1, ..slice })))
    }
}

impl<Q: ShardQuery> Job<Q::Database> for OnSlice<Asking<Q>> {
    const NAME: &'static str = Q::NAME;
    type Output = Covered<Q::Answer>;

    fn is_large(&self) -> bool {
        true
    }

    async fn run(
        &self,
        served: &Served<Q::Database>,
        replica: &Handle<Q::Database>,
    ) -> Result<Self::Output, Failure> {
        let Slice { dataset, first_hash, last_hash } = self.slice;
        let view = served.read_past_holds(replica, dataset, first_hash..=last_hash).await?;
        let query = self.job.0.clone();
        let slice = self.part_within(view.ownership().hashes(self.slice.dataset))?;
        let output = served.run_read(replica, view, move |view| query.read(view, slice)).await?;
        Ok(Covered { last_hash: slice.last_hash, output })
    }
}
