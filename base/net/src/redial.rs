//! How soon an address at which nothing listens is dialled again.
//!
//! A node that comes back calls those that it works with, which ends their waiting.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;

/// The pause is this share of the time that the node has been gone, so a restart meets next to none.
const GONE_FOR_A_PAUSE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(4);

/// The first and the last of an unbroken run of refused dials.
#[derive(Default)]
pub(crate) struct Redial(Mutex<Option<(Instant, Instant)>>);

impl Redial {
    pub fn note_refusal(&self, now: Instant) {
        self.0.lock().get_or_insert((now, now)).1 = now;
    }

    pub fn forget_refusals(&self) {
        *self.0.lock() = None;
    }

    pub fn is_due(&self, now: Instant) -> bool {
        let pause =
            |first: Instant, last: Instant| PAUSE_MAX.min((last - first) / GONE_FOR_A_PAUSE);
        self.0.lock().is_none_or(|(first, last)| now >= last + pause(first, last))
    }
}
