//! How the rest of the node reaches one connection. Nothing here ever waits for the client.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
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

/// A notice, and its number in the order of all that the hub has heard.
pub(super) type Numbered = (u64, Arc<Notice>);

/// What one watch has to tell, in order. It is never empty.
pub(super) struct NoticeList {
    notices: Box<[Numbered]>,
    bytes: usize,
    /// What each of its readers pays, until it has read all of it.
    cost: usize,
}

impl NoticeList {
    pub fn new(notices: Vec<Numbered>, readers: usize) -> Arc<Self> {
        let bytes = notices.iter().map(|(_, notice)| weight(notice)).sum();
        let shared = size_of::<Self>() + size_of_val(&*notices) + bytes;
        let cost = 2 * size_of::<Cursor>() + shared / readers;
        Arc::new(Self { notices: notices.into(), bytes, cost })
    }
}

/// How far a list has been read. The greatest is the one whose next notice is the oldest.
struct Cursor {
    number: u64,
    index: usize,
    list: Arc<NoticeList>,
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        other.number.cmp(&self.number)
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Eq for Cursor {}

pub(super) struct Mailbox(Mutex<Contents>);

struct Contents {
    lists: BinaryHeap<Cursor>,
    /// The number of the last notice taken. Two lists may have the same.
    taken: u64,
    notice_bytes: usize,
    cost: usize,
    charge: Charge,
    outcomes: Vec<Outcome>,
    /// With the number of the last notice before it.
    dismissal: Option<(Hangup, u64)>,
    has_news: bool,
    waker: Option<Waker>,
    /// The hub has promised to call `wake`.
    is_in_line: bool,
}

/// For the senders.
impl Mailbox {
    pub fn new(account: &Account) -> Self {
        Self(Mutex::new(Contents {
            lists: BinaryHeap::new(),
            taken: 0,
            notice_bytes: 0,
            cost: 0,
            charge: account.hold(0),
            outcomes: Vec::new(),
            dismissal: None,
            has_news: false,
            waker: None,
            is_in_line: false,
        }))
    }

    /// Fails if more than `bytes_max` of notifications wait, or the client has no room. The
    /// connection sleeps on until it is woken.
    pub fn post(&self, lists: Vec<Arc<NoticeList>>, bytes_max: usize) -> Result<(), Hangup> {
        let contents = &mut *self.0.lock();
        for list in lists {
            contents.notice_bytes += list.bytes;
            contents.cost += list.cost;
            contents.lists.push(Cursor { number: list.notices[0].0, index: 0, list });
        }
        if contents.notice_bytes > bytes_max {
            return Err(Hangup::TooSlow);
        }
        Ok(contents.charge.try_set(contents.cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES)?)
    }

    /// The connection must send nothing more. It too sleeps on until it is woken.
    pub fn dismiss(&self, why: Hangup, last_notice: u64) {
        self.0.lock().dismissal.get_or_insert((why, last_notice));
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
        contents.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        std::mem::take(&mut contents.has_news)
    }

    /// Puts back news that was not acted on.
    pub fn remind(&self) {
        self.0.lock().has_news = true;
    }

    pub fn take_outcomes(&self) -> Vec<Outcome> {
        std::mem::take(&mut self.0.lock().outcomes)
    }

    /// The next notice up to `zxid`. After a dismissal some may be missing, so that comes instead.
    pub fn take_notice(&self, zxid: Zxid, is_closing: bool) -> Result<Option<Arc<Notice>>, Hangup> {
        let contents = &mut *self.0.lock();
        let last = match contents.dismissal {
            Some((Hangup::SessionEnded, last)) if is_closing => last,
            Some((why, _)) => return Err(why),
            None => u64::MAX,
        };
        while let Some((number, notice)) = contents.pop_notice(last, zxid) {
            if std::mem::replace(&mut contents.taken, number) != number {
                return Ok(Some(notice));
            }
        }
        Ok(None)
    }
}

impl Contents {
    fn pop_notice(&mut self, last: u64, zxid: Zxid) -> Option<Numbered> {
        let is_due = |it: &Cursor| it.number <= last && it.list.notices[it.index].1.zxid <= zxid;
        let mut cursor = self.lists.peek_mut().filter(|it| is_due(it))?;
        let next = cursor.list.notices[cursor.index].clone();
        self.notice_bytes -= weight(&next.1);
        cursor.index += 1;
        if let Some(&(number, _)) = cursor.list.notices.get(cursor.index) {
            cursor.number = number;
            return Some(next);
        }
        self.cost -= PeekMut::pop(cursor).list.cost;
        self.charge.set(self.cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES);
        if self.lists.is_empty() {
            self.lists.shrink_to(4);
        }
        Some(next)
    }
}

pub(super) fn weight(notice: &Notice) -> usize {
    let acl_bytes = notice.acl.entries().saturating_sub(ACL_ENTRIES_USUAL) * ACL_ENTRY_BYTES;
    NOTIFICATION_BYTES + notice.path.len() + acl_bytes
}
