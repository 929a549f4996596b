//! Finds a gateway its next replica.
//!
//! It asks one after another. An offer takes two round trips that nobody may have measured yet, so it
//! does not give up on one that is slow to answer. It asks the next as well.
//!
//! A far gateway that has lost its replica cannot spare those round trips. It asks all at once, and dials
//! each meanwhile.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, join, join_all, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stratum_host::{Connection, Instant};
use stratum_stack::Database;
use stratum_types::NodeId;

use super::delay::Motive;
use super::downlink::OpenStream;
use super::offers::{Inquiry, IsFit, Offer};
use super::own_replica::is_near;
use super::pipe::Pipe;
use super::state::Reason;
use super::uplink::{Downstream, Uplink};
use crate::PATIENCE;

/// What a replica has for its offer, besides the round trips, before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(300);
const OFFER_ROUND_TRIPS: u32 = 2;
/// To connect, for TLS, for the handshake, and to be accepted.
const DIAL_ROUND_TRIPS: u32 = 5;
/// In a race, later offers are awaited for this part of a round trip.
const GRACES_A_ROUND_TRIP: u32 = 2;
/// After it has asked all: if it has no replica, and if it has one in trouble, as the others then may be.
const PAUSE_WHEN_LOST: Duration = Duration::from_millis(40);
const PAUSE_WHEN_UNFIT: Duration = Duration::from_millis(120);
const LOCAL_BUFFER_BYTES: usize = 256 << 10;

pub(super) type Successor = (NodeId, Pipe);

pub(super) struct Search<'a, D: Database, P> {
    pub uplink: &'a Uplink<D>,
    pub downstream: &'a P,
    pub reason: Reason,
    /// The replica that it has, and the delay there.
    pub present: Option<(NodeId, Duration)>,
}

/// The greater is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    can_resume: bool,
    is_trusted: bool,
    is_fit: bool,
    offer: Offer,
}

impl Rank {
    const BEST: Self =
        Self { can_resume: true, is_trusted: true, is_fit: true, offer: Offer::BEST };

    /// For a gateway that must go, room and memory only rank.
    fn will_do(self, reason: Reason) -> bool {
        match reason {
            Reason::Lost => true,
            Reason::Unfit => self.is_fit,
            Reason::Busy => self.can_resume && self.offer.has_room,
            Reason::Slow | Reason::Preference => self == Self::BEST,
        }
    }
}

#[derive(Default)]
struct Inquiries<'a> {
    /// Each gives an offer that will do, or none.
    open: FuturesUnordered<BoxFuture<'a, (NodeId, Option<Rank>)>>,
    /// When each node that has yet to answer was last asked.
    asked: BTreeMap<NodeId, Instant>,
    best: Option<(NodeId, Rank)>,
}

impl Inquiries<'_> {
    /// Ends when `node` has answered, or anybody with an offer that lacks nothing.
    async fn hear_until(&mut self, node: Option<NodeId>) {
        while !self.has_perfect_offer() {
            let Some((from, rank)) = self.open.next().await else { return };
            self.asked.remove(&from);
            if rank > self.best.map(|it| it.1) {
                self.best = rank.map(|it| (from, it));
            }
            if node == Some(from) {
                return;
            }
        }
    }

    fn has_perfect_offer(&self) -> bool {
        self.best.is_some_and(|(_, rank)| rank == Rank::BEST)
    }
}

