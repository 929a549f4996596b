//! Refusing work while the node's threads or a client's memory are short.
//!
//! When overload comes on thousands of streams, or in lone calls, no stream has a backlog. The only
//! queue is then that of tasks waiting for a thread, so the wait in it is measured.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Congestion, Host, Instant, Wait};
use stratum_stack::{ClientId, Database, Failure, Turns};

use crate::Served;
use crate::limits::{over_budget, overloaded};

/// More than a backlog tolerates, so that a greedy stream is shed before everyone is.
const WAIT_TOLERATED: Duration = Duration::from_millis(25);
const PROBE_PAUSE: Duration = Duration::from_millis(5);
/// A verdict with no probe after it, as on a frontend that has gone idle, lapses.
const VERDICT_LIFE: Duration = Duration::from_millis(100);

/// Clients share a thread by turns. A step longer than this would make too long a turn, so it also
/// leaves the thread idle for as long.
const UNPACED_WORK_MAX: Duration = Duration::from_millis(20);

impl<D: Database> Served<D> {
    /// Whether the node is overloaded, so that new calls should be refused before they cost more.
    pub fn must_shed(&self) -> bool {
        self.shared.run_queue.must_shed(self.host(), self.host().now())
    }

    /// Fails as `Overloaded` if [`must_shed`](Self::must_shed). `read` and `propose` begin with it.
    pub fn admit(&self) -> Result<(), Failure> {
        if self.must_shed() { Err(overloaded()) } else { Ok(()) }
    }

    /// Comes before a step that takes memory of the client's choosing, such as decoding a request.
    pub fn check_room_for(&self, bytes: usize) -> Result<(), Failure> {
        self.account.check_room_for(bytes).map_err(over_budget)
    }

    /// Whether [`pace`](Self::pace) would wait.
    pub fn is_paced(&self, work: Duration) -> bool {
        work > UNPACED_WORK_MAX
    }

    /// Comes before a step that cannot be interrupted, with an estimate of its `work`. The client
    /// is charged for the `bytes` that are held meanwhile.
    pub async fn pace(&self, work: Duration, bytes: usize) {
        if self.is_paced(work) {
            let _charge = self.account.hold(bytes);
            self.account.pace(self.host(), work).await;
        }
    }
}

/// Limits how many calls a client has under way, of those whose cost lies on other nodes or cannot
/// be known before. The rest wait, and take no more memory than any call.
pub(crate) struct CostlyCalls {
    /// Each has about two pages on their way to it.
    pub listings: Turns,
    /// Each makes the MetaStore write, and every node read the map again.
    pub changes_to_map: Turns,
    /// For [`Pinned::take_turn`](crate::Pinned::take_turn).
    pub large_copies: Turns,
    /// Each is a batch of a watch, from before it is read until it has been sent.
    pub large_batches: Turns,
}

impl Default for CostlyCalls {
    fn default() -> Self {
        Self {
            listings: Turns::for_each_client(8),
            changes_to_map: Turns::for_each_client(4),
            large_copies: Turns::for_each_client(1),
            large_batches: Turns::for_each_client(8),
        }
    }
}

impl<D: Database> Served<D> {
    /// The turn lasts until the result is dropped. A node's own calls need none.
    pub(crate) async fn take_turn(&self, turns: &Turns) -> Result<impl Send + use<D>, Failure> {
        let payer = self.account.payer();
        if payer == ClientId::default() {
            return Ok(None);
        }
        let turn = self.host().timeout(self.patience, turns.take(payer)).await;
        turn.map(Some).map_err(|_| overloaded())
    }
}

#[derive(Default)]
pub(crate) struct RunQueue(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    is_one_out: bool,
    next_due: Instant,
    congestion: Congestion,
    shed_until: Option<Instant>,
}

impl RunQueue {
    /// Whether to refuse a turn's calls. Now and then it queues an empty task, and times it.
    fn must_shed(&self, host: &Host, now: Instant) -> bool {
        let mut probes = self.0.lock();
        if !probes.is_one_out && now >= probes.next_due {
            probes.is_one_out = true;
            let (probes, clock) = (self.0.clone(), host.clone());
            let probe = async move { probes.lock().ran(Wait { arrived: now, now: clock.now() }) };
            host.spawn(probe).detach();
        }
        probes.shed_until.is_some_and(|until| now < until)
    }
}

impl Probes {
    fn ran(&mut self, wait: Wait) {
        let must_shed = self.congestion.must_shed(wait, WAIT_TOLERATED);
        self.is_one_out = false;
        self.next_due = if must_shed { wait.now } else { wait.arrived + PROBE_PAUSE };
        self.shed_until = must_shed.then(|| wait.now + VERDICT_LIFE);
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::sim::Sim;

    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millis))
    }

    #[test]
    fn only_probes_that_stay_late_shed_and_not_for_ever() {
        let sim = Sim::new(0);
        sim.clone().run(async move {
            let (queue, host) = (RunQueue::default(), sim.host());
            queue.0.lock().ran(Wait { arrived: at(10), now: at(11) });
            assert!(!queue.must_shed(&host, at(10)), "this thread read its clock a moment earlier");
            for probe in 1..=10 {
                queue.0.lock().ran(Wait { arrived: at(probe * 30), now: at(probe * 30 + 30) });
            }
            assert!(queue.must_shed(&host, at(340)) && !queue.must_shed(&host, at(500)));
        });
    }
}
