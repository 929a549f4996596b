//! Lets a player whose results nobody waits for apply a busy log in fewer, larger batches.
//!
//! Such a batch takes a third less time for each command, since its code and data stay in the cache.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use tokio::sync::Notify;

const REST_MAX: Duration = Duration::from_millis(50);
/// The most work that a rest should leave, since the first read and a failover wait for it.
const BACKLOG_MAX: Duration = Duration::from_millis(1);
/// A log is busy if one apply batch has so many commands.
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
    last_batch_ended: Instant,
}

impl Laziness {
    /// Says that somebody waits for the player, and so is likely to again.
    pub fn rouse(&self, now: Instant) {
        let mut state = self.state.lock();
        state.eager_until = now + EAGER_FOR;
        if now < std::mem::take(&mut state.rests_until) {
            self.roused.notify_one();
        }
    }

    /// For a batch that has left the player with nothing to apply.
    pub fn note_caught_up(&self, commands: usize, took: Duration, now: Instant) {
        let mut state = self.state.lock();
        let since_last = now - std::mem::replace(&mut state.last_batch_ended, now);
        if commands >= stratum_host::knob!("lazy", BUSY_COMMANDS as i64) as usize && now >= state.eager_until {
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
