//! Who subscribes to what, and what that costs them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use stratum_access::{Account, Charge, OverBudget};

use super::index::{Index, Serial};
use super::{Mailbox, Protocol, Topic};

/// A mailbox that is closed has so many of its subscriptions freed at once, and the rest in turns.
const FREED_AT_ONCE: usize = 16;
const FREED_PER_TURN: usize = 1024;

/// Tells one subscriber's subscriptions apart. Under one label it gets each notice once, however
/// many of its topics have it.
pub type Label = i64;

/// How far a [walk](Subscriptions::walk) has come: to a mailbox, and the last of its subscriptions.
#[derive(Default)]
pub struct Walk(u64, Option<(Label, Topic)>);

pub struct Subscriptions<P: Protocol> {
    pub(super) index: Index,
    /// By the numbers of their mailboxes.
    pub(super) subscribers: BTreeMap<u64, Subscriber<P>>,
    /// Those whose mailboxes are closed. What they held is still in the index, and still charged.
    abandoned: Vec<Subscriber<P>>,
    /// Those to be woken, each once at most.
    line: VecDeque<Arc<Mailbox<P>>>,
    /// Of the subscriptions of `subscribers`.
    pub(super) count: usize,
    mailboxes_opened: u64,
    pub(super) notices_published: u64,
    pub(super) lists_made: Serial,
    /// In a [mirror](super::Hub::mirror), the topics that may have lost their last subscriber.
    pub(super) given_up: Option<BTreeSet<Topic>>,
}

pub(super) struct Subscriber<P: Protocol> {
    pub mailbox: Arc<Mailbox<P>>,
    /// Each with the number of the last notice before it began.
    held: BTreeMap<(Label, Topic), u64>,
    /// For what it holds.
    charge: Charge,
}

impl<P: Protocol> Subscriptions<P> {
    pub(super) fn new() -> Self {
        let (index, subscribers, abandoned, line) = Default::default();
        let (count, mailboxes_opened, notices_published, lists_made) = Default::default();
        Self {
            index,
            subscribers,
            abandoned,
            line,
            count,
            mailboxes_opened,
            notices_published,
            lists_made,
            given_up: None,
        }
    }

    /// Adds a subscriber, who must be [closed](Self::close) in the end. `account` pays for its
    /// subscriptions and its notices. It lapses if the notices that wait for it weigh more than
    /// `bytes_max`.
    pub fn open(&mut self, account: &Account, bytes_max: usize) -> Arc<Mailbox<P>> {
        self.mailboxes_opened += 1;
        let mailbox = Arc::new(Mailbox::new(self.mailboxes_opened, account, bytes_max));
        let (held, charge) = (BTreeMap::new(), account.hold(0));
        self.subscribers
            .insert(mailbox.number, Subscriber { mailbox: mailbox.clone(), held, charge });
        mailbox
    }

    pub fn close(&mut self, mailbox: &Mailbox<P>) {
        if let Some(subscriber) = self.subscribers.remove(&mailbox.number) {
            self.count -= subscriber.held.len();
            self.abandoned.push(subscriber);
            self.free_abandoned(FREED_AT_ONCE);
        }
    }

    /// It changes nothing if there is such a subscription already, or the mailbox is closed.
    pub fn subscribe(
        &mut self,
        mailbox: &Mailbox<P>,
        label: Label,
        topic: Topic,
    ) -> Result<(), OverBudget> {
        let (subscriber, mut new) = (self.subscribers.get_mut(&mailbox.number), (label, topic));
        if let Some(Subscriber { held, charge, .. }) =
            subscriber.filter(|it| !it.held.contains_key(&new))
        {
            charge.try_set(charge.bytes() + new.1.bytes())?;
            self.index.add((mailbox.number, label), &mut new.1);
            held.insert(new, self.notices_published);
            self.count += 1;
        }
        Ok(())
    }

    /// Says whether there was such a subscription.
    pub fn unsubscribe(&mut self, mailbox: &Mailbox<P>, label: Label, topic: Topic) -> bool {
        let (subscriber, old) = (self.subscribers.get_mut(&mailbox.number), (label, topic));
        let was_held = subscriber.is_some_and(|it| it.release(&old));
        if was_held {
            self.index.remove((mailbox.number, label), &old.1);
            self.count -= 1;
            self.give_up(old.1);
        }
        was_held
    }

    /// In a mirror, has the topic be among the [unwanted](Self::take_unwanted), unless it is held.
    pub fn give_up(&mut self, topic: Topic) {
        if let Some(given_up) = self.given_up.as_mut().filter(|_| !self.index.has(&topic)) {
            given_up.insert(topic);
        }
    }

    /// Up to `count` topics of which a mirror need no longer be told.
    pub fn take_unwanted(&mut self, count: usize) -> Vec<Topic> {
        let given_up = std::iter::from_fn(|| self.given_up.as_mut()?.pop_first());
        given_up.take(count).filter(|topic| !self.index.has(topic)).collect()
    }

