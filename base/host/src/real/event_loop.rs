//! The event loop of a node's protocols, which under load polls every 400 µs, instead of waking for
//! each message.
//!
//! Waking a thread costs it and its waker as much as dozens of requests do, and a loop that wakes
//! for every message is always busy, at any rate. While it polls it sleeps by the clock, so nobody
//! has to wake it, and then takes all that has come. A lone client never waits for a poll.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// Each hop of a request waits half of this, and a write makes about six.
pub(super) const POLL_INTERVAL: Duration = Duration::from_micros(400);
const POLLS_AFTER_BUSY: u8 = 20;

/// A process has one such loop.
static POLLS_LEFT: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static WOKE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn event_loop() -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(wait_for_next_poll).on_thread_unpark(|| WOKE.set(Some(Instant::now())));
    builder.enable_all().build()
}

pub(super) fn note_busy() {
    POLLS_LEFT.store(POLLS_AFTER_BUSY, Relaxed);
}

pub(super) fn is_busy() -> bool {
    POLLS_LEFT.load(Relaxed) > 0
}

fn wait_for_next_poll() {
    let is_busy = POLLS_LEFT.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
    if let Some(woke) = WOKE.get().filter(|_| is_busy) {
        std::thread::sleep(POLL_INTERVAL.saturating_sub(woke.elapsed()));
    }
}
