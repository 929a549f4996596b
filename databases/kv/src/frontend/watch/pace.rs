//! Spaces the answers of busy streams. An answer costs a wake-up and a write, which is some forty times
//! what an event in it does. So a crowd that hears of every change is told of more at a time, and
//! leaves the thread to those who call.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;

/// A store's streams on one node send 8,000 answers a second before any of them rests.
const ANSWER_TIME: Duration = Duration::from_micros(125);
const REST_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    booked_until: Mutex<Instant>,
}

impl Pace {
    /// For a stream that has just sent live events. Says when it may send the next, if that is not at once.
    pub fn book(&self, now: Instant) -> Option<Instant> {
        let mut booked_until = self.booked_until.lock();
        let turn = (*booked_until).clamp(now, now + REST_MAX);
        *booked_until = turn + ANSWER_TIME;
        (turn > now).then_some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_stream_never_rests_and_a_crowd_rests_by_its_size_up_to_a_limit() {
        let (pace, now) = (Pace::default(), Instant::after_boot(Duration::from_secs(1)));
        let rests = Vec::from_iter((0..1000).map(|_| pace.book(now).map(|it| it - now)));
        assert_eq!(
            [rests[0], rests[80], rests[999]],
            [None, Some(80 * ANSWER_TIME), Some(REST_MAX)]
        );
        assert_eq!(pace.book(now + 2 * REST_MAX), None);
    }
}
