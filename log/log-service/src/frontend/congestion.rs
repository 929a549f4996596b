//! One congestion window for all of a node's streams to one bare log.
//!
//! Appends share links and disks with every database, so a queue of them is a queue for everyone.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_host::{CongestionWindow, Flight, Host, Share};
use stratum_log::{SegmentNumber, VirtualLog};
use stratum_types::LogId;
use tokio::sync::Notify;

/// The windows of the logs that are being appended to.
#[derive(Default)]
pub(super) struct SharedWindows(Mutex<BTreeMap<LogId, Weak<SharedWindow>>>);

pub(super) struct SharedWindow {
    host: Host,
    state: Mutex<State>,
    pub opened: Notify,
}

struct State {
    window: CongestionWindow,
    in_flight_bytes: usize,
    /// The next may have its sequencer somewhere else.
    segment: SegmentNumber,
}

/// Entries that went into the log together. They are in flight until this is dropped.
pub(super) struct InFlight {
    shared: Arc<SharedWindow>,
    flight: Flight,
    /// Of the node's window. A few small entries need none.
    share: Option<Share>,
    pub has_committed: AtomicBool,
}

impl SharedWindows {
    pub fn of(&self, host: &Host, log: &VirtualLog) -> Arc<SharedWindow> {
        let mut windows = self.0.lock();
        windows.get(&log.id()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (window, segment) = (CongestionWindow::default(), log.chain().live().number);
            let state = Mutex::new(State { window, in_flight_bytes: 0, segment });
            let shared =
                Arc::new(SharedWindow { host: host.clone(), state, opened: Notify::new() });
            windows.retain(|_, window| window.strong_count() > 0);
            windows.insert(log.id(), Arc::downgrade(&shared));
            shared
        })
    }
}

impl SharedWindow {
    /// What is in flight, unless the window is full.
    pub fn in_flight_if_open(&self) -> Option<usize> {
        let state = self.state.lock();
        (state.in_flight_bytes < state.window.bytes()).then_some(state.in_flight_bytes)
    }

    /// Takes the first of some entries, by their weights, until the window is full. Says how many.
    /// The first `free_bytes` are taken even if it is full already, and without a `share` no more.
    pub fn take(
        self: &Arc<Self>,
        segment: SegmentNumber,
        weights: impl Iterator<Item = usize>,
        free_bytes: usize,
        share: Option<Share>,
    ) -> Option<(usize, Arc<InFlight>)> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.segment, segment) != segment {
            state.window.note_new_route();
        }
        let room = state.window.bytes().saturating_sub(state.in_flight_bytes);
        let room = if share.is_some() { room } else { 0 };
        let (mut count, mut bytes) = (0, 0);
        for weight in weights {
            if bytes >= room && bytes + weight > free_bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + weight);
        }
        state.in_flight_bytes += bytes;
        let flight = state.window.begin(bytes, state.in_flight_bytes, self.host.now());
        share.iter().for_each(|share| share.note_sent(bytes));
        let in_flight =
            || InFlight { shared: self.clone(), flight, share, has_committed: false.into() };
        (count > 0).then(|| (count, Arc::new(in_flight())))
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        if self.has_committed.load(Relaxed) {
            state.window.note_committed(self.flight, self.shared.host.now());
            self.share.iter().for_each(Share::note_committed);
        }
        state.in_flight_bytes -= self.flight.bytes;
        if state.in_flight_bytes < state.window.bytes() {
            self.shared.opened.notify_waiters();
        }
    }
}
