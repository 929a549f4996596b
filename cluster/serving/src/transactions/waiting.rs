//! What a write, a Prepare, a Decide or a read does when it meets an intent.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_layers::transactions::{Age, Transactions};
use stratum_stack::{
    Answer, Database, DatasetId, Failure, FailureKind, Handle, Place, Position, View,
};

use super::layer_of;
use super::queues::Rank;
use crate::Served;
use crate::job::Job;
use crate::propose::Write;

/// A write that has met an intent, on its way to the leader's queue.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct HeldWrite<D: Database>(Write<D>);

impl<D: Database> Job<D> for HeldWrite<D> {
    const NAME: &'static str = "serving.held_write";
    const IS_WRITE: bool = true;
    type Output = Answer<D>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Answer<D>, Failure> {
        served.write_in_turn(replica, &self.0).await
    }
}

impl<D: Database> Served<D> {
    /// A wait ends by then, so that its caller can still be told that nothing has changed.
    pub(super) fn wait_deadline(&self) -> Instant {
        self.host().now() + self.patience * 3 / 4
    }

    /// For a write that has met an intent.
    pub(crate) async fn write_at_leader(
        self,
        write: Write<D>,
        deadline: Instant,
    ) -> Result<Answer<D>, Failure> {
        let (place, now) = (place_of(&write), self.host().now());
        self.within(deadline.max(now) - now).perform_aside(place, HeldWrite(write)).await
    }

    /// The same, in this node's queue.
    pub(crate) async fn write_in_turn(
        &self,
        replica: &Handle<D>,
        write: &Write<D>,
    ) -> Result<Answer<D>, Failure> {
        self.host().mark("transaction.write_waited");
        let (turn, deadline) = ((place_of(write), Rank::Write, None), self.wait_deadline());
        self.in_turn(&*layer_of(replica)?, turn, deadline, || write.send(self, replica)).await
    }

    /// Calls `send` when the place is free and its turn has come, until it meets no intent. An attempt that
    /// is `holding` other places waits only for a younger one, and otherwise fails as `Aborted`.
    pub(super) async fn in_turn<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        layer: &Transactions,
        (place, rank, holding): (Place, Rank, Option<Age>),
        deadline: Instant,
        send: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let mut ticket = self.shared.transactions.queues.join(place, rank, deadline);
        let look = |view: &View| match (view.held_since(place), holding) {
            (None, _) => Some(Ok(())),
            (_, Some(age)) if layer.holder_of(place).is_some_and(|holder| holder < age) => {
                Some(Err(FailureKind::Aborted.because("an older transaction holds a partition")))
            }
            _ => None,
        };
        loop {
            let waiting = async {
                loop {
                    layer.until(place, look).await??;
                    if ticket.take_turn(self.host()).await {
                        return Ok(());
                    }
                }
            };
            self.until(deadline, waiting).await.unwrap_or_else(|| Err(still_held()))?;
            match send().await {
                Err(Failure { kind: FailureKind::Held, .. }) => ticket.give_turn_back(),
                outcome => return outcome,
            }
        }
    }

    /// For a read that passed its barrier there. It minds no later intent.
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

fn place_of<D: Database>(write: &Write<D>) -> Place {
    D::SHARDING.place_of(&write.command).expect("only a place can be held")
}

fn still_held() -> Failure {
    FailureKind::Unavailable.because(
        "a transaction still holds the partition, since it is very busy or another shard is down; try again",
    )
}
