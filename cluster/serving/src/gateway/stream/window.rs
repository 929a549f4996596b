//! How many bytes one end may have on their way. It does no I/O.
//!
//! Nothing can pass what is in a socket, and that takes megabytes. So some frames are *probes*, which the
//! other end acknowledges as soon as it reads them. The window is what the link carries in a little
//! more than a round trip, as those have measured it.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::Instant;

/// It takes 33 ms of a link of 8 Mbit/s.
const BYTES_MIN: u64 = 32 << 10;
const BYTES_AT_FIRST: u64 = 256 << 10;
const BYTES_MAX: u64 = 64 << 20;
/// A frame is acknowledged only once it has come whole, which adds to its round trip.
const FRAME_BYTES_MAX: u64 = 256 << 10;
/// So a full window always has some probe under way.
const UNPROBED_BYTES_MAX: u64 = BYTES_MIN;
/// What a full window may add to a round trip, besides an eighth of that.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(50);
const SAMPLES: usize = 7;
const ROUND_TRIPS_TO_GROW: u32 = 8;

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
    /// For waits, so it includes what others have queued.
    pub round_trip: RoundTrip,
    target: Target,
    /// The bytes a second that the last probes of a full window have shown.
    rates: VecDeque<u64>,
}

struct Probe {
    sent_at: Instant,
    end: u64,
    /// With its own frame.
    in_flight: u64,
}

impl Default for Window {
    fn default() -> Self {
        let (sent, probed, acknowledged, probes, round_trip, target, rates) = Default::default();
        Self {
            bytes: BYTES_AT_FIRST,
            sent,
            probed,
            acknowledged,
            probes,
            round_trip,
            target,
            rates,
        }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.sent - self.acknowledged < self.bytes
    }

    /// The most for one frame.
    pub fn frame_bytes(&self) -> usize {
        FRAME_BYTES_MAX.min(self.bytes / 4) as usize
    }

    /// Notes a frame, and says whether it is to be a probe.
    pub fn send(&mut self, bytes: usize, must_probe: bool, now: impl FnOnce() -> Instant) -> bool {
        self.sent += bytes as u64;
        let unprobed_max = UNPROBED_BYTES_MAX.min(self.bytes / 4);
        let is_probe = must_probe || self.sent - self.probed >= unprobed_max;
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
        let is_sample = in_flight <= 2 * BYTES_MIN;
        if is_sample {
            self.round_trip.add_sample(took);
        }
        let target = self.target.review(took, is_sample);
        let is_pressed = in_flight >= self.bytes / 2;
        if is_pressed && !took.is_zero() {
            self.rates.truncate(SAMPLES - 1);
            self.rates.push_front((in_flight as f64 / took.as_secs_f64()) as u64);
        }
        let mut carried = (in_flight as f64 * target.div_duration_f64(took.max(target / 2))) as u64;
        if self.target.shows_no_queue(took) {
            carried = carried.max(in_flight * 3 / 2);
        }
        // With little on its way, a late probe shows a pause more likely than a narrow link.
        let least = if is_pressed { BYTES_MIN } else { BYTES_AT_FIRST / 2 };
        let bytes = match took > target {
            true => carried.max(least).min(self.bytes),
            false => carried.max(self.bytes),
        };
        self.bytes = bytes.min(BYTES_MAX);
        Some(())
    }

    /// What the link carries in `time`, and in the round trips that the window may need to grow. There is
    /// none before the window has been full.
    pub fn bytes_in(&self, time: Duration) -> Option<usize> {
        let time = time + self.target.distance? * ROUND_TRIPS_TO_GROW;
        Some((*self.rates.iter().max()? as f64 * time.as_secs_f64()) as usize)
    }
}

/// How long a round trip may take with the window full.
///
/// Other streams, and this one's other direction, share the link's queues. If what they have queued passed
/// for distance, each end would raise the others' targets without end. A stream that opens beside a flood
/// cannot help that, so a target is little more than the least round trip.
#[derive(Default)]
struct Target {
    /// The least of the stream's life, which no queue can raise.
    distance: Option<Duration>,
    /// The least since it could last be met by no window, as when the route has become longer.
    detour: Duration,
    /// The samples in a row that have missed it.
    misses: RoundTrip,
}

