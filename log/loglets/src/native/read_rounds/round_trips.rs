//! How long each server takes to answer, and so which to ask and how long to wait for them.
//!
//! All this only chooses when to send. It decides nothing about which answers count.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::NodeId;

use super::RoundNumber;

/// No answer is late sooner: a busy server looks at its sockets only a few times in this.
const PATIENCE_MIN: Duration = Duration::from_millis(1);
/// A server that takes this much longer than the round must anyway, and half as long again, is passed by.
const SLOWER_BY_MAX: Duration = Duration::from_micros(500);
/// A server that is passed by is still asked once in so many rounds, in case it has become quick.
const ROUNDS_TO_RETIME: u64 = 256;
/// Rounds that are this close serve many reads each, and answers that take this long have waited for
/// the server's next turn. The sequencer then asks a spare server, and takes the quicker answers.
const BUSY_GAP_MAX: Duration = Duration::from_micros(1250);
const BUSY_ROUND_TRIP_MIN: Duration = Duration::from_micros(400);

#[derive(Default)]
pub(super) struct RoundTrips {
    servers: BTreeMap<NodeId, RoundTrip>,
    last_round: RoundNumber,
    last_began: Instant,
}

/// Estimated as TCP does (RFC 6298). A server that was never asked counts as quick.
#[derive(Clone, Copy, Default)]
struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    /// The question that is being timed, which is the first since the last answer.
    unanswered: Option<(RoundNumber, Instant)>,
    last_asked: Option<RoundNumber>,
}

impl RoundTrip {
    fn patience(&self) -> Duration {
        (self.mean + (4 * self.deviation).max(self.mean / 4)).max(PATIENCE_MIN)
    }

    fn is_late(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|(_, asked)| now - asked >= self.patience())
    }

    fn note(&mut self, took: Duration) {
        // A pause says nothing of the next answer. A way that is really long shows in a few more.
        let took = took.min(2 * self.patience());
        self.deviation = (self.deviation * 3 + took.abs_diff(self.mean)) / 4;
        self.mean = (self.mean * 7 + took) / 8;
    }
}

impl RoundTrips {
    pub fn note_question(&mut self, server: NodeId, round: RoundNumber, now: Instant) {
        let it = self.servers.entry(server).or_default();
        it.unanswered.get_or_insert((round, now));
        (it.last_asked, self.last_round, self.last_began) = (Some(round), round, now);
    }

    pub fn note_answer(&mut self, server: NodeId, round: RoundNumber, now: Instant) {
        if let Some(it) = self.servers.get_mut(&server)
            && let Some((timed, asked)) = it.unanswered.take_if(|(timed, _)| *timed <= round)
            && timed == round
        {
            it.note(now - asked);
        }
    }

    /// Keeps the first `needed` of `nodes` that are about as quick as any, and the sequencer however
    /// slow it is. Returns how long they have to answer.
    pub fn choose(
        &self,
        nodes: &mut Vec<NodeId>,
        needed: usize,
        sequencer: NodeId,
        now: Instant,
    ) -> Duration {
        let of = |node: &NodeId| self.servers.get(node).copied().unwrap_or_default();
        let mut means = Vec::from_iter(nodes.iter().map(of).filter(|it| !it.is_late(now)));
        means.sort_by_key(|it| it.mean);
        let Some(least) = means.get(needed.saturating_sub(1)).map(|it| it.mean) else {
            return nodes.iter().map(|node| of(node).patience()).max().unwrap_or_default();
        };
        let is_busy = now - self.last_began <= BUSY_GAP_MAX && least >= BUSY_ROUND_TRIP_MIN;
        // Any other node waits for the sequencer, whoever else is quick.
        let spares = usize::from(stratum_host::knob!("spare", 0) > 0 && is_busy && !nodes.contains(&sequencer));
        let (mut lacking, mut patience) = (needed + spares, Duration::ZERO);
        nodes.retain(|node| {
            let it = of(node);
            let is_quick = !it.is_late(now) && it.mean <= least * 3 / 2 + SLOWER_BY_MAX;
            if is_quick && lacking > 0 {
                (lacking, patience) = (lacking - 1, patience.max(it.patience()));
                return true;
            }
            let is_stale = |asked| self.last_round - asked >= ROUNDS_TO_RETIME;
            *node == sequencer || it.last_asked.is_some_and(is_stale)
        });
        patience
    }
}
