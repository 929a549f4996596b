//! Tells a queue that stands from one that passes, by how long its work has waited.

use std::time::Duration;

use crate::Instant;

/// Lateness must last this long to be overload.
const INTERVAL: Duration = Duration::from_millis(100);
/// And it must be seen in so many separate arrivals, so that a stall or two prove nothing.
const LATE_ARRIVALS_MIN: u32 = 8;
/// Overload is over when work is on time and none has been late for this long. To end it too soon
/// would let the queue grow back while it is found again.
const CALM: Duration = Duration::from_millis(500);

/// Watches one queue. It is overloaded when work has kept arriving, all of it has been late, and
/// the wait is not shrinking. A burst of any size is not that, nor is what a stall leaves behind.
#[derive(Default)]
pub struct Congestion(State);

#[derive(Default)]
enum State {
    #[default]
    Clear,
    Late {
        first: Wait,
        last_arrived: Instant,
        arrivals: u32,
    },
    Overloaded {
        last_late: Instant,
    },
}

/// One piece of work's time in a queue.
#[derive(Clone, Copy)]
pub struct Wait {
    pub arrived: Instant,
    pub now: Instant,
}

impl Wait {
    fn length(self) -> Duration {
        self.now - self.arrived
    }
}

impl Congestion {
    /// Takes note of the work at the head of the queue, and says whether to refuse some. Even in
    /// overload, that is only while the head has waited longer than is `tolerated`.
    pub fn must_shed(&mut self, wait: Wait, tolerated: Duration) -> bool {
        let is_late = wait.length() > tolerated;
        let late_from_here = State::Late { first: wait, last_arrived: wait.arrived, arrivals: 1 };
        self.0 = match self.0 {
            State::Overloaded { .. } if is_late => State::Overloaded { last_late: wait.now },
            State::Overloaded { last_late } if wait.now - last_late < CALM => return false,
            _ if !is_late => State::Clear,
            State::Clear | State::Overloaded { .. } => late_from_here,
            State::Late { first, last_arrived, arrivals } => {
                let arrivals = arrivals.saturating_add((wait.arrived != last_arrived).into());
                let lasted = (wait.now - first.now).min(wait.arrived - first.arrived);
                if lasted < INTERVAL || arrivals < LATE_ARRIVALS_MIN {
                    State::Late { first, last_arrived: wait.arrived, arrivals }
                } else if wait.length() < first.length() {
                    late_from_here
                } else {
                    State::Overloaded { last_late: wait.now }
                }
            }
        };
        is_late && self.is_overloaded()
    }

    pub fn is_overloaded(&self) -> bool {
        matches!(self.0, State::Overloaded { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves work that arrives at these microseconds, and returns when what was shed arrived.
    fn shed(arrivals: impl Iterator<Item = u64>, cost: u64, stalled_until: u64) -> Vec<u64> {
        let at = |micros| Instant::after_boot(Duration::from_micros(micros));
        let (mut congestion, mut now) = (Congestion::default(), stalled_until);
        Vec::from_iter(arrivals.filter(|&arrived| {
            now = now.max(arrived);
            let wait = Wait { arrived: at(arrived), now: at(now) };
            let is_shed = congestion.must_shed(wait, Duration::from_millis(10));
            now += if is_shed { 0 } else { cost };
            is_shed
        }))
    }

    #[test]
    fn a_burst_is_served_however_long_it_takes() {
        assert_eq!(shed((0..50_000).map(|_| 0), 100, 0).len(), 0);
        assert_eq!(shed(0..50_000, 100, 0).len(), 0);
    }

    #[test]
    fn what_gathered_in_a_stall_is_served() {
        assert_eq!(shed((0..3_000_000).step_by(200), 100, 500_000).len(), 0);
    }

    #[test]
    fn only_the_excess_is_shed_and_only_while_it_lasts() {
        let (twice, half) = ((0..2_000_000).step_by(50), (2_000_000..4_000_000).step_by(200));
        let shed = shed(twice.chain(half), 100, 0);
        assert!((19_000..=20_000).contains(&shed.len()), "{}", shed.len());
        assert!(shed.iter().all(|&arrived| arrived < 2_000_000));
    }
}
