//! How many bytes one end may have on their way. It does no I/O.
//!
//! Nothing can pass what is in a socket, and that takes megabytes. So some frames are *probes*, which the
//! other end acknowledges as soon as it reads them. The window is what the link carries in a little
//! more than a round trip, as those have measured it.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::Instant;

/// It takes 65 ms of a link of 16 Mbit/s.
const BYTES_MIN: u64 = 128 << 10;
const BYTES_AT_FIRST: u64 = 2 * BYTES_MIN;
const BYTES_MAX: u64 = 64 << 20;
/// So a full window always has some probe under way.
const UNPROBED_BYTES_MAX: u64 = BYTES_MIN / 4;
/// What a full window may add to a round trip, besides half of that.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(50);
const SAMPLES: usize = 7;

/// Goes by the least of the latest samples, since a pause or a queue is no distance.
#[derive(Default)]
pub(super) struct RoundTrip(VecDeque<Duration>);

impl RoundTrip {
    pub fn add_sample(&mut self, took: Duration) {
        self.0.truncate(SAMPLES - 1);
        self.0.push_front(took);
    }

    /// There is none before the first sample.
    pub fn least(&self) -> Option<Duration> {
        self.0.iter().min().copied()
    }
}

pub(super) struct Window {
    bytes: u64,
    /// These count all that was ever sent: `acknowledged <= probed <= sent`.
    sent: u64,
    probed: u64,
    acknowledged: u64,
    /// Those without an acknowledgement, oldest first.
    probes: VecDeque<Probe>,
    pub round_trip: RoundTrip,
}

struct Probe {
    sent_at: Instant,
    end: u64,
    /// With its own frame.
    in_flight: u64,
}

impl Default for Window {
    fn default() -> Self {
        let (sent, probed, acknowledged, probes, round_trip) = Default::default();
        Self { bytes: BYTES_AT_FIRST, sent, probed, acknowledged, probes, round_trip }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.sent - self.acknowledged < self.bytes
    }

    /// The most for one frame.
    pub fn frame_bytes(&self) -> usize {
        (self.bytes / 4) as usize
    }

    /// Notes a frame, and says whether it is to be a probe.
    pub fn send(&mut self, bytes: usize, must_probe: bool, now: impl FnOnce() -> Instant) -> bool {
        self.sent += bytes as u64;
        let is_probe = must_probe || self.sent - self.probed >= UNPROBED_BYTES_MAX;
        if is_probe {
            let (end, in_flight) = (self.sent, self.sent - self.acknowledged);
            self.probes.push_back(Probe { sent_at: now(), end, in_flight });
            self.probed = end;
        }
        assert!(self.has_room() || !self.probes.is_empty(), "nothing would open the window");
        is_probe
    }

    /// For the oldest probe. It fails if there is none.
    pub fn acknowledge(&mut self, now: Instant) -> Option<()> {
        let Probe { sent_at, end, in_flight } = self.probes.pop_front()?;
        let took = now - sent_at;
        self.acknowledged = end;
        // Behind more, it may have measured this end's own queue.
        if in_flight <= BYTES_MIN {
            self.round_trip.add_sample(took);
        }
        let target = self.round_trip.least().unwrap_or(took) * 3 / 2 + QUEUE_TIME_MAX;
        let carried = (in_flight as f64 * target.div_duration_f64(took.max(target / 2))) as u64;
        let bytes = if took > target { carried.min(self.bytes) } else { carried.max(self.bytes) };
        self.bytes = bytes.clamp(BYTES_MIN, BYTES_MAX);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a link full for half a minute. Gives the share of it that was used in the second half, and the
    /// longest round trip then.
    fn flood(bytes_per_second: f64, round_trip: Duration) -> (f64, Duration) {
        let (mut window, mut now, mut free_at) =
            (Window::default(), Duration::ZERO, Duration::ZERO);
        let (mut probes, mut carried, mut longest) = (VecDeque::new(), 0, Duration::ZERO);
        let half = Duration::from_secs(15);
        while now < 2 * half {
            while window.has_room() {
                let bytes = window.frame_bytes();
                free_at =
                    free_at.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                assert!(window.send(bytes, false, || Instant::after_boot(now)));
                probes.push_back((now, free_at + round_trip, bytes));
            }
            let (sent_at, acknowledged_at, bytes) = probes.pop_front().unwrap();
            now = acknowledged_at;
            window.acknowledge(Instant::after_boot(now)).unwrap();
            if now > half {
                (carried, longest) = (carried + bytes, longest.max(now - sent_at));
            }
        }
        (carried as f64 / bytes_per_second / half.as_secs_f64(), longest)
    }

    #[test]
    fn it_fills_any_link_and_keeps_the_queue_short() {
        for megabits in [16.0, 100.0, 1000.0] {
            for round_trip in [2, 160, 400].map(Duration::from_millis) {
                let (share, longest) = flood(megabits * 1e6 / 8.0, round_trip);
                let is_short = longest < round_trip * 9 / 4 + 3 * QUEUE_TIME_MAX;
                assert!(
                    share > 0.9 && is_short,
                    "{megabits}, {round_trip:?}: {share}, {longest:?}"
                );
            }
        }
    }
}
