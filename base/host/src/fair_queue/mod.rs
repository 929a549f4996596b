//! The queue in which clients' work waits: once, for its fair turn, unless it is refused at once.
//!
//! Kinds of work share the server equally by cost, and so do the clients of one kind. Each flow's
//! work stays in order. It is self-clocked fair queueing, with a flow weighted by how few others of
//! its kind wait.
//!
//! A burst, or what a stall leaves behind, is served however long that takes. A queue that stays
//! long is [overloaded](overload), and refuses newcomers of the flows that hold more than their share.

mod lateness;
mod overload;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use stratum_types::ClientId;

use self::lateness::Lateness;
use self::overload::Detector;
use crate::{Instant, Timing};

/// One client's work of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    /// Only the queue's owner knows what it means.
    pub kind: u32,
    pub client: ClientId,
}

/// What a queue knows of a piece of work.
#[derive(Clone, Copy)]
pub struct Offer {
    pub flow: Flow,
    /// In any unit that is about proportional to the server's time.
    pub cost: usize,
    /// When it reached the node.
    pub arrived: Instant,
}

/// What an overloaded queue takes all the same.
#[derive(Clone, Copy)]
pub struct Spared {
    /// A flow with less than this waiting has not made the queue, however many others wait.
    pub flow_cost: usize,
    /// A queue with less than this is short, however slow its server is.
    pub queue_cost: usize,
}

impl Spared {
    /// For a queue whose work was admitted elsewhere.
    pub const ALL: Self = Self { flow_cost: usize::MAX, queue_cost: usize::MAX };
}

/// The virtual time at which an item will have been served, and then the order of arrival.
type Place = (u128, u64);

pub struct FairQueue<T> {
    items: BTreeMap<Place, Item<T>>,
    /// These two have only those that wait.
    flows: BTreeMap<Flow, FlowState>,
    kinds: BTreeMap<u32, KindState>,
    virtual_now: u128,
    arrivals: u64,
    cost: usize,
    spared: Spared,
    detector: Detector,
    /// By kind, since one that overtakes a standing queue is never late.
    lateness: BTreeMap<u32, Lateness>,
}

struct Item<T> {
    flow: Flow,
    cost: usize,
    arrived: Instant,
    work: T,
}

#[derive(Default)]
struct FlowState {
    cost: usize,
    served_by: u128,
}

#[derive(Clone, Copy, Default)]
struct KindState {
    cost: usize,
    flows: usize,
}