impl Target {
    fn shows_no_queue(&self, took: Duration) -> bool {
        took <= self.distance.unwrap_or_default().max(self.detour) + QUEUE_TIME_MAX / 2
    }

    fn review(&mut self, took: Duration, is_sample: bool) -> Duration {
        let distance = *self.distance.insert(self.distance.unwrap_or(took).min(took));
        self.detour = self.detour.min(took);
        let sure = distance * 9 / 8 + QUEUE_TIME_MAX;
        let doubtful = self.detour * 9 / 8 + QUEUE_TIME_MAX / 4;
        let target = sure.max(doubtful);
        if took <= target {
            self.misses.0.clear();
        } else if is_sample {
            self.misses.add_sample(took);
        }
        // It rises a second time only by more than a few ends could add to each other's.
        if let Some(least) = self.misses.least().filter(|_| self.misses.0.len() == SAMPLES)
            && (doubtful <= sure || least > 2 * target)
        {
            self.detour = least;
        }
        target
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF: Duration = Duration::from_secs(15);

    /// So many `ends` keep one link full for half a minute, each from a second after the last. Gives the share of
    /// the link that was used in the second half, and the longest round trip then.
    fn flood(
        ends: usize,
        megabits: f64,
        round_trip_at: impl Fn(Duration) -> Duration,
    ) -> (f64, Duration) {
        let (bytes_per_second, mut free_at) = (megabits * 1e6 / 8.0, Duration::ZERO);
        let mut windows = Vec::from_iter((0..ends).map(|_| Window::default()));
        let (mut probes, mut carried, mut longest) = (VecDeque::new(), 0, Duration::ZERO);
        let mut now = Duration::ZERO;
        while now < 2 * HALF {
            for (end, window) in windows.iter_mut().enumerate().take(1 + now.as_secs() as usize) {
                while window.has_room() {
                    // A stream begins with a beat. One that is alone must do without that clue.
                    let is_beat = ends > 1 && window.sent == 0;
                    let bytes = if is_beat { 1 } else { window.frame_bytes() };
                    let takes = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                    free_at = free_at.max(now) + takes;
                    assert!(window.send(bytes, is_beat, || Instant::after_boot(now)));
                    probes.push_back((end, now, free_at + round_trip_at(now), bytes));
                }
            }
            let (end, sent_at, acknowledged_at, bytes) = probes.pop_front().unwrap();
            now = acknowledged_at;
            windows[end].acknowledge(Instant::after_boot(now)).unwrap();
            if now > HALF {
                (carried, longest) = (carried + bytes, longest.max(now - sent_at));
            }
        }
        (carried as f64 / bytes_per_second / HALF.as_secs_f64(), longest)
    }

    #[test]
    fn it_fills_any_link_and_keeps_the_queue_short() {
        for megabits in [16.0, 100.0, 1000.0] {
            for round_trip in [2, 160, 400].map(Duration::from_millis) {
                let (share, longest) = flood(1, megabits, |_| round_trip);
                let is_short = longest < round_trip * 9 / 4 + 3 * QUEUE_TIME_MAX;
                assert!(
                    share > 0.9 && is_short,
                    "{megabits}, {round_trip:?}: {share}, {longest:?}"
                );
            }
        }
    }

    #[test]
    fn ends_that_share_a_link_do_not_take_each_others_queues_for_distance() {
        for (ends, megabits) in [(2, 8.0), (4, 8.0), (4, 16.0), (4, 100.0)] {
            let (share, longest) = flood(ends, megabits, |_| Duration::from_millis(2));
            let is_short = longest < Duration::from_millis(700);
            assert!(share > 0.9 && is_short, "{ends}, {megabits}: {share}, {longest:?}");
        }
    }

    #[test]
    fn it_fills_a_link_again_whose_route_has_become_longer() {
        for longer in [70, 160, 400].map(Duration::from_millis) {
            let round_trip_at = |now| if now < HALF / 6 { longer / 40 } else { longer };
            let (share, _) = flood(1, 100.0, round_trip_at);
            assert!(share > 0.9, "{longer:?}: {share}");
        }
    }
}
