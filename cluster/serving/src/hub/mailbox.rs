//! The notices that wait for one subscriber. Nothing here ever waits for the client.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_access::{Account, Charge};

use super::{Label, Protocol};

/// Charges are rounded down to this, so that a subscriber that keeps up is never charged.
const CHARGE_STEP_BYTES: usize = 1 << 10;

/// Why a mailbox took no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overflow {
    /// It holds as much as it was opened for, or the hub has left the rest to the history.
    TooSlow,
    /// Its client holds too much of the node's memory.
    OverBudget,
}

/// A notice, and its number in the order of all that the hub has published.
pub(super) type Numbered<P> = (u64, <P as Protocol>::Notice);

/// A notice, and the label that it came under.
type Labelled<P> = (Label, <P as Protocol>::Notice);

/// What one topic has to tell, in order. It is never empty.
pub(super) struct NoticeList<P: Protocol> {
    notices: Box<[Numbered<P>]>,
    weight: usize,
    /// What each of its readers pays, until it has read all of it.
    cost: usize,
}

impl<P: Protocol> NoticeList<P> {
    pub fn new(notices: Vec<Numbered<P>>, readers: usize) -> Arc<Self> {
        let weight = notices.iter().map(|(_, notice)| P::weight(notice)).sum();
        let bytes = size_of::<Self>() + size_of_val(&*notices) + weight;
        let payers = if P::HAS_HISTORY { 1 } else { readers.max(1) };
        let cost = 2 * size_of::<Bookmark<P>>() + bytes / payers;
        Arc::new(Self { notices: notices.into(), weight, cost })
    }
}

/// How far a list has been read. The greatest is the one whose next notice is the oldest.
struct Bookmark<P: Protocol> {
    number: u64,
    label: Label,
    index: usize,
    list: Arc<NoticeList<P>>,
}

impl<P: Protocol> Ord for Bookmark<P> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.number, other.label).cmp(&(self.number, self.label))
    }
}

impl<P: Protocol> PartialOrd for Bookmark<P> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<P: Protocol> PartialEq for Bookmark<P> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<P: Protocol> Eq for Bookmark<P> {}

pub struct Mailbox<P: Protocol> {
    pub(super) number: u64,
    weight_max: usize,
    mail: Mutex<Mail<P>>,
    /// The hub has promised to wake its subscriber.
    is_in_line: AtomicBool,
    has_news: AtomicBool,
    subscriber: AtomicWaker,
}

/// Notices in order, each with the label that it came under. They are paid for until it is dropped.
pub struct Mail<P: Protocol> {
    lists: BinaryHeap<Bookmark<P>>,
    /// The last that was taken. Two lists may have the same.
    taken: (u64, Label),
    weight: usize,
    cost: usize,
    charge: Charge,
    /// With the number of the last notice before it. Nothing is posted after it.
    lapse: Option<(P::Lapse, u64)>,
}

/// For the subscriber.
impl<P: Protocol> Mailbox<P> {
    /// One that no hub knows, and so gets no notices.
    pub fn unlisted() -> Arc<Self> {
        Arc::new(Self::new(0, &Account::UNLIMITED, 0))
    }

    /// Whether it has been woken since this was last true. If not, the task will be.
    pub fn has_news(&self, context: &Context) -> bool {
        self.subscriber.register(context.waker());
        self.has_news.swap(false, SeqCst)
    }

    /// Waits until it [`has_news`](Self::has_news). It is safe to cancel.
    pub async fn news(&self) {
        // A subscriber that has news leaves no waker, so the next cannot wake it while it is busy with these.
        let has_news =
            |context: &Context| self.has_news.swap(false, SeqCst) || self.has_news(context);
        let poll = |context: &mut Context| match has_news(context) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        };
        std::future::poll_fn(poll).await;
    }

    /// Wakes the subscriber at once, for news of any kind.
    pub fn announce(&self) {
        self.remind();
        self.subscriber.wake();
    }

    /// Puts back news that was not acted on.
    pub fn remind(&self) {
        self.has_news.store(true, SeqCst);
    }

    /// Why it takes no more notices, if so.
    pub fn lapse(&self) -> Option<P::Lapse> {
        self.mail.lock().lapse()
    }

    /// The next notice, if it `is_due`. After a lapse that comes instead, unless it is one that
    /// `lets_finish` the notices before it.
    pub fn take_one(
        &self,
        is_due: impl Fn(Label, &P::Notice) -> bool,
        lets_finish: impl Fn(P::Lapse) -> bool,
    ) -> Result<Option<Labelled<P>>, P::Lapse> {
        let mail = &mut *self.mail.lock();
        if let Some(lapse) = mail.lapse().filter(|&lapse| !lets_finish(lapse)) {
            return Err(lapse);
        }
        let taken = mail.next_if(is_due);
        mail.charge.set(mail.cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES);
        Ok(taken)
    }

    /// The oldest notice that `is_wanted`. It stays here.
    pub fn find(&self, is_wanted: impl Fn(Label, &P::Notice) -> bool) -> Option<P::Notice> {
        let mail = self.mail.lock();
        let firsts = mail.lists.iter().filter_map(|Bookmark { label, index, list, .. }| {
            list.notices[*index..].iter().find(|(_, notice)| is_wanted(*label, notice))
        });
        firsts.min_by_key(|(number, _)| *number).map(|(_, notice)| notice.clone())
    }

    /// The number of the last notice that was taken. A hub numbers them from one, as it publishes them.
    pub fn last_taken(&self) -> u64 {
        self.mail.lock().taken.0
    }

    /// Empties it, and ends any lapse. Call it within [`Hub::with`](super::Hub::with) to know just
    /// where the notices that follow begin.
    pub fn take_all(&self) -> Mail<P> {
        let mut mail = self.mail.lock();
        let empty = Mail::new(mail.charge.account());
        std::mem::replace(&mut mail, empty)
    }
}

