//! Bounds what all connections together hold in requests, replies and notifications.
//!
//! From three quarters of the limit on, the connections that hold most are sent away until half is
//! left. If the rest grow faster than those go, then at the limit any that grows is closed at once.
//! A connection with less than one [`STEP`] is neither counted nor ever closed for this.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Notify;

use super::Door;
use super::hangup::Hangup;

/// Bytes are counted in these, so that ordinary traffic never touches the shared total.
const STEP: usize = 16 << 10;

pub(super) struct Budget {
    bytes_max: usize,
    bytes: AtomicUsize,
    is_tight: Notify,
}

/// One connection's part, which is given back when this is dropped.
pub(super) struct Share {
    budget: Arc<Budget>,
    bytes: AtomicUsize,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, bytes: AtomicUsize::new(0), is_tight: Notify::new() })
    }

    pub fn share(self: &Arc<Self>) -> Arc<Share> {
        Arc::new(Share { budget: self.clone(), bytes: AtomicUsize::new(0) })
    }
}

impl Share {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Only the connection itself calls this.
    pub fn set(&self, bytes: usize) -> Result<(), Hangup> {
        let (budget, before, now) = (&self.budget, self.bytes(), bytes / STEP * STEP);
        self.bytes.store(now, Relaxed);
        if now < before {
            budget.bytes.fetch_sub(before - now, Relaxed);
        } else if now > before {
            let total = budget.bytes.fetch_add(now - before, Relaxed) + now - before;
            if total > budget.bytes_max / 4 * 3 {
                budget.is_tight.notify_one();
            }
            if total > budget.bytes_max {
                return Err(Hangup::NoRoom);
            }
        }
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.bytes.fetch_sub(self.bytes(), Relaxed);
    }
}

impl Door {
    pub(super) async fn keep_within_budget(self: Arc<Self>) {
        loop {
            self.budget.is_tight.notified().await;
            self.hub.dismiss_heaviest(self.budget.bytes_max / 2);
            self.back_off().await;
        }
    }
}
