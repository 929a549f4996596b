//! Deals each event to the mailboxes of the streams that watch its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use stratum_stack::{Feed, Handle, Played};
use tokio::sync::Notify;

use super::WatchId;
use crate::Kv;
use crate::history::{Revision, Span, Totals, weight};
use crate::machine::Event;

const MAILBOX_BYTES_MAX: usize = 4 << 20;

pub struct Hub {
    handle: Handle<Kv>,
    feed: Feed<Arc<Event>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Every later event is still to be dealt.
    revision: Revision,
    /// Watches by their spans' stems, and those by length, so that a key finds all that it begins with.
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

#[derive(Default)]
pub struct Mail {
    pub events: Vec<(WatchId, Arc<Event>)>,
    /// Events after this revision are missing, because there was no room or the feed had a gap.
    pub broken_after: Option<Revision>,
    bytes: usize,
}

impl Hub {
    pub fn new(handle: Handle<Kv>) -> Self {
        let feed = handle.feed();
        let totals = handle.read_stale().ok().and_then(|view| Totals::load(&view).ok());
        let revision = totals.map_or(0, |totals| totals.revision);
        Self { handle, feed, state: Mutex::new(State { revision, ..State::default() }) }
    }

    pub async fn keep_dealing(&self) {
        loop {
            self.feed.ready().await;
            self.deal(&mut self.state.lock());
        }
    }

    pub fn open_mailbox(&self) -> Arc<Mailbox> {
        let mut state = self.state.lock();
        state.mailboxes_opened += 1;
        Arc::new(Mailbox {
            number: state.mailboxes_opened,
            mail: Mutex::default(),
            filled: Notify::new(),
        })
    }

    pub fn subscribe(&self, mailbox: &Arc<Mailbox>, id: WatchId, span: &Span) {
        let (mut state, stem) = (self.state.lock(), span.stem());
        let subscribers = state.stems.entry(stem.len()).or_default().entry(stem).or_default();
        subscribers.insert((mailbox.number, id), (span.clone(), mailbox.clone()));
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
        (std::mem::take(&mut mailbox.mail.lock()), state.revision)
    }

    fn deal(&self, state: &mut State) {
        while let Some(Played { view, events, after_gap }) = self.feed.try_next() {
            if after_gap {
                let stems = state.stems.values().flat_map(HashMap::values);
                let mut all: Vec<_> = stems.flat_map(BTreeMap::values).map(|(_, it)| it).collect();
                all.sort_by_key(|mailbox| mailbox.number);
                all.iter().for_each(|mailbox| mailbox.break_after(state.revision));
                match Totals::load(&view) {
                    Ok(totals) => state.revision = totals.revision,
                    // It rebuilds, which makes another gap.
                    Err(fault) => drop(self.handle.report(fault)),
                }
                continue;
            }
            for event in events.iter() {
                let key = &event.change.key;
                let stems = state.stems.range(..=key.len());
                let near = stems.filter_map(|(&length, stems)| stems.get(&key[..length])).flatten();
                for (&(_, id), (_, mailbox)) in near.filter(|(_, (span, _))| span.contains(key)) {
                    mailbox.post(id, event);
                }
                state.revision = event.change.stamp.revision;
            }
        }
    }
}

impl Mailbox {
    fn post(&self, id: WatchId, event: &Arc<Event>) {
        let mut mail = self.mail.lock();
        if mail.broken_after.is_none() {
            mail.bytes +=
                weight(event.change.key.len() + event.value.as_ref().map_or(0, Bytes::len));
            mail.events.push((id, event.clone()));
            if mail.bytes > MAILBOX_BYTES_MAX {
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
