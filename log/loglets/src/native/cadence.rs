//! How far apart a log's rounds are, while a stream of writes lasts.
//!
//! A round costs as much as a hundred of the writes in it. So all nodes' writes share rounds, and
//! those are as far apart as their [`Limits`] allow. The sequencer holds forwarded records until
//! the next. Its own node holds commands back instead, to make one entry of them.
//!
//! Senders who each wait for their answers come to share a round, and then nothing arrives while one
//! is under way. The gap grows only while something does, so it settles at about their round trip.
//! A lone sender is never delayed. `journal/decisions/speed/the-write-round.md` has the figures.

use std::time::Duration;

use stratum_host::Instant;

/// How long writes may be kept waiting.
struct Limits {
    /// From when a write reaches a replica until that hears of its commit, if it has just missed a round.
    latency_target: Duration,
    /// A stream may have this gap however slow the log is: more rounds would slow it further.
    slow_gap: Duration,
}

/// For writers who may make several writes in a row, and for all whose records are forwarded.
const BRISK: Limits = Limits { latency_target: Duration::from_millis(6), slow_gap: STREAM_GAP_MIN };
const PATIENT: Limits =
    Limits { latency_target: Duration::from_millis(11), slow_gap: Duration::from_millis(5) };
/// So much is worth a round. More would add more to the writes' time than it saves.
const WORTHY_BYTES: f64 = (24 << 10) as f64;
/// A stream gets this gap however heavy it is.
const STREAM_GAP_MIN: Duration = Duration::from_millis(2);
/// The gap grows by two steps when writes arrive during a round, and else shrinks by one.
const STEP: Duration = Duration::from_micros(250);
/// A stream has ended after this long without a round.
const LULL: Duration = Duration::from_millis(20);
/// How long after its time the own node's entry is waited for.
const OWN_LATENESS_MAX: Duration = Duration::from_millis(1);
/// How much of the past the rate keeps at each round.
const MEMORY: f64 = 0.9;

#[derive(Default)]
pub(super) struct Cadence {
    brisk_gap: Duration,
    patient_gap: Duration,
    /// Whether the last round had forwarded records. The next probably will, and so come soon anyway.
    had_forwarded: bool,
    last_began: Instant,
    /// When the sequencer's own node will next append, if that is after `last_began`.
    own_due: Instant,
    next: NextRound,
    /// Sums over the latest rounds.
    bytes: f64,
    seconds: f64,
}

#[derive(Default)]
struct NextRound {
    bytes: usize,
    has_own: bool,
    has_forwarded: bool,
    /// Whether something came for it while the last was under way.
    has_overlapped: bool,
}

impl Cadence {
    /// See [`Loglet::reserve_round`](stratum_log::Loglet::reserve_round).
    pub fn reserve(&mut self, last_append: Instant, overlaps: bool, is_patient: bool) -> Instant {
        self.next.has_overlapped |= overlaps;
        let may_wait = is_patient && !self.had_forwarded;
        self.own_due = last_append + if may_wait { self.patient_gap } else { self.brisk_gap };
        self.own_due
    }

    pub fn note_own(&mut self, bytes: usize) {
        self.next.bytes += bytes;
        self.next.has_own = true;
    }

    pub fn note_forwarded(&mut self, bytes: usize, overlaps: bool) {
        self.next.bytes += bytes;
        self.next.has_forwarded = true;
        self.next.has_overlapped |= overlaps;
    }

