//! How the rest of the node reaches one connection. Nothing here ever waits for the client.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use stratum_stack::{Answer, Failure};

use super::hangup::Hangup;
use crate::Namespace;
use crate::machine::Notice;
use crate::model::Zxid;

/// What a notification takes on the wire besides its path.
const NOTIFICATION_BYTES: usize = 32;

/// A write's number in its connection, and what came of it.
pub(super) type Outcome = (u64, Result<Answer<Namespace>, Failure>);

#[derive(Default)]
pub(super) struct Mailbox(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    /// In zxid order.
    notices: VecDeque<Arc<Notice>>,
    notice_bytes: usize,
    outcomes: Vec<Outcome>,
    fresh_until: u64,
    dismissal: Option<Hangup>,
    has_news: bool,
    waker: Option<Waker>,
    /// The hub has promised to call `wake`.
    is_in_line: bool,
}

/// For the senders.
impl Mailbox {
    /// Says how many bytes of notifications wait. The connection sleeps on until it is woken.
    pub fn post(&self, notice: Arc<Notice>) -> usize {
        let mut contents = self.0.lock();
        contents.notice_bytes += weight(&notice);
        contents.notices.push_back(notice);
        contents.notice_bytes
    }

    /// The connection must send nothing more. It too sleeps on until it is woken.
    pub fn dismiss(&self, why: Hangup) {
        self.0.lock().dismissal.get_or_insert(why);
    }

    /// True once between two calls of [`wake`](Self::wake).
    pub fn join_line(&self) -> bool {
        !std::mem::replace(&mut self.0.lock().is_in_line, true)
    }

    pub fn wake(&self) {
        self.announce(|contents| contents.is_in_line = false);
    }

    pub fn answer(&self, outcome: Outcome) {
        self.announce(|contents| contents.outcomes.push(outcome));
    }

    /// This replica has caught up with all that preceded the connection's first `count` requests.
    pub fn freshen(&self, count: u64) {
        self.announce(|contents| contents.fresh_until = count);
    }

    fn announce(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.0.lock();
        change(&mut contents);
        contents.has_news = true;
        let waker = contents.waker.take();
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
    }
}

/// For the connection.
impl Mailbox {
    /// Whether anything was announced since this was last true. If not, the task will be woken.
    pub fn has_news(&self, context: &Context) -> bool {
        let mut contents = self.0.lock();
        contents.waker.get_or_insert_with(|| context.waker().clone());
        std::mem::take(&mut contents.has_news)
    }

    /// Puts back news that was not acted on.
    pub fn remind(&self) {
        self.0.lock().has_news = true;
    }

    pub fn take_outcomes(&self) -> Vec<Outcome> {
        std::mem::take(&mut self.0.lock().outcomes)
    }

    pub fn notice_bytes(&self) -> usize {
        self.0.lock().notice_bytes
    }

    pub fn fresh_until(&self) -> u64 {
        self.0.lock().fresh_until
    }

    /// The next notice up to `zxid`. After a dismissal some may be missing, so that comes instead.
    pub fn take_notice(&self, zxid: Zxid, is_closing: bool) -> Result<Option<Arc<Notice>>, Hangup> {
        let mut contents = self.0.lock();
        match contents.dismissal {
            Some(Hangup::SessionEnded) if is_closing => {}
            Some(why) => return Err(why),
            None => {}
        }
        let notice = contents.notices.pop_front_if(|notice| notice.zxid <= zxid);
        contents.notice_bytes -= notice.as_deref().map_or(0, weight);
        if contents.notices.is_empty() {
            contents.notices.shrink_to(8);
        }
        Ok(notice)
    }
}

fn weight(notice: &Notice) -> usize {
    NOTIFICATION_BYTES + notice.path.len()
}
