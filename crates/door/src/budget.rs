//! The memory that all of a node's streams may hold for calls, together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const NODE_BYTES_MAX: usize = 256 << 20;
/// What a stream may hold even when the budget is spent, so that a few greedy clients do not shut
/// out the modest ones.
const MODEST_BYTES: usize = 64 << 10;
/// A share changes in steps of this size, so that most turns leave the shared count alone.
const STEP_BYTES: usize = 16 << 10;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Budget(Arc<AtomicUsize>);

/// One holder's part. It is updated once a turn, so a thread may overshoot by a turn's worth.
pub struct Share {
    spent: Arc<AtomicUsize>,
    held: usize,
}

impl Budget {
    pub fn share(&self) -> Share {
        Share { spent: self.0.clone(), held: 0 }
    }
}

impl Share {
    pub fn allows(&self, bytes: usize) -> bool {
        bytes < MODEST_BYTES || self.spent.load(Relaxed) < NODE_BYTES_MAX
    }

    pub fn hold(&mut self, bytes: usize) {
        let bytes = bytes / STEP_BYTES * STEP_BYTES;
        if bytes != self.held {
            self.spent.fetch_add(bytes.wrapping_sub(self.held), Relaxed);
            self.held = bytes;
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.hold(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spent_budget_stops_only_the_greedy_until_some_is_given_back() {
        let budget = Budget::default();
        let [mut one, mut another, late] = [(); 3].map(|()| budget.share());
        one.hold(NODE_BYTES_MAX / 2);
        another.hold(NODE_BYTES_MAX / 2);
        assert!(!late.allows(1 << 20) && late.allows(1000));
        one.hold(NODE_BYTES_MAX / 4);
        assert!(late.allows(1 << 20));
        one.hold(NODE_BYTES_MAX / 2);
        drop(another);
        assert!(late.allows(1 << 20));
    }
}