    /// When the records that have arrived may go, unless they may now. The own node's have waited.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        let brisk_due = self.last_began + self.brisk_gap;
        let due = match self.own_due > self.last_began {
            true => self.own_due.min(brisk_due) + OWN_LATENESS_MAX,
            false => brisk_due,
        };
        (now < due && !self.next.has_own).then_some(due)
    }

    pub fn begin_round(&mut self, now: Instant, commit_time: Duration) {
        let round = std::mem::take(&mut self.next);
        if now - self.last_began >= LULL {
            (self.brisk_gap, self.patient_gap) = Default::default();
        }
        let since_last = (now - self.last_began).min(PATIENT.latency_target);
        self.bytes = self.bytes * MEMORY + round.bytes as f64;
        self.seconds = self.seconds * MEMORY + since_last.as_secs_f64();
        let until_worthy =
            Duration::from_secs_f64(self.seconds * WORTHY_BYTES / self.bytes.max(1.0));
        let adjusted = |gap: Duration, limits: Limits, transit| {
            let allowed = limits.latency_target.saturating_sub(transit).max(limits.slow_gap);
            let gap = if round.has_overlapped { gap + 2 * STEP } else { gap.saturating_sub(STEP) };
            gap.min(allowed).min(until_worthy.max(STREAM_GAP_MIN))
        };
        // A forwarded write takes about as long again, to come here and to hear of its commit.
        let transit = commit_time * (1 + u32::from(round.has_forwarded));
        self.brisk_gap = adjusted(self.brisk_gap, BRISK, transit);
        self.patient_gap = adjusted(self.patient_gap, PATIENT, commit_time);
        (self.last_began, self.had_forwarded) = (now, round.has_forwarded);
    }

    /// While a stream lasts, the time by which its next round should have begun.
    pub fn next_round_by(&self) -> Option<Instant> {
        let by = self.last_began + self.patient_gap + 2 * OWN_LATENESS_MAX;
        (self.brisk_gap >= STREAM_GAP_MIN).then_some(by)
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::Pace;

    use super::*;

    const TICK: Duration = Duration::from_micros(10);

    /// Periods are in ticks. Each of the `callers` sends again as soon as its last is answered.
    #[derive(Clone, Copy)]
    struct Load {
        own_period: Option<u32>,
        forwarded_period: Option<u32>,
        callers: u32,
        commit_time: Duration,
        has_cadence: bool,
        is_patient: bool,
    }

    const IDLE: Load = Load {
        own_period: None,
        forwarded_period: None,
        callers: 0,
        commit_time: Duration::from_micros(1200),
        has_cadence: true,
        is_patient: false,
    };

    /// Returns the rounds and the own node's requests of a second, once the gap has had 100 ms to settle.
    fn run(load: Load) -> (usize, usize) {
        let (mut cadence, mut proposer, mut reserved) = (Cadence::default(), Pace::default(), None);
        let at = |tick: u32| Instant::default() + Duration::from_secs(1) + TICK * tick;
        let mut sends = Vec::from_iter((0..load.callers).map(|caller| at(caller * 17)));
        let (mut rounds, mut requests, mut others, mut ends) = (0, 0, 0, Instant::default());
        for tick in 0..110_000 {
            if tick == 10_000 {
                (rounds, requests) = (0, 0);
            }
            let (now, comes) =
                (at(tick), |period: Option<u32>| period.is_some_and(|it| tick % it == 0));
            if comes(load.forwarded_period) {
                cadence.note_forwarded(100, now < ends);
            }
            others += usize::from(comes(load.own_period));
            let waiting = others + sends.iter().filter(|sent| **sent <= now).count();
            let reserve = || cadence.reserve(proposer.last_began(), now < ends, load.is_patient);
            if waiting > 0
                && (now >= *reserved.get_or_insert_with(reserve) || !load.has_cadence)
                && proposer.wait_until(now, now < ends).is_none()
            {
                proposer.begin_round(now, waiting);
                cadence.note_own(100 * waiting);
                (requests, others, reserved) = (requests + waiting, 0, None);
                let answered = sends.iter_mut().filter(|sent| **sent <= now);
                answered.for_each(|sent| *sent = now + load.commit_time);
            }
            if cadence.next.bytes > 0 && cadence.wait_until(now).is_none() {
                cadence.begin_round(now, load.commit_time);
                (rounds, ends) = (rounds + 1, now + load.commit_time);
            }
        }
        (rounds, requests)
    }

    fn gap_micros(load: Load) -> usize {
        1_000_000 / run(load).0
    }

    #[test]
    fn a_steady_stream_waits_for_as_long_as_the_target_leaves_it() {
        let stream = Load { own_period: Some(50), ..IDLE };
        assert!(run(Load { has_cadence: false, ..stream }).0 >= 1000);
        assert!((4750..4850).contains(&gap_micros(stream)));
        let taking = |millis| Load { commit_time: Duration::from_millis(millis), ..stream };
        assert!((2950..3050).contains(&gap_micros(taking(3))));
        assert!((1950..2050).contains(&gap_micros(taking(30))));
    }

    #[test]
    fn a_patient_stream_waits_for_longer_unless_it_is_heavy() {
        let stream = Load { own_period: Some(50), is_patient: true, ..IDLE };
        assert!((9700..9950).contains(&gap_micros(stream)));
        let slow = Load { commit_time: Duration::from_millis(30), ..stream };
        assert!((4950..5050).contains(&gap_micros(slow)));
        let (rounds, requests) = run(Load { own_period: Some(1), ..stream });
        assert!(100 * requests / rounds <= 25 << 10, "{requests} in {rounds}");
    }

    #[test]
    fn a_forwarded_record_does_not_wait_for_a_patient_stream() {
        let (mut cadence, mut now) = (Cadence::default(), Instant::default());
        for _ in 0..50 {
            now = cadence.reserve(now, true, true).max(now + STEP);
            cadence.note_own(100);
            cadence.begin_round(now, Duration::ZERO);
        }
        assert_eq!(cadence.reserve(now, true, true), now + PATIENT.latency_target);
        cadence.note_forwarded(100, true);
        assert_eq!(cadence.wait_until(now), Some(now + BRISK.latency_target + OWN_LATENESS_MAX));
    }

    #[test]
    fn a_heavy_stream_is_not_gathered_into_large_batches() {
        let (rounds, requests) = run(Load { own_period: Some(1), ..IDLE });
        assert!(100 * requests / rounds <= 25 << 10, "{requests} in {rounds}");
    }

    #[test]
    fn forwarded_records_share_rounds_with_each_other_and_with_the_own_nodes() {
        let own = [None, Some(50), Some(230)].into_iter().flat_map(|it| [(it, false), (it, true)]);
        for (own_period, is_patient) in own {
            let gap =
                gap_micros(Load { own_period, is_patient, forwarded_period: Some(31), ..IDLE });
            assert!((3500..3700).contains(&gap), "{own_period:?}: {gap}");
        }
    }

    #[test]
    fn a_lone_sender_is_not_delayed_for_a_stream_that_has_ended() {
        let (mut cadence, mut now) = (Cadence::default(), Instant::default());
        for (overlaps, pause) in [(true, STEP); 20].into_iter().chain([(false, LULL)]) {
            now = now + pause;
            cadence.note_forwarded(100, overlaps);
            cadence.begin_round(now, Duration::ZERO);
        }
        assert_eq!((cadence.wait_until(now), cadence.reserve(now, false, true)), (None, now));
    }

    #[test]
    fn senders_who_wait_for_their_answers_lose_nothing() {
        for callers in [1, 2, 4, 16, 64] {
            let plain = run(Load { callers, has_cadence: false, ..IDLE }).1;
            for is_patient in [false, true] {
                let spaced = run(Load { callers, is_patient, ..IDLE }).1;
                assert!(spaced * 100 >= plain * 99, "{callers}: {spaced} against {plain}");
            }
        }
    }
}
