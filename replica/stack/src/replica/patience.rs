//! Whether a replica's callers can wait for longer, so that more of them share a round.
//!
//! A lock takes three writes in a row, and a session's calls wait for each other, so each of those
//! feels a wait several times. [Reads](crate::Database::READS_STAND_ALONE) and
//! [commands](crate::Description::stands_alone) that stand alone feel it once. While there are no
//! others, rounds are further apart. `journal/decisions/speed/patient-rounds.md` has the figures.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;

/// After the last call that was a step of a chain.
const IMPATIENT_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Patience {
    /// Since the last look.
    has_chained_call: AtomicBool,
    impatient_until: Mutex<Instant>,
}

impl Patience {
    pub fn note_chained_call(&self) {
        // Callers on many cores share it, and so seldom write it.
        if !self.has_chained_call.load(Relaxed) {
            self.has_chained_call.store(true, Relaxed);
        }
    }

    pub fn is_patient(&self, now: Instant) -> bool {
        let mut until = self.impatient_until.lock();
        if self.has_chained_call.swap(false, Relaxed) {
            *until = now + IMPATIENT_FOR;
        }
        now >= *until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_chained_call_ends_patience_for_a_while() {
        let (patience, now) = (Patience::default(), Instant::default());
        assert!(patience.is_patient(now));
        patience.note_chained_call();
        let later = [Duration::ZERO, IMPATIENT_FOR / 2, IMPATIENT_FOR];
        assert_eq!(later.map(|it| patience.is_patient(now + it)), [false, false, true]);
    }
}