impl<D: Database, P: Downstream> Search<'_, D, P> {
    /// A gateway that must go searches until it has found one. Any other asks each replica once.
    pub async fn run(self) -> Option<Successor> {
        let (host, mut inquiries) = (self.uplink.host(), Inquiries::default());
        let must_go = self.reason >= Reason::Unfit;
        if self.reason == Reason::Lost
            && !self.uplink.usual_round_trip().is_zero()
            && let Some(successor) = self.race().await
        {
            return Some(successor);
        }
        loop {
            self.ask_each(&mut inquiries).await;
            if !must_go && inquiries.best.is_none() {
                inquiries.hear_until(None).await;
            }
            if let Some((node, _)) = inquiries.best.take()
                && let Some(pipe) = self.dial(node).await
            {
                return Some((node, pipe));
            }
            must_go.then_some(())?;
            let pause =
                if self.reason == Reason::Lost { PAUSE_WHEN_LOST } else { PAUSE_WHEN_UNFIT };
            host.sleep(host.jitter(pause)).await;
        }
    }

    /// Takes the best of the offers that come soon after the first. Of equal ones it takes the one that it
    /// would have asked first, or it would soon move again.
    async fn race(&self) -> Option<Successor> {
        let enter = async |(place, node)| {
            let (rank, pipe) = join(self.ask(node), self.dial(node)).await;
            Some(((rank?, Reverse(place)), (node, pipe?)))
        };
        let candidates = self.candidates().await.into_iter().enumerate();
        let mut entrants = FuturesUnordered::from_iter(candidates.map(enter));
        let (host, mut best) = (self.uplink.host(), None::<(_, Successor)>);
        let mut deadline = host.now() + self.wait(DIAL_ROUND_TRIPS);
        while best.as_ref().is_none_or(|it| it.0 != (Rank::BEST, Reverse(0)))
            && let Ok(Some(entrant)) = host.timeout_at(deadline, entrants.next()).await
        {
            if entrant.as_ref().map(|it| it.0) > best.as_ref().map(|it| it.0) {
                let grace = self.uplink.usual_round_trip() / GRACES_A_ROUND_TRIP;
                (best, deadline) = (entrant, deadline.min(host.now() + grace));
            }
        }
        best.map(|it| it.1)
    }

    async fn ask_each<'a>(&'a self, inquiries: &mut Inquiries<'a>) {
        let (host, peers) = (self.uplink.host(), &self.uplink.peers);
        for node in self.candidates().await {
            let (now, wait) = (host.now(), self.wait(OFFER_ROUND_TRIPS));
            if inquiries.asked.get(&node).is_none_or(|&then| now - then >= wait) {
                inquiries.asked.insert(node, now);
                inquiries.open.push(self.ask(node).map(move |rank| (node, rank)).boxed());
            }
            let (hearing, lateness) = (inquiries.hear_until(Some(node)), peers.until_late(node));
            let _ = host.timeout(wait, select(pin!(hearing), pin!(lateness))).await;
            if inquiries.has_perfect_offer() {
                return;
            }
        }
    }

    fn wait(&self, round_trips: u32) -> Duration {
        HEAD_START * self.uplink.peers.slowdown() + self.uplink.round_trip() * round_trips
    }

    fn is_trusted(&self, node: NodeId) -> bool {
        self.present.is_none_or(|it| it.0 != node) && !self.uplink.shuns(node)
    }

    /// In the order of asking.
    async fn candidates(&self) -> Vec<NodeId> {
        let (uplink, present) = (self.uplink, self.present.map(|it| it.0));
        let mut nodes = uplink.replicas_by_preference();
        if self.reason == Reason::Preference {
            nodes.truncate(nodes.iter().take_while(|&&it| Some(it) != present).count());
        }
        nodes.sort_by_key(|&node| !self.is_trusted(node));
        nodes.retain(|&node| match self.reason {
            // It may be the connection alone that is stuck.
            Reason::Lost => true,
            Reason::Unfit => Some(node) != present,
            _ => self.is_trusted(node),
        });
        if self.reason == Reason::Preference && present == Some(uplink.node()) {
            let are_near = join_all(nodes.iter().map(|&it| is_near(&uplink.peers, it))).await;
            let mut are_near = are_near.into_iter();
            nodes.retain(|_| are_near.next() == Some(true));
        }
        nodes
    }

    async fn ask(&self, node: NodeId) -> Option<Rank> {
        let (peers, sent) = (&self.uplink.peers, self.uplink.host().now());
        let motive = match self.reason {
            Reason::Preference => Motive::Preference,
            Reason::Slow => Motive::Delay,
            Reason::Busy | Reason::Unfit | Reason::Lost => Motive::Need,
        };
        let inquiry = Inquiry {
            position: self.downstream.position(),
            calls_per_second: self.uplink.calls_per_second(),
            motive,
            delay_bound: motive.delay_bound(self.present.map_or(Duration::ZERO, |it| it.1)),
        };
        let mut offer = peers.call(node, &inquiry, PATIENCE).await.ok()??;
        // An idle replica has no samples, so its barrier and its distance must speak for it.
        offer.is_quick &=
            motive != Motive::Delay || peers.host().now() - sent < inquiry.delay_bound;
        let is_fit = offer.has_room
            || (self.reason == Reason::Unfit
                && peers.call(node, &IsFit, PATIENCE).await == Ok(true));
        let rank =
            Rank { can_resume: offer.can_resume, is_trusted: self.is_trusted(node), is_fit, offer };
        rank.will_do(self.reason).then_some(rank)
    }

    /// It waits beyond the round trips that it knows of for as long as the node answers pings.
    async fn dial(&self, node: NodeId) -> Option<Pipe> {
        let (host, peers) = (self.uplink.host(), &self.uplink.peers);
        let dialling = async {
            let stream = self.connect(node).await?;
            host.timeout(PATIENCE, Pipe::await_acceptance(host, stream)).await.ok()?
        };
        let giving_up = host.sleep(self.wait(DIAL_ROUND_TRIPS)).then(|()| peers.until_late(node));
        tokio::select! {
            biased;
            pipe = dialling => pipe,
            () = giving_up => None,
        }
    }

    async fn connect(&self, node: NodeId) -> Option<Box<dyn Connection>> {
        let Uplink { served, shard, peers, .. } = self.uplink;
        if node != peers.me() {
            return Some(peers.open_tunnel(node, &OpenStream).await.ok()?.stream);
        }
        let (near, far) = tokio::io::duplex(LOCAL_BUFFER_BYTES);
        served.shared.local_streams.lock().get(shard)?.send(Box::new(far)).ok()?;
        Some(Box::new(near))
    }
}