    /// All of which a mirror must be told.
    pub fn topics(&self) -> Vec<Topic> {
        self.index.sorted_topics()
    }

    /// Those of its topics that are prefixes, unless there are more than `count_max`.
    pub fn prefixes(&self, count_max: usize) -> Option<Vec<Topic>> {
        self.index.sorted_prefixes(count_max)
    }

    /// Whether anybody subscribes to a prefix of this key.
    pub fn has_prefix_of(&self, key: &[u8]) -> bool {
        self.index.has_prefix_of(key)
    }

    /// The topics of the next `count` subscriptions. A walk meets all that last from its beginning to
    /// its end, which is when this gives none.
    pub fn walk(&self, walk: &mut Walk, count: usize) -> BTreeSet<Topic> {
        let Walk(number, last) = std::mem::take(walk);
        let rest = self.subscribers.range(number..).flat_map(|(&of, subscriber)| {
            let after = last.as_ref().filter(|_| of == number).map_or(Unbounded, Excluded);
            subscriber.held.range::<(Label, Topic), _>((after, Unbounded)).map(move |it| (of, it.0))
        });
        let met = Vec::from_iter(rest.take(count));
        *walk = met.last().map_or(Walk(u64::MAX, None), |&(of, it)| Walk(of, Some(it.clone())));
        met.into_iter().map(|(_, (_, topic))| topic.clone()).collect()
    }

    pub fn has(&self, mailbox: &Mailbox<P>, label: Label, topic: Topic) -> bool {
        self.held_since(mailbox, label, topic).is_some()
    }

    /// The subscription has had no notice up to this [number](Mailbox::last_taken), and all after it.
    pub fn held_since(&self, mailbox: &Mailbox<P>, label: Label, topic: Topic) -> Option<u64> {
        self.subscribers.get(&mailbox.number)?.held.get(&(label, topic)).copied()
    }

    pub fn topics_of(&self, mailbox: &Mailbox<P>) -> Vec<Topic> {
        let held = self.subscribers.get(&mailbox.number).into_iter().flat_map(|it| &it.held);
        held.map(|((_, topic), _)| topic.clone()).collect()
    }

    /// What a mailbox's subscriptions take.
    pub fn bytes_of(&self, mailbox: &Mailbox<P>) -> usize {
        self.subscribers.get(&mailbox.number).map_or(0, |it| it.charge.bytes())
    }

    /// How many mailboxes have a subscription, and about how many topics have one.
    pub fn subscribers_and_topics(&self) -> (usize, usize) {
        (self.subscribers.values().filter(|it| !it.held.is_empty()).count(), self.index.topics())
    }

    /// How many subscriptions there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Makes a subscriber lapse, unless it has.
    pub fn interrupt(&mut self, mailbox: &Arc<Mailbox<P>>, lapse: P::Lapse) {
        mailbox.interrupt(lapse, self.notices_published);
        self.wake(mailbox);
    }

    /// The same for all who subscribe to `topic`.
    pub fn interrupt_holders(&mut self, topic: &Topic, lapse: P::Lapse) {
        for (number, _) in self.index.holders(topic) {
            if let Some(mailbox) = self.subscribers.get(&number).map(|it| it.mailbox.clone()) {
                self.interrupt(&mailbox, lapse);
            }
        }
    }

    /// Has the hub wake a subscriber in its turn.
    pub fn wake(&mut self, mailbox: &Arc<Mailbox<P>>) {
        if mailbox.join_line() {
            self.line.push_back(mailbox.clone());
        }
    }

    pub(super) fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub(super) fn has_chores(&self) -> bool {
        self.has_line() || !self.abandoned.is_empty()
    }

    /// Frees some abandoned subscriptions, and returns up to so many mailboxes to wake.
    pub(super) fn take_turn(&mut self, wakes: usize) -> Vec<Arc<Mailbox<P>>> {
        self.free_abandoned(FREED_PER_TURN);
        let woken = Vec::from_iter(self.line.drain(..wakes.min(self.line.len())));
        woken.iter().for_each(|mailbox| mailbox.leave_line());
        woken
    }

    fn free_abandoned(&mut self, count: usize) {
        for _ in 0..count {
            let Some(Subscriber { mailbox, held, .. }) = self.abandoned.last_mut() else { return };
            match held.pop_last() {
                Some(((label, topic), _)) => {
                    self.index.remove((mailbox.number, label), &topic);
                    self.give_up(topic);
                }
                None => drop(self.abandoned.pop()),
            }
        }
    }
}

impl<P: Protocol> Subscriber<P> {
    /// Says whether it held the subscription. The caller sees to the index.
    pub fn release(&mut self, subscription: &(Label, Topic)) -> bool {
        let was_held = self.held.remove(subscription).is_some();
        if was_held {
            self.charge.set(self.charge.bytes() - subscription.1.bytes());
        }
        was_held
    }
}
