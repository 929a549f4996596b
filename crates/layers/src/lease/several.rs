//! Lets every busy replica answer reads from its own store. It takes the place of [`Lease`].
//!
//! Holders cannot each apply before the others. So a holder that learns of committed entries makes
//! its reads wait for them, and says so; and a replica applies an entry only once every other
//! holder has said so, or has been waited out.
//!
//! Claims are never released, and only lapse: a holder's word that it expects its own release
//! would let the others pass entries that its reads do not wait for.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_net::{Handler, Lane, Message};
use stratum_stack::{Context, Entry, Fault, Layer, Outcome, Position, Read, Txn, View};
use stratum_types::NodeId;
use tokio::sync::Notify;

use super::{BUSY_READS, Claim, IDLE_AFTER, Lease, Settings, Tenant};
use super::{MARGIN_DIVISOR, RENEWALS_PER_TERM, SIGHTING_INTERVAL};

const CLAIMS: &[u8] = b"claims";
type Claims = BTreeMap<NodeId, Claim>;

/// This tenant's reads wait for everything before this position.
#[derive(Serialize, Deserialize)]
struct Expects(Tenant, Position);

impl Message for Expects {
    const NAME: &'static str = "lease.expects";
    const LANE: Lane = Lane::Data;
}

pub struct Leases {
    context: Context<Self>,
    settings: Settings,
    local: Arc<Mutex<Local>>,
    /// Reads since the last look.
    reads: AtomicU32,
    first_read: Notify,
    _expects: Handler,
}

#[derive(Default)]
struct Local {
    tenant: Tenant,
    /// Each node's latest claim applied, and when it is certainly over by this replica's clock.
    in_force: BTreeMap<NodeId, (Claim, Instant)>,
    /// Each node's latest word.
    heard: BTreeMap<NodeId, (Tenant, Position)>,
    /// What this replica's reads wait for.
    expected: Position,
    shown: Position,
    /// This replica's own latest claim that reads can see.
    serves_under: Option<Claim>,
    /// Until when other replicas may be waiting for this one's word.
    announces_until: Instant,
    /// When this replica knew how much to be committed, oldest first.
    sightings: VecDeque<(Position, Instant)>,
}

impl Leases {
    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| {
            let local = Arc::<Mutex<Local>>::default();
            let (noted, player) = (local.clone(), context.clone());
            let expects = context.peers().on(move |from, Expects(tenant, position)| {
                noted.lock().heard.insert(from, (tenant, position));
                player.nudge();
            });
            let (reads, first_read) = (AtomicU32::new(0), Notify::new());
            Self { context, settings, local, reads, first_read, _expects: expects }
        }
    }

    fn now(&self) -> Instant {
        self.context.host().now()
    }

    /// Notes what is committed, and returns the earliest time at which `position` was seen to be.
    fn sight(&self, local: &mut Local, position: Position) -> Instant {
        let committed = self.context.log().committed().max(position + 1);
        if local.sightings.back().is_none_or(|&(seen, _)| seen < committed) {
            local.sightings.push_back((committed, self.now()));
        }
        while local.sightings[0].0 <= position {
            local.sightings.pop_front();
        }
        local.sightings[0].1
    }

    fn holds(&self, local: &Local) -> bool {
        local.serves_under.is_some_and(|claim| self.now().since_boot() < claim.sent + claim.term)
    }

    /// It does not wait for the player, which may itself be waiting for the other holders.
    async fn keep_announcing(&self) {
        let log = self.context.log();
        loop {
            let from = self.local.lock().expected.max(log.trimmed());
            if log.read(from, 1).await.is_err() {
                self.context.host().sleep(SIGHTING_INTERVAL).await;
                continue;
            }
            let mut local = self.local.lock();
            local.expected = log.committed().max(from + 1);
            if self.now() < local.announces_until {
                let others = log.members().replicas.into_iter();
                for node in others.filter(|&node| node != self.context.me()) {
                    self.context.peers().send(node, &Expects(local.tenant, local.expected));
                }
            }
        }
    }

    async fn claim_when_busy(&self) {
        loop {
            while self.reads.load(SeqCst) == 0 {
                self.first_read.notified().await;
            }
            self.context.host().sleep(self.settings.term / RENEWALS_PER_TERM).await;
            if self.reads.swap(0, SeqCst) >= BUSY_READS {
                self.keep_claiming().await;
            }
        }
    }

    async fn keep_claiming(&self) {
        let (host, term) = (self.context.host(), self.settings.term);
        let mut last_read = self.now();
        while self.now() - last_read < IDLE_AFTER {
            let (sent, tenant) = (self.now(), self.local.lock().tenant);
            let claim = Claim { node: self.context.me(), tenant, sent: sent.since_boot(), term };
            self.local.lock().announces_until = sent + term * 2;
            // A claim that fails only leaves reads to the barrier.
            let _ = self.context.propose(&claim).await;
            host.sleep_until(sent + term / RENEWALS_PER_TERM).await;
            if self.reads.swap(0, SeqCst) > 0 {
                last_read = self.now();
            }
        }
    }
}

