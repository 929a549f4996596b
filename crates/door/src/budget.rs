//! The memory that all of a node's streams may hold for calls, together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;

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
    budget: Budget,
    held: usize,
}

struct Unsent {
    bytes: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    pub fn share(&self) -> Share {
        Share { budget: self.clone(), held: 0 }
    }

    pub fn allows(&self, bytes: usize) -> bool {
        bytes < MODEST_BYTES || self.0.load(Relaxed) < NODE_BYTES_MAX
    }

    /// Counts each part of a response until the connection lets go of it: when it has been sent.
    pub fn count_unsent(&self, body: Body) -> Body {
        let budget = self.clone();
        let count = move |bytes: Bytes| {
            budget.0.fetch_add(bytes.len(), Relaxed);
            Bytes::from_owner(Unsent {
                _share: Share { budget: budget.clone(), held: bytes.len() },
                bytes,
            })
        };
        Body::new(body.map_frame(move |frame| frame.map_data(&count)))
    }
}

impl Share {
    pub fn allows(&self, bytes: usize) -> bool {
        self.budget.allows(bytes)
    }

    pub fn hold(&mut self, bytes: usize) {
        let bytes = bytes / STEP_BYTES * STEP_BYTES;
        if bytes != self.held {
            self.budget.0.fetch_add(bytes.wrapping_sub(self.held), Relaxed);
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
