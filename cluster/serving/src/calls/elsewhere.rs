//! The calls of one stream that no replica here can simply do.

use std::sync::Arc;

use stratum_host::{FairQueue, Flow, Instant, Offer, Spared};
use stratum_stack::{Database, Failure, Place};
use stratum_types::LogId;

use super::debts::Payer;
use super::{Owed, Replies};
use crate::executor::{Outlet, Read};
use crate::forward::Detour;
use crate::job::{Job, Target};
use crate::{Kind, Query, Served};

/// Their answers come whether or not the client is reading, and have to be kept.
const READS_IN_FLIGHT_MAX: usize = 512;
/// So many may be in flight even if their client has no memory to spare.
const READS_IN_FLIGHT_MIN: usize = 16;
/// About what one takes. It is charged exactly at the end of the turn that began it.
const READ_BYTES: usize = 2 << 10;
const SPARED: Spared = Spared { flow_cost: READS_IN_FLIGHT_MIN, queue_cost: READS_IN_FLIGHT_MAX };

/// How a call that needs a future of its own begins.
pub(super) enum Path {
    Forward(Arc<Detour>, LogId),
    /// This shard has refused it as `Moved`.
    Follow(LogId),
    /// This node's map does not have its place.
    Refresh,
}

/// Limits how many such reads are in flight. The rest wait here.
pub(super) struct ReadsElsewhere<Q> {
    waiting: FairQueue<Waiting<Q>>,
    in_flight: usize,
    /// They have yet to be told.
    refused: Vec<Owed>,
}

pub(super) struct Waiting<Q> {
    pub read: Read<Q>,
    pub path: Path,
    pub arrived: Instant,
}

impl<Q> Default for ReadsElsewhere<Q> {
    fn default() -> Self {
        Self { waiting: FairQueue::new(SPARED), in_flight: 0, refused: Vec::new() }
    }
}

impl<Q: Query> ReadsElsewhere<Q> {
    pub fn push(&mut self, waiting: Waiting<Q>) {
        let kind = Kind::of_read(waiting.read.work.is_large());
        let arrived = waiting.read.owed.arrived.unwrap_or(waiting.arrived);
        let flow = Flow { kind: kind as u32, ..Flow::default() };
        let offer = Offer { flow, cost: kind.cost(), arrived };
        if self.waiting.admits(offer, false) {
            self.waiting.push(offer, waiting);
        } else {
            self.refused.push(waiting.read.owed);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.refused.is_empty()
    }

    /// The next one to begin, if there is room. Call [`end`](Self::end) when it has its answer.
    pub fn begin(
        &mut self,
        payer: &mut Payer<impl Replies<Query = Q>>,
        now: Instant,
    ) -> Option<Waiting<Q>> {
        self.refused.drain(..).for_each(|owed| payer.shed(owed));
        while let Some(stale) = self.waiting.pop_stale(now) {
            payer.shed(stale.read.owed);
        }
        let has_room = |in_flight: usize| match in_flight {
            ..READS_IN_FLIGHT_MIN => true,
            READS_IN_FLIGHT_MAX.. => false,
            _ => payer.debts.has_room_for(READS_IN_FLIGHT_MAX * READ_BYTES),
        };
        let next = has_room(self.in_flight).then(|| self.waiting.pop(now))??;
        self.in_flight += 1;
        Some(next)
    }

    pub fn end(&mut self) {
        self.in_flight -= 1;
    }
}

impl Path {
    pub async fn take<D: Database, J: Job<D>>(
        self,
        served: &Served<D>,
        place: Option<Place>,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        let outcome = match self {
            Self::Forward(detour, shard) => {
                Some(served.forward_or_refer(&detour, Target { shard, place }, job, deadline).await)
            }
            Self::Follow(shard) => {
                Box::pin(served.perform_at_child(Target { shard, place }, job, deadline)).await
            }
            Self::Refresh => None,
        };
        served.or_reroute(outcome, place, job, deadline).await
    }
}