impl<T> FairQueue<T> {
    pub fn new(spared: Spared) -> Self {
        let (items, flows, kinds, virtual_now, arrivals, cost, detector, lateness) =
            Default::default();
        Self { items, flows, kinds, virtual_now, arrivals, cost, spared, detector, lateness }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Of all that waits.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// Whether work that can be refused may be [pushed](Self::push). If the owner finds that the queue
    /// `is_full`, only light flows, and kinds that hold well under their share, may add to it.
    pub fn admits(&mut self, Offer { flow, cost, arrived }: Offer, is_full: bool) -> bool {
        let overload = self
            .detector
            .overload_at(arrived)
            .filter(|it| self.cost >= it.cost_max.max(self.spared.queue_cost));
        if overload.is_none() && !is_full {
            return true;
        }
        let kinds = self.kinds.len().max(1);
        let KindState { cost: kind_cost, flows } =
            self.kinds.get(&flow.kind).copied().unwrap_or_default();
        let held = self.flows.get(&flow).map_or(0, |it| it.cost);
        let is_heavy = |kind_max: usize| held >= self.spared.flow_cost.max(kind_max / flows.max(1));
        let cost_ahead = self.cost.min((held + cost).saturating_mul(flows * kinds));
        let has_no_room = held >= self.spared.flow_cost && kind_cost >= self.cost / (2 * kinds);
        let is_refused = (is_full && has_no_room)
            || overload.is_some_and(|it| {
                is_heavy(it.cost_max) || cost_ahead > it.cost_served_in(Timing::QUEUE_WAIT_MAX)
            });
        if is_refused {
            self.detector.note_refused(cost, arrived);
        }
        !is_refused
    }

    pub fn push(&mut self, offer: Offer, work: T) {
        self.insert(offer, false, work);
    }

    /// Puts work ahead of all that was [pushed](Self::push).
    pub fn push_first(&mut self, offer: Offer, work: T) {
        self.insert(offer, true, work);
    }

    fn insert(&mut self, Offer { flow, cost, arrived }: Offer, is_first: bool, work: T) {
        assert!(cost > 0, "a flow is forgotten once it has no cost");
        let kind = self.kinds.entry(flow.kind).or_default();
        let state = self.flows.entry(flow).or_default();
        kind.flows += usize::from(state.cost == 0);
        kind.cost += cost;
        state.cost += cost;
        let mut served_by = 0;
        if !is_first {
            served_by = state.served_by.max(self.virtual_now) + cost as u128 * kind.flows as u128;
            state.served_by = served_by;
        }
        self.arrivals += 1;
        self.cost += cost;
        self.detector.note_offered(cost, arrived);
        self.items.insert((served_by, self.arrivals), Item { flow, cost, arrived, work });
    }

    /// In the order in which they will be served, each with its cost.
    pub fn iter(&self) -> impl Iterator<Item = (&T, usize)> {
        self.items.values().map(|item| (&item.work, item.cost))
    }

    /// Takes the next work, to serve it.
    pub fn pop(&mut self, now: Instant) -> Option<T> {
        self.pop_placed(now).map(|(_, work)| work)
    }

    /// Takes the next `count`, to serve them together. They are in the order in which they came, but
    /// for those that were put first. So only a backlog lets one flow overtake another.
    pub fn pop_many(&mut self, count: usize, now: Instant) -> impl Iterator<Item = T> + use<T> {
        let mut taken = Vec::with_capacity(count.min(self.len()));
        taken.extend(std::iter::from_fn(|| self.pop_placed(now)).take(count));
        taken.sort_by_key(|&((served_by, arrival), _)| (served_by > 0, arrival));
        taken.into_iter().map(|(_, work)| work)
    }

    fn pop_placed(&mut self, now: Instant) -> Option<(Place, T)> {
        let (place, Item { flow, cost, work, .. }) = self.items.pop_first()?;
        self.virtual_now = self.virtual_now.max(place.0);
        self.forget(flow, cost);
        self.detector.note_served(cost, self.cost, now);
        Some((place, work))
    }

    /// Takes the next work, to refuse it, if it is left from before a great overload was found. To serve
    /// all of that would keep newer work out for seconds. Call it before each [`pop`](Self::pop), since
    /// it also finds the overloads that [only waits show](lateness).
    pub fn pop_stale(&mut self, now: Instant) -> Option<T> {
        let (_, next) = self.items.first_key_value()?;
        if self.lateness.entry(next.flow.kind).or_default().stands(next.arrived, now) {
            self.detector.note_standing();
        } else {
            self.detector.overload_at(now)?;
        }
        self.pop_older_than(Timing::STALE, now)
    }

    /// Takes the next work, to refuse it, if it has waited longer than `age`.
    pub fn pop_older_than(&mut self, age: Duration, now: Instant) -> Option<T> {
        let next = self.items.first_entry().filter(|it| now - it.get().arrived > age)?;
        let Item { flow, cost, work, .. } = next.remove();
        self.forget(flow, cost);
        Some(work)
    }

    /// Takes out the work that is not to be served after all, as when its caller has gone.
    pub fn withdraw(&mut self, mut is_unwanted: impl FnMut(&T) -> bool) -> Vec<T> {
        let unwanted = Vec::from_iter(self.items.extract_if(.., |_, it| is_unwanted(&it.work)));
        unwanted.iter().for_each(|(_, item)| self.forget(item.flow, item.cost));
        unwanted.into_iter().map(|(_, item)| item.work).collect()
    }

    fn forget(&mut self, flow: Flow, cost: usize) {
        self.cost -= cost;
        let (Entry::Occupied(mut state), Entry::Occupied(mut kind)) =
            (self.flows.entry(flow), self.kinds.entry(flow.kind))
        else {
            unreachable!("{flow:?} waits")
        };
        state.get_mut().cost -= cost;
        kind.get_mut().cost -= cost;
        if state.get().cost == 0 {
            state.remove();
            kind.get_mut().flows -= 1;
            if kind.get().flows == 0 {
                kind.remove();
            }
        }
    }
}
