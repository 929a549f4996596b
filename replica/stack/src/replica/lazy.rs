//! Lets a player whose results nobody waits for apply a busy log in fewer, longer runs.
//!
//! Such a run takes a third less time for each command, since its code and data stay in the cache.

use std::mem::{replace, take};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use tokio::sync::Notify;

const REST_MAX: Duration = Duration::from_millis(50);
/// The most work that a rest should leave, since the first read and a failover wait for it.
const BACKLOG_MAX: Duration = Duration::from_millis(1);
/// A log is busy if catching up with it takes so many commands.
const BUSY_COMMANDS: usize = 16;
/// After the last read, write or event for watchers.
const EAGER_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Laziness {
    state: Mutex<State>,
    roused: Notify,
}

#[derive(Default)]
struct State {
    eager_until: Instant,
    rests_until: Instant,
    last_caught_up: Instant,
    /// What has been applied since then, and how long that took.
    commands: usize,
    took: Duration,
}

impl Laziness {
    /// Says that somebody waits for the player, and so is likely to again.
    pub fn rouse(&self, now: Instant) {
        let mut state = self.state.lock();
        state.eager_until = now + EAGER_FOR;
        if now < take(&mut state.rests_until) {
            self.roused.notify_one();
        }
    }

    pub fn note_batch(&self, commands: usize, took: Duration) {
        let mut state = self.state.lock();
        state.commands += commands;
        state.took += took;
    }

    /// Follows a batch that has left the player with nothing to apply.
    pub fn note_caught_up(&self, now: Instant) {
        let mut state = self.state.lock();
        let (commands, took) = (take(&mut state.commands), take(&mut state.took));
        let since_last = now - replace(&mut state.last_caught_up, now);
        if commands >= BUSY_COMMANDS && now >= state.eager_until {
            let times = BACKLOG_MAX.div_duration_f64(took.max(Duration::from_micros(1)));
            state.rests_until = now + since_last.min(REST_MAX).mul_f64(times).min(REST_MAX);
        }
    }

    /// It may be cancelled.
    pub async fn rest(&self, host: &Host) {
        let rests_until = || Some(self.state.lock().rests_until).filter(|&it| host.now() < it);
        while let Some(until) = rests_until() {
            host.mark("stack.rested");
            let _ = host.timeout_at(until, self.roused.notified()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rest_leaves_the_same_backlog_however_the_last_run_was_sliced() {
        let at = |millis| Instant::after_boot(Duration::from_millis(millis));
        for slices in [1, 10] {
            let laziness = Laziness::default();
            laziness.note_caught_up(at(10));
            (0..slices)
                .for_each(|_| laziness.note_batch(100 / slices as usize, BACKLOG_MAX / slices));
            laziness.note_caught_up(at(20));
            assert_eq!(laziness.state.lock().rests_until, at(30));
        }
    }
}
