//! What the store's events mean to the serving crate's hub. Each watch is one subscription, with
//! its ID as the label.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use stratum_host::Host;
use stratum_serving::hub::{self, FanOut, Overflow, Protocol, Topic};
use stratum_stack::{Handle, Played, View};

use crate::frontend::records::Progress;
use crate::history::{Change, Revision, Span, Totals, weight};
use crate::machine::Event;
use crate::{Kv, pb};

pub type Hub = hub::Hub<Rules>;

#[derive(Clone)]
pub enum Notice {
    Applied(Arc<Event>),
    /// At a gateway.
    Told(Arc<pb::Event>),
}

impl Notice {
    pub fn revision(&self) -> Revision {
        match self {
            Self::Applied(event) => event.change.stamp.revision,
            Self::Told(event) => event.kv.as_ref().map_or(0, |kv| kv.mod_revision),
        }
    }

    /// With what it put.
    pub fn into_change(self) -> Option<(Change, Option<Bytes>)> {
        let Self::Applied(event) = self else { return None };
        Some((event.change.clone(), event.value.clone()))
    }
}

pub struct Rules {
    host: Host,
    /// A gateway has none.
    handle: Option<Handle<Kv>>,
    /// Every later event is still to be published.
    pub revision: Revision,
    /// Whether any watcher may want previous values, which a gateway cannot read for itself.
    pub wants_previous: bool,
}

impl Rules {
    pub fn start_hub(handle: &Handle<Kv>) -> Hub {
        Hub::new(handle.clone(), || {
            let totals = handle.read_stale().ok().and_then(|view| Totals::load(&view).ok());
            let (host, revision) = (handle.host().clone(), totals.map_or(0, |it| it.revision));
            Self { host, handle: Some(handle.clone()), revision, wants_previous: false }
        })
    }

    pub fn start_mirror(host: &Host) -> Hub {
        Hub::mirror(Self { host: host.clone(), handle: None, revision: 0, wants_previous: false })
    }

    /// Takes one batch's [news](super::Follower), at a gateway.
    pub fn hear_news(
        &mut self,
        events: Vec<pb::Event>,
        progress: &Progress,
        to: &mut FanOut<Self>,
    ) {
        if progress.has_gap {
            to.interrupt_all(self.revision);
        }
        for event in events.into_iter().map(Arc::new) {
            let key = event.kv.as_ref().map_or(&[][..], |kv| &kv.key);
            to.publish(&[key], &Notice::Told(event.clone()));
        }
        self.revision = self.revision.max(progress.revision);
    }
}

impl Protocol for Rules {
    type Database = Kv;
    type Notice = Notice;
    /// A stream has been posted nothing sure after this revision.
    type Lapse = Revision;
    const HAS_HISTORY: bool = true;

    fn hear(&mut self, played: &Played<Arc<Event>>, fan_out: &mut FanOut<Self>) {
        for event in played.events.iter() {
            self.revision = event.change.stamp.revision;
            if event.is_large_deletion() {
                fan_out.interrupt_all(self.revision - 1);
            }
            if fan_out.has_audience() {
                fan_out.publish(&[&event.change.key], &Notice::Applied(event.clone()));
                if !fan_out.has_audience() {
                    self.host.mark("kv.dealing_cut_short");
                }
            }
        }
    }

    fn gap(&mut self, view: &View) -> Revision {
        let before = self.revision;
        match Totals::load(view) {
            Ok(totals) => self.revision = totals.revision,
            // It rebuilds, which makes another gap.
            Err(fault) => drop(self.handle.as_ref().map(|it| it.report(fault))),
        }
        before
    }

    fn overflow(first_missed: &Notice, _: Overflow) -> Revision {
        first_missed.revision() - 1
    }

    fn weight(notice: &Notice) -> usize {
        weight(match notice {
            Notice::Applied(it) => it.change.key.len() + it.value.as_ref().map_or(0, Bytes::len),
            Notice::Told(event) => event.encoded_len(),
        })
    }
}

pub(super) fn topic_of(Span { from, until }: &Span) -> Topic {
    // No key is empty, so this is how clients ask for all of them.
    let from = if from[..] == [0] && until.is_none() { Bytes::new() } else { from.clone() };
    Topic::range(from, until.clone())
}
