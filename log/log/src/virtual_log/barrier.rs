//! Finds how far a replica must have played before it may answer a read.
//!
//! One round serves every read that arrived before it was sent, so the cost does not grow with
//! the rate of reads. A read never joins a round that is in flight: that one may be out of date.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stratum_host::Rounds;
use stratum_types::Position;

use super::shared::Shared;
use crate::{SegmentNumber, Unavailable};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// How often a round that waits for a commit looks whether there is still hope.
const OUTAGE_CHECK: Duration = Duration::from_millis(100);
/// Longer than any failover that is going to work.
const PATIENCE: Duration = Duration::from_secs(5);

type Outcome = Result<Position, Unavailable>;

pub(super) struct Barriers {
    log: Arc<Shared>,
    rounds: Rounds<Outcome>,
}

impl Barriers {
    pub fn new(log: Arc<Shared>) -> Arc<Self> {
        Arc::new(Self { log, rounds: Rounds::default() })
    }

    pub fn join_next_round(&self) -> impl Future<Output = Outcome> + Send + use<> {
        let closed = || Err(Unavailable("the log was closed on this node".into()));
        self.rounds.join().map(move |outcome| outcome.unwrap_or_else(closed))
    }

    pub async fn run_rounds(self: Arc<Self>) {
        let rounds = self.log.metrics.counter("log_barrier_rounds", "Rounds of the read barrier");
        loop {
            let announce = self.rounds.begin().await;
            rounds.inc();
            match self.log.find_tail().await {
                // The next round need not wait for this commit.
                Ok((segment, tail)) if tail > self.log.committed() => {
                    let log = self.log.clone();
                    let settling =
                        async move { drop(announce.send(log.settle(segment, tail).await)) };
                    self.log.host.spawn(settling).detach();
                }
                found => drop(announce.send(found.map(|(_, tail)| tail))),
            }
        }
    }
}

impl Shared {
    /// Asks the live loglet for its tail, riding out a failover.
    async fn find_tail(&self) -> Result<(SegmentNumber, Position), Unavailable> {
        let deadline = self.host.now() + PATIENCE;
        loop {
            let view = self.view();
            let (segment, loglet) = view.live();
            match self.while_live(segment.number, loglet.check_tail()).await {
                Some(Ok(tail)) => return Ok((segment.number, segment.position(tail))),
                Some(Err(why)) if self.host.now() >= deadline => return Err(why),
                Some(Err(_)) => {
                    self.outage().map_or(Ok(()), Err)?;
                    self.while_live(segment.number, self.host.sleep(RETRY_PAUSE)).await;
                }
                None => {}
            }
            self.host.mark("log.barrier_started_over");
        }
    }

    /// Waits for `tail` to be committed. If a seal cuts it off, the segment's end serves instead:
    /// the segment was live when the round began, so it holds all that was committed by then.
    async fn settle(&self, segment: SegmentNumber, tail: Position) -> Outcome {
        let deadline = self.host.now() + PATIENCE;
        while self.host.timeout(OUTAGE_CHECK, self.reach(tail, segment)).await.is_err() {
            self.outage().map_or(Ok(()), Err)?;
            if self.host.now() >= deadline {
                return Err(Unavailable(format!("{} does not commit up to {tail}", self.id)));
            }
        }
        Ok(tail.min(self.committed()))
    }
}
