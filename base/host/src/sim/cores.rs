//! What a machine says of its cores' idle time. Work takes no time in a simulation, so only a test changes that.

use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(super) struct Cores {
    taken_percent: u8,
    since: Duration,
    idle_before: Duration,
}

impl Cores {
    pub fn idle_time(&self, now: Duration) -> Duration {
        self.idle_before + (now - self.since) * u32::from(100 - self.taken_percent) / 100
    }

    pub fn taken_from(&self, now: Duration, taken_percent: u8) -> Self {
        Self { taken_percent, since: now, idle_before: self.idle_time(now) }
    }
}
