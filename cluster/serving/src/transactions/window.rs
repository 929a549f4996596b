//! How many parts a node may have under way, of the transactions that it coordinates.
//!
//! Those that wait outside hold nothing. Inside, each one more makes all holds longer, once some thread, link
//! or disk is full. So as in TCP, the window grows while answers are prompt, and shrinks while they are late.
//! `journal/decisions/platform/transactions.md` has the figures.

use std::time::Duration;

use stratum_host::{Instant, Timing};

const PARTS_MIN: usize = 64;
const PARTS_MAX: usize = 8192;
/// For the two commits of an answer, beyond twice their best time.
const QUEUEING_TOLERATED: Duration = Timing::QUEUE_WAIT_TOLERATED.saturating_mul(2);
/// A slot counts until the end of the next period. So those that wait for a busy partition, or for a shard
/// that is down, keep no others out.
const PERIOD: Duration = Timing::BURST_MAX;

pub(super) struct Window {
    parts_max: usize,
    /// Those that were let in during this period, and during the last.
    parts: [usize; 2],
    period: u64,
    pub period_ends: Instant,
    best: Duration,
}

/// One transaction's share of the window.
pub(super) struct Slot {
    parts: usize,
    period: u64,
    is_window_used: bool,
    is_window_least: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (parts, period, period_ends) = Default::default();
        Self { parts_max: PARTS_MIN, parts, period, period_ends, best: Duration::MAX }
    }
}

impl Window {
    /// The last to be let in may overshoot, so that one of many parts has its turn too.
    pub fn has_room(&mut self, now: Instant) -> bool {
        if now >= self.period_ends {
            self.parts = [0, self.parts[0]];
            (self.period, self.period_ends) = (self.period + 1, now + PERIOD);
        }
        self.parts_under_way() < self.parts_max
    }

    pub fn take(&mut self, parts: usize) -> Slot {
        self.parts[0] += parts;
        Slot {
            parts,
            period: self.period,
            // It grows well beyond the usual need, so that a hiccup holds up no steady load.
            is_window_used: 4 * self.parts_under_way() >= self.parts_max,
            is_window_least: self.parts_max == PARTS_MIN,
        }
    }

    /// `took` is only for an answer that needed two commits and waited for no other transaction.
    pub fn give_back(&mut self, slot: Slot, took: Option<Duration>) {
        if let Some(parts) = self.parts.get_mut((self.period - slot.period) as usize) {
            *parts -= slot.parts;
        }
        let Some(took) = took else { return };
        self.best = self.best.min(took);
        let step = slot.parts.div_ceil(2);
        if took <= 2 * self.best + QUEUEING_TOLERATED {
            self.parts_max =
                PARTS_MAX.min(self.parts_max + step * usize::from(slot.is_window_used));
        } else if slot.is_window_least {
            // It cannot have queued behind so few, so commits have become slower.
            self.best = took;
        } else {
            self.parts_max = PARTS_MIN.max(self.parts_max.saturating_sub(step));
        }
    }

    fn parts_under_way(&self) -> usize {
        self.parts[0] + self.parts[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window again and again, and gives the time that the last answers took.
    fn settle(window: &mut Window, millis_for: impl Fn(usize) -> usize) -> (usize, usize) {
        let mut last = (0, 0);
        for _ in 0..100 {
            let take = || window.has_room(Instant::default()).then(|| window.take(2));
            let slots = Vec::from_iter(std::iter::from_fn(take));
            last = (slots.len(), millis_for(slots.len()));
            let took = Some(Duration::from_millis(last.1 as u64));
            slots.into_iter().for_each(|slot| window.give_back(slot, took));
        }
        last
    }

    #[test]
    fn it_keeps_a_full_server_busy_and_its_queue_short() {
        let (_, millis) = settle(&mut Window::default(), |count| (count / 10).max(8));
        assert!((25..=85).contains(&millis), "{millis}");
    }

    #[test]
    fn commits_that_become_slower_for_good_do_not_close_it() {
        let mut window = Window::default();
        assert_eq!(settle(&mut window, |_| 8).0, PARTS_MAX / 2);
        assert_eq!(settle(&mut window, |_| 90).0, PARTS_MAX / 2);
    }

    #[test]
    fn those_that_never_end_keep_others_out_for_two_periods() {
        let (mut window, began) = (Window::default(), Instant::default());
        assert!(window.has_room(began));
        let stuck = window.take(100);
        assert!(!window.has_room(began + PERIOD) && window.has_room(began + 2 * PERIOD));
        window.give_back(stuck, None);
        assert_eq!(window.parts_under_way(), 0);
    }
}
