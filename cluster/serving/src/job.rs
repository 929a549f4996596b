//! Work for one replica of one shard, and how it gets there.
//!
//! The map is only a hint. A replica refuses a place that it does not own as `Moved`, and the job
//! then goes on to the child shard, which begins on the same nodes. If that is not to be had, the
//! node where the call entered refreshes its map and routes again.

use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{Database, Failure, FailureKind, Handle, Place, Status};
use stratum_types::LogId;
use stratum_types::wire::Wire;

use crate::Served;
use crate::limits::{late, unconfirmed};

/// A child shard begins within moments of its parent's refusing, unless it needs a snapshot.
const CHILD_WAIT_MAX: Duration = Duration::from_millis(200);

/// A request that any replica of a shard can do. Every node must [`accept`](Served::accept) it.
pub(crate) trait Job<D: Database>: Wire + Sync {
    /// Tells it from the database's other jobs between nodes, so it never changes.
    const NAME: &'static str;
    /// A write that may have reached a replica is not tried again, and its outcome is unknown. Any
    /// other job may be done several times.
    const IS_WRITE: bool = false;
    /// It ends work that was let in earlier, so an overloaded node takes it too.
    const IS_NEVER_SHED: bool = false;
    /// Its sender could not tell what became of it, if its answer were lost. So a node that is stopping
    /// takes no more of these, and waits for those that it has.
    const OWES_ANSWER: bool = Self::IS_WRITE;

    type Output: Wire;

    /// Whether its output may be large, so that small ones should not wait behind it.
    fn is_large(&self) -> bool {
        false
    }

    /// Runs on a node with a fit replica. `served` is for the job's client. It needs no deadline,
    /// since it is dropped at its caller's. It fails as `Moved` if the replica does not own its
    /// place, and as `Unavailable` if another replica should be tried.
    fn run(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
    ) -> impl Future<Output = Result<Self::Output, Failure>> + Send;
}

/// Where a job is sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Target {
    pub shard: LogId,
    /// What to follow through splits, if anything.
    pub place: Option<Place>,
}

impl<D: Database> Served<D> {
    /// Does a job at the shard that owns `place`, or at the home shard. It never fails as `Moved`.
    pub(crate) async fn perform<J: Job<D>>(
        &self,
        place: Option<Place>,
        job: &J,
    ) -> Result<J::Output, Failure> {
        let deadline = self.host().now() + self.patience();
        let first = match self.known_shard_of(place) {
            Some(shard) => Some(self.perform_at(Target { shard, place }, job, deadline).await),
            None => None,
        };
        self.or_reroute(first, place, job, deadline).await
    }

    /// Gives the outcome of a first try. If there was none, or the map proved stale, it refreshes
    /// the map and tries again.
    pub(crate) async fn or_reroute<J: Job<D>>(
        &self,
        mut outcome: Option<Result<J::Output, Failure>>,
        place: Option<Place>,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        loop {
            match outcome {
                None | Some(Err(Failure { kind: FailureKind::Moved, .. })) => {}
                Some(outcome) => return outcome,
            }
            self.host().mark("serving.stale_map");
            // Boxed, so that the many calls that need none of this are small futures.
            let again = Box::pin(async {
                let shard = self.until(deadline, self.latest_shard_of(place)).await;
                self.perform_at(Target { shard: shard.ok_or_else(late)??, place }, job, deadline)
                    .await
            });
            outcome = Some(again.await);
        }
    }

    /// Does a job at one shard, or at the child to which that has given the target's place. It
    /// fails as `Moved` if neither will have it.
    pub(crate) async fn perform_at<J: Job<D>>(
        &self,
        target: Target,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        let Some(replica) = self.fit_replica(target.shard) else {
            return self.forward(&self.detour(target.shard), target, job, deadline).await;
        };
        self.perform_until(&replica, target.place, job, deadline).await
    }

    /// Like [`perform_at`](Self::perform_at), for a job that this node's replica of the target has
    /// refused already. It gives `None` if the child shard is not here.
    pub(crate) async fn perform_at_child<J: Job<D>>(
        &self,
        Target { shard, place }: Target,
        job: &J,
        deadline: Instant,
    ) -> Option<Result<J::Output, Failure>> {
        let child = self.child_of(&self.shared.directory.replica(shard)?, place?).await?;
        Some(self.perform_until(&child, place, job, deadline).await)
    }

    pub(crate) async fn perform_until<J: Job<D>>(
        &self,
        replica: &Handle<D>,
        place: Option<Place>,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        let outcome = self.until(deadline, self.perform_here(replica, place, job)).await;
        outcome.unwrap_or_else(|| Err(if J::IS_WRITE { unconfirmed() } else { late() }))
    }

    /// It uses only this node's replicas, and has no deadline.
    pub(crate) async fn perform_here<J: Job<D>>(
        &self,
        replica: &Handle<D>,
        place: Option<Place>,
        job: &J,
    ) -> Result<J::Output, Failure> {
        let mut child = None;
        loop {
            let replica = child.as_ref().unwrap_or(replica);
            match (job.run(self, replica).await, place) {
                (Err(moved @ Failure { kind: FailureKind::Moved, .. }), Some(place)) => {
                    child = Some(Box::pin(self.child_of(replica, place)).await.ok_or(moved)?);
                }
                (outcome, _) => return outcome,
            }
        }
    }

    /// This node's replica of a shard, unless calls should go to another.
    pub(crate) fn fit_replica(&self, shard: LogId) -> Option<Handle<D>> {
        self.shared.directory.replica(shard).filter(|handle| handle.replica().takes_calls())
    }

    /// This node's replica of the shard to which `parent` has given `place`, once that has begun.
    async fn child_of(&self, parent: &Handle<D>, place: Place) -> Option<Handle<D>> {
        let shard = parent.read_stale().ok()?.ownership().child(place)?;
        let child = self.shared.directory.replica(shard)?;
        self.host().mark("serving.followed_split");
        let is_begun = |now: &Status| now.view().is_ok_and(|it| !it.ownership().is_undivided());
        let begun = async { child.replica().status().wait_for(is_begun).await.is_ok() };
        (self.host().timeout(CHILD_WAIT_MAX, begun).await == Ok(true)).then_some(child)
    }

    /// Gives up on `work` at the deadline. No timer is set for work that is ready at once.
    pub(crate) fn until<F: Future>(
        &self,
        deadline: Instant,
        work: F,
    ) -> impl Future<Output = Option<F::Output>> {
        self.host().timeout_at(deadline, work).map(Result::ok)
    }
}
