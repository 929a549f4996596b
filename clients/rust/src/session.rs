//! Numbering writes, so that the cluster can tell a retry from a new write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_table_api::pb::WriteId;

pub(crate) struct Session {
    id: Bytes,
    window: Mutex<Window>,
    expired: AtomicBool,
}

struct Window {
    settled_below: u64,
    /// For each request from `settled_below` on, whether it will never be sent again.
    settled: VecDeque<bool>,
}

/// One write's number. Dropping it tells the cluster, with a later write, to forget the answer.
pub(crate) struct Unsettled {
    session: Arc<Session>,
    request: u64,
}

impl Session {
    pub fn new(id: Bytes) -> Self {
        let window = Window { settled_below: 1, settled: VecDeque::new() };
        Self { id, window: Mutex::new(window), expired: AtomicBool::new(false) }
    }

    pub fn is_live(&self) -> bool {
        !self.expired.load(Relaxed)
    }

    pub fn begin(self: Arc<Self>) -> Unsettled {
        let mut window = self.window.lock();
        let request = window.settled_below + window.settled.len() as u64;
        window.settled.push_back(false);
        drop(window);
        Unsettled { session: self, request }
    }
}

impl Unsettled {
    pub fn id(&self) -> WriteId {
        let settled_below = self.session.window.lock().settled_below;
        WriteId {
            session: self.session.id.clone(),
            request: self.request,
            settled_below,
            claim: false,
        }
    }

    /// Keeps later writes from using this session.
    pub fn expire_session(&self) {
        self.session.expired.store(true, Relaxed);
    }
}

impl Drop for Unsettled {
    fn drop(&mut self) {
        let window = &mut *self.session.window.lock();
        window.settled[(self.request - window.settled_below) as usize] = true;
        while window.settled.pop_front_if(|settled| *settled).is_some() {
            window.settled_below += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_settled_past_a_write_that_may_be_sent_again() {
        let session = Arc::new(Session::new(Bytes::new()));
        let [first, second, third] = [(); 3].map(|()| session.clone().begin());
        drop(second);
        assert_eq!((third.id().request, third.id().settled_below), (3, 1));
        drop(first);
        assert_eq!(third.id().settled_below, 3);
    }
}
