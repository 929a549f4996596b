//! What the store's events mean to the serving crate's hub. Each watch is one subscription, with
//! its ID as the label.

use std::sync::Arc;

use bytes::Bytes;
use stratum_serving::hub::{self, FanOut, Overflow, Protocol, Topic};
use stratum_stack::{Handle, Played, View};

use crate::Kv;
use crate::history::{Revision, Span, Totals, weight};
use crate::machine::Event;

pub type Hub = hub::Hub<Rules>;

pub struct Rules {
    handle: Handle<Kv>,
    /// Every later event is still to be published.
    pub(super) revision: Revision,
}

impl Rules {
    pub fn start_hub(handle: &Handle<Kv>) -> Hub {
        Hub::new(handle.clone(), || {
            let totals = handle.read_stale().ok().and_then(|view| Totals::load(&view).ok());
            Self { handle: handle.clone(), revision: totals.map_or(0, |totals| totals.revision) }
        })
    }
}

impl Protocol for Rules {
    type Database = Kv;
    type Notice = Arc<Event>;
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
                fan_out.publish(&[&event.change.key], event);
                if !fan_out.has_audience() {
                    self.handle.host().mark("kv.dealing_cut_short");
                }
            }
        }
    }

    fn gap(&mut self, view: &View) -> Revision {
        let before = self.revision;
        match Totals::load(view) {
            Ok(totals) => self.revision = totals.revision,
            // It rebuilds, which makes another gap.
            Err(fault) => drop(self.handle.report(fault)),
        }
        before
    }

    fn overflow(first_missed: &Arc<Event>, _: Overflow) -> Revision {
        first_missed.change.stamp.revision - 1
    }

    fn weight(event: &Arc<Event>) -> usize {
        weight(event.change.key.len() + event.value.as_ref().map_or(0, Bytes::len))
    }
}

pub(super) fn topic_of(Span { from, until }: &Span) -> Topic {
    // No key is empty, so this is how clients ask for all of them.
    let from = if from[..] == [0] && until.is_none() { Bytes::new() } else { from.clone() };
    Topic::range(from, until.clone())
}
