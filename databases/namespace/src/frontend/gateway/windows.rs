//! How many calls a connection may have in flight.
//!
//! While its link has room the replica takes a stream's calls in order, so one client's long pipelines would
//! delay all others' calls. Its connections share one window, and the rest of their calls wait in their sockets.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use stratum_access::Account;

/// About two milliseconds of the replica's work.
const CLIENT_CALLS_MAX: usize = 2048;
const CONNECTION_CALLS_MAX: usize = 1024;
/// Up to so many, a connection needs no share.
const CONNECTION_CALLS_MIN: usize = 4;

/// By [payer](Account::payer). Each of its connections that pipelines has a clone.
#[derive(Default)]
pub(in crate::frontend) struct Windows(Mutex<HashMap<u64, Arc<()>>>);

/// One connection's share.
#[derive(Default)]
pub(in crate::frontend) struct Window(Option<Arc<()>>);

impl Windows {
    pub(super) fn forget_unused(&self) {
        self.0.lock().retain(|_, it| Arc::strong_count(it) > 1);
    }
}

impl Window {
    /// It has room for some call whenever none is in flight, so a reply is all that it ever waits for.
    pub fn has_room(&mut self, in_flight: usize, all: &Windows, account: &Account) -> bool {
        if in_flight < CONNECTION_CALLS_MIN {
            self.0.take_if(|_| in_flight == 0);
            return true;
        }
        let join = || all.0.lock().entry(account.payer().0).or_default().clone();
        let sharers = Arc::strong_count(self.0.get_or_insert_with(join)) - 1;
        in_flight < CONNECTION_CALLS_MAX.min(CLIENT_CALLS_MAX / sharers)
    }
}
