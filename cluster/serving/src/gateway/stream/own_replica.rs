//! When a gateway on a node with a replica calls that one, and when it shares another's.
//!
//! Its own is the nearest. But a replica that serves anyone runs read rounds, makes entries of its own and
//! applies each round's writes at once. That is a quarter of all the work that lone calls take, and costs
//! less only in the millisecond that a further hop adds. So a busy gateway leaves a replica that nobody
//! else uses. But one node cannot take five nodes' surges, so a gateway whose calls pile up goes back at once.
//! `journal/decisions/speed/connections-in-batches.md` and `journal/decisions/speed/the-namespace-in-a-surge.md`
//! have the figures.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::{Message, Peers, Request};
use stratum_types::NodeId;

/// Calls a second from which it would share. It comes back at half of that.
const BUSY_RATE: u64 = 2000;
/// Bytes a second from which it comes back, since large values cost more to send on than rounds do. It
/// goes only below half of that.
const BULK_RATE: u64 = 32 << 20;
/// With so many reads a second for others, its replica runs all the rounds that it can anyway.
const OTHERS_RATE: u64 = 1000;
/// Its calls have piled up if so many await their answers, and more than come in that time.
const BACKLOG_CALLS_MIN: u64 = 512;
const BACKLOG_MILLIS_MIN: u64 = 25;
/// After that, or the loss of a shared replica, it shares none for so many reviews.
const WARY_SECONDS: u32 = 30;
/// No replica is shared whose quickest echo takes longer.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(1);
const ECHOES_MAX: usize = 16;
const ECHO_WAIT: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct Echo;

impl Message for Echo {
    const NAME: &'static str = "serving.stream_echo";
}

impl Request for Echo {
    type Reply = ();
}

pub(super) async fn is_near(peers: &Peers, node: NodeId) -> bool {
    for _ in 0..ECHOES_MAX {
        let sent = peers.host().now();
        if peers.call(node, &Echo, ECHO_WAIT).await.is_err() {
            return false;
        } else if peers.host().now() - sent <= ROUND_TRIP_MAX {
            return true;
        }
    }
    false
}

/// What a stream has carried, both ways.
#[derive(Default)]
pub(super) struct Carried {
    pub calls: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub(super) struct Preference {
    pub would_share: bool,
    /// How many reads its replica had served at the last look.
    pub reads: u64,
    /// In the last second.
    calls: u64,
    wary_seconds: u32,
}

impl Preference {
    /// Says whether that has changed the preference.
    pub fn note_unanswered(&mut self, calls: u64) -> bool {
        calls >= BACKLOG_CALLS_MIN.max(self.calls * BACKLOG_MILLIS_MIN / 1000)
            && self.stop_sharing()
    }

    /// Says whether it would have shared.
    pub fn stop_sharing(&mut self) -> bool {
        if self.would_share {
            self.wary_seconds = WARY_SECONDS;
        }
        std::mem::take(&mut self.would_share)
    }

    /// Comes once a second. The stream `is_at_own` replica or not, and that has served so many `reads` in
    /// all. Says whether the preference has changed.
    pub fn review(&mut self, carried: Carried, is_at_own: bool, reads: u64) -> bool {
        let Carried { calls, bytes } = carried;
        let lately = reads.saturating_sub(std::mem::replace(&mut self.reads, reads));
        let of_others = lately.saturating_sub(if is_at_own { calls } else { 0 });
        let (busy_rate, bulk_rate) = match self.would_share {
            true => (BUSY_RATE / 2, BULK_RATE),
            false => (BUSY_RATE, BULK_RATE / 2),
        };
        (self.calls, self.wary_seconds) = (calls, self.wary_seconds.saturating_sub(1));
        let would_share = calls >= busy_rate
            && bytes < bulk_rate
            && of_others < OTHERS_RATE
            && self.wary_seconds == 0;
        std::mem::replace(&mut self.would_share, would_share) != would_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_gateway_shares_and_only_while_nobody_else_reads_at_its_replica() {
        let (mut preference, mut reads) = (Preference::default(), 0);
        let seconds = [(100, 0), (5000, 5000), (5000, 0), (1500, 0), (500, 0), (1500, 0)];
        let shares = seconds.map(|(calls, of_others)| {
            let is_at_own = !preference.would_share;
            reads += of_others + if is_at_own { calls } else { 0 };
            preference.review(Carried { calls, bytes: 0 }, is_at_own, reads);
            preference.would_share
        });
        assert_eq!(shares, [false, false, true, true, false, false]);
    }

    #[test]
    fn a_gateway_that_moves_large_values_does_not_share() {
        let mut preference = Preference::default();
        let shares = [20, 1, 20, 40].map(|megabytes| {
            preference.review(Carried { calls: 5000, bytes: megabytes << 20 }, true, 0);
            preference.would_share
        });
        assert_eq!(shares, [false, true, true, false]);
    }
}
