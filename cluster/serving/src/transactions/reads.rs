//! What a read does when it meets an intent that is older than its barrier. It minds no later one.
//!
//! It waits for that to end. A read of one place also asks the decider's shard. With no record there, either the
//! transaction had not taken effect when the read came, or it has been finished and forgotten. A second barrier
//! shows the Finish in that case, so the read may then go on.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratum_layers::transactions::Attempt;
use stratum_stack::{Database, DatasetId, Failure, FailureKind, Handle, Place, Position, View};

use super::layer_of;
use super::waiting::still_held;
use crate::Served;
use crate::job::Job;

#[derive(Serialize, Deserialize)]
pub(super) struct HasRecord(Attempt);

impl<D: Database> Job<D> for HasRecord {
    const NAME: &'static str = "serving.has_record";
    type Output = bool;

    async fn run(&self, _: &Served<D>, replica: &Handle<D>) -> Result<bool, Failure> {
        let (record, decider) = (self.0.record_key(), self.0.decider);
        if replica.read_stale()?.has_record(record) {
            return Ok(true);
        }
        let view = replica.read().await?;
        match view.ownership().owns(decider) {
            true => Ok(view.has_record(record)),
            false => Err(FailureKind::Moved.because("the shard no longer has this partition")),
        }
    }
}

impl<D: Database> Served<D> {
    /// For a read of that place alone. If it may pass the intent, this gives the position from which it may.
    pub(crate) async fn until_readable(
        &self,
        replica: &Handle<D>,
        place: Place,
        barrier: Position,
    ) -> Result<Option<Position>, Failure> {
        tokio::select! {
            biased;
            released = self.until_released(replica, place, barrier) => released.map(|()| None),
            Some(position) = self.pass_undecided(replica, place, barrier) => Ok(Some(position)),
        }
    }

    /// There is no position if the intent's attempt has taken effect, or if that is not known.
    async fn pass_undecided(
        &self,
        replica: &Handle<D>,
        place: Place,
        barrier: Position,
    ) -> Option<Position> {
        let view = replica.read_again(barrier).ok().filter(|it| it.is_held_before(place, barrier));
        let attempt = layer_of(replica).ok()?.holder_of(place, &view?)?;
        if self.perform(Some(attempt.decider), &HasRecord(attempt)).await.ok()? {
            return None;
        }
        let position = replica.read().await.ok()?.position();
        self.host().mark("transaction.read_passed");
        Some(position)
    }

    pub(crate) async fn until_released(
        &self,
        replica: &Handle<D>,
        place: Place,
        barrier: Position,
    ) -> Result<(), Failure> {
        self.host().mark("transaction.read_waited");
        let layer = layer_of(replica)?;
        let released =
            layer.until(place, |view| (!view.is_held_before(place, barrier)).then_some(()));
        self.until(self.wait_deadline(), released).await.unwrap_or_else(|| Err(still_held()))
    }

    /// Like [`Handle::read`], with every transaction in these hashes that was answered before this call.
    pub(crate) async fn read_past_holds(
        &self,
        replica: &Handle<D>,
        dataset: DatasetId,
        hashes: RangeInclusive<u64>,
    ) -> Result<View, Failure> {
        let view = replica.read().await?;
        let (held, barrier) = (view.held_within(dataset, hashes), view.position());
        if held.is_empty() {
            return Ok(view);
        }
        drop(view);
        for place in held {
            Box::pin(self.until_released(replica, place, barrier)).await?;
        }
        replica.read_again(barrier)
    }
}
