//! How long calls wait at a replica, and so whether gateways leave it or come to it.
//!
//! The replica times itself, so a gateway that is slow or far away blames nobody. A gateway leaves a slow
//! replica only for a much quicker one, and stays if the whole shard is slow.
//! `journal/decisions/databases/gateways-leave-a-slow-replica.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;

/// From this delay on, a replica is slow.
pub(super) const SLOW: Duration = Duration::from_millis(30);
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A sample waits no longer, so that a very slow replica is found out as soon.
pub(super) const SAMPLE_WAIT_MAX: Duration = Duration::from_millis(300);
/// The delay is their median, so a failover's stall moves nobody.
const SAMPLES: usize = 7;
/// How many times quicker than a slow replica another must be.
const GAIN_MIN: u32 = 3;
/// A replica that gateways have left is idle, and looks quick. For this long it is taken to be as it was.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// For this long, gateways come back to it only a few at a time.
const DOUBTED_FOR: Duration = Duration::from_secs(300);
/// A few are one gateway in this time, and more while they bring at most so many calls a second.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(1);
const ARRIVING_RATE_MAX: u64 = 15_000;

/// Why a gateway looks for a replica.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Motive {
    /// It has none, or cannot stay.
    Need,
    /// It would rather have a nearer one, or share one.
    Preference,
    /// Its own is [slow](SLOW).
    Delay,
}

impl Motive {
    /// What another replica's delay must be below, if the gateway's own has this one.
    pub fn delay_bound(self, own: Duration) -> Duration {
        if self == Self::Delay { own / GAIN_MIN } else { SLOW.max(own * (GAIN_MIN - 1)) }
    }
}

#[derive(Default)]
pub(super) struct Delay {
    samples: VecDeque<Duration>,
    /// The longest that any stream's calls have queued since the last sample.
    queued: Duration,
    /// When a gateway last left it while it was slow, and how slow.
    left: Option<(Instant, Duration)>,
    /// When the period began, and the calls a second that have been let in since.
    arrivals: Option<(Instant, u64)>,
}

impl Delay {
    pub fn note_queued(&mut self, wait: Duration) {
        self.queued = self.queued.max(wait);
    }

    pub fn add_sample(&mut self, wait: Duration) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(wait.max(std::mem::take(&mut self.queued)));
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_zero()
    }

    pub fn forget_samples(&mut self) {
        self.samples.clear();
        self.queued = Duration::ZERO;
    }

    pub fn median(&self) -> Duration {
        let mut sorted: [_; SAMPLES] =
            std::array::from_fn(|age| self.samples.get(age).copied().unwrap_or_default());
        sorted.sort_unstable();
        sorted[SAMPLES / 2]
    }

    pub fn note_departure(&mut self, now: Instant) {
        if self.median() >= SLOW {
            self.left = Some((now, self.median().max(self.remembered(now))));
        }
    }

    fn remembered(&self, now: Instant) -> Duration {
        self.left.filter(|&(then, _)| now - then < REMEMBERED_FOR).unwrap_or_default().1
    }

    /// Whether a gateway would be served well here. If so, it counts as having come.
    pub fn welcomes(&mut self, motive: Motive, bound: Duration, rate: u64, now: Instant) -> bool {
        let is_doubted = self.left.is_some_and(|(then, _)| now - then < DOUBTED_FOR);
        self.median().max(self.remembered(now)) < bound
            // It would only leave again.
            && (motive != Motive::Preference || self.remembered(now).is_zero())
            && (!(is_doubted || motive == Motive::Delay) || self.is_among_few(rate, now))
    }

    fn is_among_few(&mut self, rate: u64, now: Instant) -> bool {
        self.arrivals.take_if(|(began, _)| now - *began >= ARRIVAL_PERIOD);
        match &mut self.arrivals {
            Some((_, all)) if *all + rate > ARRIVING_RATE_MAX => return false,
            Some((_, all)) => *all += rate,
            None => self.arrivals = Some((now, rate)),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(seconds))
    }

    fn sampled(millis: &[u64]) -> Delay {
        let mut delay = Delay::default();
        millis.iter().for_each(|&it| delay.add_sample(Duration::from_millis(it)));
        delay
    }

    #[test]
    fn a_stall_is_not_slowness() {
        assert!(sampled(&[2, 2, 2, 2, 300, 300, 300]).median() < SLOW);
        assert!(sampled(&[300, 300, 300]).median() < SLOW);
        assert!(sampled(&[2, 2, 2, 50, 2, 50, 50, 50]).median() >= SLOW);
    }

    #[test]
    fn gateways_that_leave_a_slow_replica_together_do_not_all_get_the_same_one() {
        let (mut idle, rate) = (Delay::default(), ARRIVING_RATE_MAX / 2);
        let welcomes = [0, 0, 0, 1].map(|it| idle.welcomes(Motive::Delay, SLOW, rate, at(it)));
        assert_eq!(welcomes, [true, true, false, true]);
        assert!(idle.welcomes(Motive::Need, SLOW, 10 * rate, at(1)));
    }

    #[test]
    fn gateways_come_back_late_and_a_few_at_a_time_unless_they_are_worse_off() {
        let mut left = sampled(&[100; SAMPLES]);
        left.note_departure(at(0));
        left.forget_samples();
        let mut welcomes = |motive: Motive, own, second| {
            let bound = motive.delay_bound(Duration::from_millis(own));
            left.welcomes(motive, bound, ARRIVING_RATE_MAX, at(second))
        };
        assert!(!welcomes(Motive::Delay, 200, 1) && !welcomes(Motive::Preference, 100, 1));
        assert!(welcomes(Motive::Delay, 400, 1));
        let returns = [59, 60, 60, 61, 300, 300].map(|it| welcomes(Motive::Preference, 2, it));
        assert_eq!(returns, [false, true, false, true, true, true]);
    }
}
