//! How the rest of the node reaches one connection. Nothing here ever waits for the client.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_stack::{Answer, Failure};

use super::hangup::Hangup;
use crate::Namespace;
use crate::machine::Notice;
use crate::model::Zxid;

/// What a notification takes on the wire besides its path.
const NOTIFICATION_BYTES: usize = 32;
/// What an entry of a notice's ACL takes, beyond the usual few.
const ACL_ENTRY_BYTES: usize = 128;
const ACL_ENTRIES_USUAL: usize = 4;
/// So that a client that keeps up is never charged.
const CHARGE_STEP_BYTES: usize = 1 << 10;

/// A write's number in its connection, and what came of it.
pub(super) type Outcome = (u64, Result<Answer<Namespace>, Failure>);

pub(super) struct Mailbox(Mutex<Contents>);

struct Contents {
    /// In zxid order, each with what this connection pays for it.
    notices: VecDeque<(Arc<Notice>, usize)>,
    notice_bytes: usize,
    cost: usize,
    charge: Charge,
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
    pub fn new(account: &Account) -> Self {
        Self(Mutex::new(Contents {
            notices: VecDeque::new(),
            notice_bytes: 0,
            cost: 0,
            charge: account.hold(0),
            outcomes: Vec::new(),
            fresh_until: 0,
            dismissal: None,
            has_news: false,
            waker: None,
            is_in_line: false,
        }))
    }

    /// Its `hearers` share the cost of the notice. Fails if more than `bytes_max` of notifications
    /// wait, or the client has no room. The connection sleeps on until it is woken.
    pub fn post(
        &self,
        notice: &Arc<Notice>,
        hearers: usize,
        bytes_max: usize,
    ) -> Result<(), Hangup> {
        let (contents, weight) = (&mut *self.0.lock(), weight(notice));
        let cost = 2 * size_of::<(Arc<Notice>, usize)>() + weight / hearers;
        contents.notice_bytes += weight;
        contents.cost += cost;
        contents.notices.push_back((notice.clone(), cost));
        if contents.notice_bytes > bytes_max {
            return Err(Hangup::TooSlow);
        }
        Ok(contents.charge.try_set(contents.cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES)?)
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

    pub fn fresh_until(&self) -> u64 {
        self.0.lock().fresh_until
    }

    /// The next notice up to `zxid`. After a dismissal some may be missing, so that comes instead.
    pub fn take_notice(&self, zxid: Zxid, is_closing: bool) -> Result<Option<Arc<Notice>>, Hangup> {
        let contents = &mut *self.0.lock();
        match contents.dismissal {
            Some(Hangup::SessionEnded) if is_closing => {}
            Some(why) => return Err(why),
            None => {}
        }
        let Some((notice, cost)) = contents.notices.pop_front_if(|(it, _)| it.zxid <= zxid) else {
            return Ok(None);
        };
        contents.notice_bytes -= weight(&notice);
        contents.cost -= cost;
        contents.charge.set(contents.cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES);
        if contents.notices.is_empty() {
            contents.notices.shrink_to(8);
        }
        Ok(Some(notice))
    }
}

pub(super) fn weight(notice: &Notice) -> usize {
    let acl_bytes = notice.acl.entries().saturating_sub(ACL_ENTRIES_USUAL) * ACL_ENTRY_BYTES;
    NOTIFICATION_BYTES + notice.path.len() + acl_bytes
}
