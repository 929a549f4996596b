//! How far apart a log's rounds are, while a stream of writes lasts.
//!
//! A round costs as much as a hundred of the writes in it. So all nodes' writes share rounds, and
//! those are as far apart as [`LATENCY_TARGET`] allows. The sequencer holds forwarded records until
//! the next. Its own node holds commands back instead, to make one entry of them.
//!
//! Senders who each wait for their answers come to share a round, and then nothing arrives while one
//! is under way. The gap grows only while something does, so it settles at about their round trip.
//! A lone sender is never delayed. `journal/decisions/speed/the-write-round.md` has the figures.

use std::time::Duration;

use stratum_host::{Instant, knob, micros};

/// Nor does the gap shrink below this for a slow log, since more rounds would make that slower.
/// The gap grows by two steps when writes arrive during a round, and else shrinks by one.
const STEP: Duration = Duration::from_micros(250);
/// How long after its time the own node's entry is waited for.
const OWN_LATENESS_MAX: Duration = Duration::from_millis(1);
/// How much of the past the rate keeps at each round.
const MEMORY: f64 = 0.9;

#[derive(Default)]
pub(super) struct Cadence {
    gap: Duration,
    last_began: Instant,
    has_overlapped: bool,
    /// When the sequencer's own node will next append, if that is after `last_began`.
    own_due: Instant,
    /// Sums over the latest rounds.
    bytes: f64,
    seconds: f64,
}

/// What a round carries, and how long such a one takes.
pub(super) struct Round {
    pub bytes: usize,
    pub has_forwarded: bool,
    pub commit_time: Duration,
}

impl Cadence {
    /// See [`Loglet::reserve_round`](stratum_log::Loglet::reserve_round).
    pub fn reserve(&mut self, last_append: Instant, overlaps: bool) -> Instant {
        self.has_overlapped |= overlaps;
        self.own_due = last_append + self.gap;
        self.own_due
    }

    /// When forwarded records go, if the own node appends nothing first.
    pub fn due_for_forwarded(&self) -> Instant {
        match self.own_due > self.last_began {
            true => self.own_due + OWN_LATENESS_MAX,
            false => self.last_began + self.gap,
        }
    }

    pub fn note_overlap(&mut self) {
        self.has_overlapped = true;
    }

    pub fn begin_round(&mut self, now: Instant, round: Round) {
        let target = micros!("target", 6000);
        let since_last = (now - self.last_began).min(target);
        self.bytes = self.bytes * MEMORY + round.bytes as f64;
        self.seconds = self.seconds * MEMORY + since_last.as_secs_f64();
        let until_worthy = self.seconds * knob!("worthy", 32 << 10) as f64 / self.bytes.max(1.0);
        // A forwarded write takes about as long again, to come here and to hear of its commit.
        let transit = round.commit_time * (1 + u32::from(round.has_forwarded));
        let gap_max = Duration::from_secs_f64(until_worthy).min(target.saturating_sub(transit));
        let gap = match std::mem::take(&mut self.has_overlapped) {
            true => self.gap + knob!("steps", 2) as u32 * STEP,
            false => self.gap.saturating_sub(STEP),
        };
        (self.gap, self.last_began) = (gap.min(gap_max.max(micros!("floor", 2000))), now);
    }
}
