//! Limits the bytes that one sender has in flight, by how long they take to be committed.
//!
//! All that is in flight queues on links and disks that other senders share. As in TCP, the window
//! grows while it is used and answers are prompt, and shrinks while they are late. A distant log is
//! not late: its best time is allowed for.

use std::time::Duration;

use crate::Instant;

const QUEUEING_TOLERATED: Duration = Duration::from_millis(40);

pub struct CongestionWindow {
    bytes: usize,
    /// The shortest time that a flight has taken on the present route.
    best: Option<Duration>,
}

/// Bytes that were sent together.
#[derive(Clone, Copy)]
pub struct Flight {
    pub bytes: usize,
    began: Instant,
    is_window_used: bool,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { bytes: Self::BYTES_MIN, best: None }
    }
}

impl CongestionWindow {
    /// 200 MB/s, if a flight takes 5 ms.
    pub const BYTES_MIN: usize = 1 << 20;
    /// With the entry that passes it, this is what a log takes from one node, so it refuses none.
    pub const BYTES_MAX: usize = 22 << 20;

    /// The sender should wait while it has this much in flight.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `in_flight_bytes` includes these `bytes`.
    pub fn begin(&self, bytes: usize, in_flight_bytes: usize, now: Instant) -> Flight {
        // The window grows well beyond the usual need, so that a hiccup holds up no steady load.
        Flight { bytes, began: now, is_window_used: 8 * in_flight_bytes >= self.bytes }
    }

    /// Only for a flight that succeeded. A refusal says nothing about how long the route takes.
    pub fn note_committed(&mut self, flight: Flight, now: Instant) {
        let taken = now - flight.began;
        let best = *self.best.insert(self.best.map_or(taken, |best| best.min(taken)));
        let bytes = if taken > best * 3 / 2 + QUEUEING_TOLERATED {
            self.bytes.saturating_sub(flight.bytes / 2)
        } else {
            self.bytes + if flight.is_window_used { flight.bytes / 2 } else { 0 }
        };
        self.bytes = bytes.clamp(Self::BYTES_MIN, Self::BYTES_MAX);
    }

    /// Later flights go to another sequencer, which may be further away.
    pub fn note_new_route(&mut self) {
        self.best = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 64 << 10;

    /// Fills the window fifty times, and says how large it is then.
    fn settle(window: &mut CongestionWindow, time_of: fn(usize) -> Duration) -> usize {
        let now = Instant::default();
        for _ in 0..50 {
            let filled = (ENTRY_BYTES..=window.bytes()).step_by(ENTRY_BYTES);
            let flights = Vec::from_iter(filled.map(|sum| window.begin(ENTRY_BYTES, sum, now)));
            let ended = now + time_of(window.bytes());
            flights.into_iter().for_each(|flight| window.note_committed(flight, ended));
        }
        window.bytes()
    }

    #[test]
    fn a_busy_log_is_given_little_to_queue_and_a_distant_one_all_that_it_takes() {
        let window = &mut CongestionWindow::default();
        let at_100_mb_a_second = |bytes| Duration::from_nanos(10) * bytes as u32;
        assert!(settle(window, at_100_mb_a_second) < 9 << 20);
        window.note_new_route();
        assert_eq!(settle(window, |_| Duration::from_millis(300)), CongestionWindow::BYTES_MAX);
    }
}
