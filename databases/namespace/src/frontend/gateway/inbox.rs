//! What the replica has sent for one connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use stratum_serving::hub;

use crate::frontend::hangup::Hangup;
use crate::frontend::hub::Rules;

pub(in crate::frontend) struct Inbox {
    /// It wakes the connection for these too.
    pub(super) notices: Arc<hub::Mailbox<Rules>>,
    pub arrivals: Mutex<Arrivals>,
    is_awaited: AtomicBool,
}

#[derive(Default)]
pub(in crate::frontend) struct Arrivals {
    /// Frames. The last may not be whole.
    pub output: Vec<u8>,
    /// How much of that was metered.
    pub metered_bytes: usize,
    pub has_pong: bool,
    pub has_new_watch: bool,
    /// No output is taken after it.
    pub hangup: Option<Hangup>,
}

impl Inbox {
    pub(super) fn new(notices: Arc<hub::Mailbox<Rules>>) -> Self {
        Self { notices, arrivals: Mutex::default(), is_awaited: AtomicBool::new(false) }
    }

    /// Whether the connection has calls or pings under way. If so, a new stream wakes it. Set it before
    /// they are sent. It says whether it has changed.
    pub fn set_awaited(&self, is_awaited: bool) -> bool {
        self.is_awaited() != is_awaited && self.is_awaited.swap(is_awaited, SeqCst) != is_awaited
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.is_awaited.load(SeqCst)
    }

    pub(super) fn add(&self, change: impl FnOnce(&mut Arrivals)) {
        let mut arrivals = self.arrivals.lock();
        if arrivals.hangup.is_none() {
            change(&mut arrivals);
        }
        drop(arrivals);
        self.notices.announce();
    }
}
