//! Limits what all of a node's streams have in flight to one bare log, by how long appends take.
//!
//! Appends share links, disks and the protocols' thread with every database, so a queue of them is
//! a queue for everyone. As in TCP, the window grows while it is used and appends are prompt, and
//! shrinks while they are late. A distant log is not late: its best time is allowed for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use stratum_log::{SegmentNumber, VirtualLog};
use stratum_types::LogId;
use tokio::sync::Notify;

/// 200 MB/s, if an append takes 5 ms.
const WINDOW_BYTES_MIN: usize = 1 << 20;
/// With the entry that passes it, this is what the log takes from one node, so it refuses none.
const WINDOW_BYTES_MAX: usize = 22 << 20;
const QUEUEING_TOLERATED: Duration = Duration::from_millis(40);
/// A smaller window does nothing against an entry beyond this. If that takes longer than is
/// tolerated, it keeps the window full for a while afterwards.
const LARGE_BYTES_MIN: usize = 2 * WINDOW_BYTES_MIN;
const LARGE_TIME_TOLERATED: Duration = Duration::from_millis(60);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// The windows of the logs that are being appended to.
#[derive(Default)]
pub(super) struct CongestionWindows(Mutex<BTreeMap<LogId, Weak<CongestionWindow>>>);

pub(super) struct CongestionWindow {
    host: Host,
    state: Mutex<State>,
    pub opened: Notify,
}

struct State {
    window_bytes: usize,
    in_flight_bytes: usize,
    /// The best time in this segment. The next may have its sequencer somewhere else.
    best: Option<Duration>,
    segment: SegmentNumber,
}

/// Entries that went into the log together. They are in flight until this is dropped.
pub(super) struct Flight {
    window: Arc<CongestionWindow>,
    bytes: usize,
    began: Instant,
    is_window_used: bool,
    has_large_entry: bool,
    /// A refusal says nothing about how long the log takes.
    pub has_committed: AtomicBool,
}

impl CongestionWindows {
    pub fn of(&self, host: &Host, log: &VirtualLog) -> Arc<CongestionWindow> {
        let mut windows = self.0.lock();
        windows.get(&log.id()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let window = CongestionWindow::new(host, log.chain().live().number);
            windows.retain(|_, window| window.strong_count() > 0);
            windows.insert(log.id(), Arc::downgrade(&window));
            window
        })
    }
}

impl CongestionWindow {
    fn new(host: &Host, segment: SegmentNumber) -> Arc<Self> {
        let state =
            State { window_bytes: WINDOW_BYTES_MIN, in_flight_bytes: 0, best: None, segment };
        Arc::new(Self { host: host.clone(), state: Mutex::new(state), opened: Notify::new() })
    }

    /// Waiters are woken whenever there is room, since the window may have just grown.
    fn release(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.in_flight_bytes -= bytes;
        if state.in_flight_bytes < state.window_bytes {
            self.opened.notify_waiters();
        }
    }

    /// Takes the first of some entries, by their weights, until the window is full. Says how many.
    /// The first `free_bytes` are taken even if it is full already.
    pub fn take(
        self: &Arc<Self>,
        segment: SegmentNumber,
        weights: impl Iterator<Item = usize>,
        free_bytes: usize,
    ) -> Option<(usize, Arc<Flight>)> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.segment, segment) != segment {
            state.best = None;
        }
        let room = state.window_bytes.saturating_sub(state.in_flight_bytes);
        let (mut count, mut bytes, mut has_large_entry) = (0, 0, false);
        for weight in weights {
            if bytes >= room && bytes + weight > free_bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + weight);
            has_large_entry |= weight > LARGE_BYTES_MIN;
        }
        state.in_flight_bytes += bytes;
        // It grows well beyond what is usual, so that a hiccup does not hold up a steady load.
        let is_window_used = 8 * state.in_flight_bytes >= state.window_bytes;
        (count > 0).then(|| {
            let (window, began, has_committed) = (self.clone(), self.host.now(), false.into());
            (
                count,
                Arc::new(Flight {
                    window,
                    bytes,
                    began,
                    is_window_used,
                    has_large_entry,
                    has_committed,
                }),
            )
        })
    }
}

impl State {
    /// Learns from a flight that was committed, and says how much longer it is to be counted.
    fn adjust(&mut self, flight: &Flight, taken: Duration) -> Duration {
        if flight.bytes <= LARGE_BYTES_MIN {
            self.best = Some(self.best.map_or(taken, |best| best.min(taken)));
        }
        let queueing = taken.saturating_sub(self.best.unwrap_or_default() * 3 / 2);
        let window_bytes = if queueing > QUEUEING_TOLERATED {
            self.window_bytes.saturating_sub(flight.bytes / 2)
        } else {
            self.window_bytes + if flight.is_window_used { flight.bytes / 2 } else { 0 }
        };
        self.window_bytes = window_bytes.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        let pause = PAUSE_MAX.min(4 * queueing.saturating_sub(LARGE_TIME_TOLERATED));
        if flight.has_large_entry { pause } else { Duration::ZERO }
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        let (window, bytes) = (self.window.clone(), self.bytes);
        let pause = match self.has_committed.load(Relaxed) {
            true => window.state.lock().adjust(self, window.host.now() - self.began),
            false => Duration::ZERO,
        };
        if pause.is_zero() {
            return window.release(bytes);
        }
        let releasing = async move {
            window.host.sleep(window.host.jitter(pause)).await;
            window.release(bytes);
        };
        self.window.host.spawn(releasing).detach();
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::sim::Sim;

    use super::*;

    const ENTRY_BYTES: usize = 64 << 10;

    /// Fills the window round after round, and says how much the last round had.
    fn settled_bytes(time_of: fn(usize) -> Duration) -> usize {
        let sim = Sim::new(1);
        sim.run(async {
            let (window, mut bytes) = (CongestionWindow::new(&sim.host(), SegmentNumber(0)), 0);
            for _ in 0..50 {
                let take = || window.take(SegmentNumber(0), [ENTRY_BYTES].into_iter(), 0);
                let flights = Vec::from_iter(std::iter::from_fn(take));
                bytes = flights.len() * ENTRY_BYTES;
                sim.sleep(time_of(bytes)).await;
                flights.iter().for_each(|(_, it)| it.has_committed.store(true, Relaxed));
            }
            bytes
        })
    }

    #[test]
    fn a_busy_log_is_given_little_to_queue_and_a_distant_one_all_that_it_takes() {
        let at_100_mb_a_second = |bytes| Duration::from_nanos(10) * bytes as u32;
        assert!(settled_bytes(at_100_mb_a_second) < 9 << 20);
        assert_eq!(settled_bytes(|_| Duration::from_millis(300)), WINDOW_BYTES_MAX);
    }
}