impl Local {
    fn put_in_force(&mut self, claim: Claim, sent_by: Instant) {
        let over = sent_by + claim.term + claim.term / MARGIN_DIVISOR;
        self.in_force.insert(claim.node, (claim, over));
    }

    /// The other holders who have not said that they expect `position`, and when each lapses.
    fn awaited(&self, position: Position) -> impl Iterator<Item = (NodeId, Instant)> {
        let expects = move |claim: &Claim| {
            let word = self.heard.get(&claim.node);
            word.is_some_and(|&(tenant, expected)| tenant == claim.tenant && position < expected)
        };
        let others = self.in_force.values().filter(|(claim, _)| claim.tenant != self.tenant);
        others.filter(move |(claim, _)| !expects(claim)).map(|&(claim, over)| (claim.node, over))
    }
}

impl Layer for Leases {
    const NAME: &'static str = Lease::NAME;
    const OPTIONAL: bool = true;

    type Header = Claim;

    fn apply(&self, txn: &mut Txn, claim: Claim, rest: Entry) -> Result<Outcome, Fault> {
        let mut claims: Claims = txn.get_value(CLAIMS)?.unwrap_or_default();
        claims.insert(claim.node, claim);
        txn.put_value(CLAIMS, &claims);
        let mut local = self.local.lock();
        let sent_by = self.sight(&mut local, txn.position());
        local.put_in_force(claim, sent_by);
        drop(local);
        rest.apply(txn)
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        let claims: Claims = view.get_value(CLAIMS)?.unwrap_or_default();
        let mut local = self.local.lock();
        let tenant = Tenant(self.context.host().random());
        *local = Local { tenant, shown: view.position(), ..Local::default() };
        claims.into_values().for_each(|claim| local.put_in_force(claim, self.now()));
        Ok(())
    }

    fn played(&self, view: &View) {
        let mut local = self.local.lock();
        let own = local.in_force.get(&self.context.me()).map(|&(claim, _)| claim);
        local.serves_under = own.filter(|claim| claim.tenant == local.tenant);
        local.shown = view.position();
    }

    fn hold(&self, position: Position) -> Option<Instant> {
        let mut local = self.local.lock();
        let over = local.awaited(position).map(|(_, over)| over).max()?;
        self.sight(&mut local, position);
        if self.now() < over {
            return Some(over.min(self.now() + SIGHTING_INTERVAL));
        }
        self.context.host().mark("lease.waited_out");
        for (node, _) in Vec::from_iter(local.awaited(position)) {
            local.in_force.remove(&node);
        }
        None
    }

    fn is_current(&self) -> bool {
        if self.reads.load(SeqCst) < BUSY_READS && self.reads.fetch_add(1, SeqCst) == 0 {
            self.first_read.notify_one();
        }
        let local = self.local.lock();
        local.expected <= local.shown && self.holds(&local)
    }

    async fn barrier(&self) -> Option<Position> {
        let shown = self.context.view().ok()?.position();
        let local = self.local.lock();
        self.holds(&local).then(|| local.expected.max(local.shown).max(shown))
    }

    async fn run(self: Arc<Self>) {
        futures::join!(self.keep_announcing(), self.claim_when_busy());
    }
}
