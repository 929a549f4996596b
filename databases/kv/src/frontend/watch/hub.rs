//! Deals each event to the mailboxes of the streams that watch its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use stratum_access::{Account, Budget, Charge};
use stratum_stack::{Feed, Handle, Played};
use tokio::sync::Notify;

use super::WatchId;
use crate::Kv;
use crate::history::{Revision, Span, Totals, weight};
use crate::machine::Event;

const MAILBOX_BYTES_MAX: usize = 4 << 20;
/// All streams wait while events are dealt. After about this many steps, some 20 ms, the rest are
/// left for each watcher to read from the history, in its own client's share of a thread.
const DEALING_STEPS_MAX: usize = 1 << 19;
/// Hashing or comparing this much of a key counts as a step.
const STEP_BYTES: usize = 256;
/// A post takes a lock and a charge, and mostly misses the cache.
const POST_STEPS: usize = 6;

pub struct Hub {
    handle: Handle<Kv>,
    feed: Feed<Arc<Event>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Every later event is still to be dealt.
    revision: Revision,
    /// Watches by their spans' stems, and those by length, so that a key finds all that it begins
    /// with.
    stems: BTreeMap<usize, HashMap<Bytes, BTreeMap<Address, Subscriber>>>,
    mailboxes_opened: u64,
}

/// A mailbox's number, and a watch of its stream.
type Address = (u64, WatchId);
type Subscriber = (Span, Arc<Mailbox>);

pub struct Mailbox {
    number: u64,
    mail: Mutex<Mail>,
    pub filled: Notify,
}

pub struct Mail {
    pub events: Vec<(WatchId, Arc<Event>)>,
    /// Events after this revision are missing, because there was no room or no time, or the feed
    /// had a gap. Its watches may have been unsubscribed.
    pub broken_after: Option<Revision>,
    pub charge: Charge,
}

impl Mail {
    fn new(account: &Account) -> Self {
        Self { events: Vec::new(), broken_after: None, charge: account.hold(0) }
    }
}

impl Hub {
    pub fn new(handle: Handle<Kv>) -> Self {
        let feed = handle.feed();
        let totals = handle.read_stale().ok().and_then(|view| Totals::load(&view).ok());
        let revision = totals.map_or(0, |totals| totals.revision);
        Self { handle, feed, state: Mutex::new(State { revision, ..State::default() }) }
    }

    /// It has a share of its thread, like a client, since clients can keep it busy without end.
    pub async fn keep_dealing(&self) {
        let dealing = async {
            loop {
                self.feed.ready().await;
                self.deal(&mut self.state.lock());
                stratum_host::yield_now().await;
            }
        };
        Budget::default()
            .open_account("hub")
            .schedule(&self.handle.host().for_clients(), dealing)
            .await
    }

    pub fn open_mailbox(&self, account: &Account) -> Arc<Mailbox> {
        let mut state = self.state.lock();
        state.mailboxes_opened += 1;
        Arc::new(Mailbox {
            number: state.mailboxes_opened,
            mail: Mutex::new(Mail::new(account)),
            filled: Notify::new(),
        })
    }

    /// The watch gets the events after the revision that is returned. It may have been subscribed.
    pub fn subscribe(&self, mailbox: &Arc<Mailbox>, id: WatchId, span: &Span) -> Revision {
        let (mut state, stem) = (self.state.lock(), span.stem());
        let subscribers = state.stems.entry(stem.len()).or_default().entry(stem).or_default();
        subscribers.insert((mailbox.number, id), (span.clone(), mailbox.clone()));
        state.revision
    }

    pub fn unsubscribe(&self, mailbox: &Mailbox, id: WatchId, span: &Span) {
        let (mut state, stem) = (self.state.lock(), span.stem());
        let stems = state.stems.entry(stem.len()).or_default();
        let subscribers = stems.entry(stem.clone()).or_default();
        subscribers.remove(&(mailbox.number, id));
        if subscribers.is_empty() {
            stems.remove(&stem);
        }
        if stems.is_empty() {
            state.stems.remove(&stem.len());
        }
    }

    /// Empties a mailbox. From now on it gets the events after the revision that is returned.
    pub fn collect(&self, mailbox: &Mailbox) -> (Mail, Revision) {
        let mut state = self.state.lock();
        self.deal(&mut state);
        let mut mail = mailbox.mail.lock();
        let empty = Mail::new(mail.charge.account());
        (std::mem::replace(&mut mail, empty), state.revision)
    }

    fn deal(&self, state: &mut State) {
        let mut steps = 0;
        while let Some(Played { view, events, after_gap }) = self.feed.try_next() {
            if after_gap {
                state.unsubscribe_all(state.revision);
                match Totals::load(&view) {
                    Ok(totals) => state.revision = totals.revision,
                    // It rebuilds, which makes another gap.
                    Err(fault) => drop(self.handle.report(fault)),
                }
                continue;
            }
            for event in events.iter() {
                let revision = event.change.stamp.revision;
                if steps > DEALING_STEPS_MAX && !state.stems.is_empty() {
                    self.handle.host().mark("kv.dealing_cut_short");
                    state.unsubscribe_all(revision - 1);
                }
                if event.is_large_deletion() {
                    state.unsubscribe_all(revision - 1);
                }
                steps += state.post(event);
                state.revision = revision;
            }
        }
    }
}

impl State {
    /// Says how many steps it took.
    fn post(&self, event: &Arc<Event>) -> usize {
        let (key, mut steps) = (&event.change.key, 0);
        for (&length, stems) in self.stems.range(..=key.len()) {
            steps += 1 + length / STEP_BYTES;
            for (&(_, id), (span, mailbox)) in stems.get(&key[..length]).into_iter().flatten() {
                steps += 1 + span.from.len().min(key.len()) / STEP_BYTES;
                if span.contains(key) {
                    mailbox.post(id, event);
                    steps += POST_STEPS;
                }
            }
        }
        steps
    }

    /// Tells every stream that it has been posted nothing sure after `whole`.
    fn unsubscribe_all(&mut self, whole: Revision) {
        let stems = std::mem::take(&mut self.stems).into_values().flat_map(HashMap::into_values);
        let all = stems.flatten().map(|((number, _), (_, mailbox))| (number, mailbox));
        BTreeMap::from_iter(all).values().for_each(|mailbox| mailbox.break_after(whole));
    }
}

impl Mailbox {
    fn post(&self, id: WatchId, event: &Arc<Event>) {
        let mut mail = self.mail.lock();
        if mail.broken_after.is_none() {
            let value_bytes = event.value.as_ref().map_or(0, Bytes::len);
            let bytes = mail.charge.bytes() + weight(event.change.key.len() + value_bytes);
            if bytes <= MAILBOX_BYTES_MAX && mail.charge.try_set(bytes).is_ok() {
                mail.events.push((id, event.clone()));
            } else {
                mail.broken_after = Some(event.change.stamp.revision - 1);
            }
            self.filled.notify_one();
        }
    }

    fn break_after(&self, revision: Revision) {
        self.mail.lock().broken_after.get_or_insert(revision);
        self.filled.notify_one();
    }
}
