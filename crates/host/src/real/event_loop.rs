//! The event loop of a node's protocols, which works in beats while it has a crowd to serve.
//!
//! Waking a thread costs it and its waker as much as dozens of requests do, and a loop that wakes for
//! every message is always busy, at any rate. In beats it sleeps by the clock, so nobody has to wake
//! it, and then takes all that has come. A lone client never waits for a beat.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// Each hop of a request waits half of this, and a write makes about six.
const BEAT: Duration = Duration::from_micros(400);
const BEATS_AFTER_A_CROWD: u8 = 20;

/// A process has one such loop.
static BEATS_LEFT: AtomicU8 = AtomicU8::new(0);

thread_local! {
    static WOKE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn event_loop() -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(wait_for_the_beat).on_thread_unpark(|| WOKE.set(Some(Instant::now())));
    builder.enable_all().build()
}

pub(super) fn note_crowd() {
    BEATS_LEFT.store(BEATS_AFTER_A_CROWD, Relaxed);
}

fn wait_for_the_beat() {
    let is_crowded = BEATS_LEFT.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
    if let Some(woke) = WOKE.get().filter(|_| is_crowded) {
        std::thread::sleep(BEAT.saturating_sub(woke.elapsed()));
    }
}