/// For the hub.
impl<P: Protocol> Mailbox<P> {
    pub(super) fn new(number: u64, account: &Account, weight_max: usize) -> Self {
        let (is_in_line, has_news, subscriber) = Default::default();
        let mail = Mutex::new(Mail::new(account));
        Self { number, weight_max, mail, is_in_line, has_news, subscriber }
    }

    /// It takes all of the lists, or else none and lapses. A `lapse` that falls among their notices
    /// comes in the same step, since the subscriber may be taking them on another thread.
    pub(super) fn post<'a>(
        &self,
        lists: impl Iterator<Item = (Label, &'a Arc<NoticeList<P>>)> + Clone,
        lapse: Option<(P::Lapse, u64)>,
    ) {
        let mail = &mut *self.mail.lock();
        let firsts = lists.clone().map(|(_, list)| &list.notices[0]);
        let (None, Some((number, first))) = (mail.lapse, firsts.min_by_key(|it| it.0)) else {
            return;
        };
        let weight = mail.weight + lists.clone().map(|(_, list)| list.weight).sum::<usize>();
        let cost = mail.cost + lists.clone().map(|(_, list)| list.cost).sum::<usize>();
        if weight > self.weight_max {
            mail.lapse = Some((P::overflow(first, Overflow::TooSlow), number - 1));
        } else if mail.charge.try_set(cost / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES).is_err() {
            mail.lapse = Some((P::overflow(first, Overflow::OverBudget), number - 1));
        } else {
            (mail.weight, mail.cost) = (weight, cost);
            mail.lists.extend(lists.map(|(label, list)| Bookmark {
                number: list.notices[0].0,
                label,
                index: 0,
                list: list.clone(),
            }));
            mail.lapse = lapse;
        }
    }

    pub(super) fn interrupt(&self, lapse: P::Lapse, last_notice: u64) {
        self.mail.lock().lapse.get_or_insert((lapse, last_notice));
    }

    /// True once between two calls of [`leave_line`](Self::leave_line).
    pub(super) fn join_line(&self) -> bool {
        !self.is_in_line.swap(true, SeqCst)
    }

    pub(super) fn leave_line(&self) {
        self.is_in_line.store(false, SeqCst);
    }
}

impl<P: Protocol> Mail<P> {
    fn new(account: &Account) -> Self {
        let (lists, taken, weight, cost, lapse) = Default::default();
        Self { lists, taken, weight, cost, charge: account.hold(0), lapse }
    }

    /// If there is one, notices are missing after these.
    pub fn lapse(&self) -> Option<P::Lapse> {
        self.lapse.map(|(lapse, _)| lapse)
    }

    fn next_if(
        &mut self,
        is_due: impl Fn(Label, &P::Notice) -> bool,
    ) -> Option<(Label, P::Notice)> {
        let last = self.lapse.map_or(u64::MAX, |(_, last)| last);
        let is_due =
            |it: &Bookmark<P>| it.number <= last && is_due(it.label, &it.list.notices[it.index].1);
        loop {
            let mut bookmark = self.lists.peek_mut().filter(|it| is_due(it))?;
            let (label, (number, notice)) =
                (bookmark.label, bookmark.list.notices[bookmark.index].clone());
            self.weight -= P::weight(&notice);
            bookmark.index += 1;
            if let Some(&(next, _)) = bookmark.list.notices.get(bookmark.index) {
                bookmark.number = next;
                drop(bookmark);
            } else {
                self.cost -= PeekMut::pop(bookmark).list.cost;
            }
            if self.lists.is_empty() {
                self.lists.shrink_to(4);
            }
            if std::mem::replace(&mut self.taken, (number, label)) != (number, label) {
                return Some((label, notice));
            }
        }
    }
}

impl<P: Protocol> Iterator for Mail<P> {
    type Item = (Label, P::Notice);

    fn next(&mut self) -> Option<Self::Item> {
        self.next_if(|_, _| true)
    }
}
