//! How long one peer may leave a ping unanswered before it is found silent.
//!
//! A peer that is far away, or behind a congested link, would be found silent after each ping, and lose
//! its connections and its calls. So repeated false alarms double its timeout, until it is prompt again.

/// Silence is counted in our own ticks, not in time, so that a node which was itself paused or
/// starved does not blame its peers.
pub(crate) const TICKS_TO_SILENT: u32 = 10;
/// A later pong ended a real outage. This allows for a new connection on a slow link.
const FALSE_ALARM_TICKS_MAX: u32 = 60;
const DOUBLINGS_MAX: u32 = 2;
/// A pong that follows a repeated ping looks early, so one calm second says little.
const CALM_SECONDS_TO_HALVE: u32 = 8;

#[derive(Default)]
pub(crate) struct SilenceTimeout {
    /// The first doubles nothing, since it may have been a pause.
    false_alarms: u32,
    calm_seconds: u32,
    has_pong_this_second: bool,
}

impl SilenceTimeout {
    pub fn ticks(&self) -> u32 {
        TICKS_TO_SILENT << self.false_alarms.saturating_sub(1)
    }

    /// Of a ping that had waited for so many `ticks`.
    pub fn note_pong(&mut self, ticks: u32, was_silent: bool) {
        self.has_pong_this_second = true;
        if ticks >= self.ticks() / 4 {
            self.calm_seconds = 0;
        }
        if was_silent && (TICKS_TO_SILENT..=FALSE_ALARM_TICKS_MAX).contains(&ticks) {
            self.false_alarms = (self.false_alarms + 1).min(DOUBLINGS_MAX + 1);
        }
    }

    pub fn note_idle_tick(&mut self) {
        self.calm_seconds += u32::from(std::mem::take(&mut self.has_pong_this_second));
        if self.calm_seconds >= CALM_SECONDS_TO_HALVE {
            (self.false_alarms, self.calm_seconds) = (self.false_alarms.saturating_sub(1), 0);
        }
    }
}
