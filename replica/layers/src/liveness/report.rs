//! Every replica's part: taking its frontends' renewals to the expiry leader.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stratum_host::{FutureSet, Instant, yield_now};
use stratum_net::{Message, Request};
use stratum_stack::{Database, Failure, FailureKind, Position, Status, Tag};
use stratum_types::{Incarnation, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use super::clock::{BACKLOGS_MAX, OUTAGE, TICK_MAX};
use super::deadlines::WATCHES_PER_SLICE;
use super::{Client, Key, Liveness};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Long enough to outlast a change of expiry leader.
const ASK_WAIT_MAX: Duration = Duration::from_secs(5);
/// On the slowest log that serves, a report waits for two barriers and an expiry.
pub(super) const RECEIPT_WAIT_MAX: Duration = OUTAGE.saturating_mul(3);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    /// Each with how long ago, so that sending it again and again keeps nobody alive.
    pub renewed: Vec<(Key, Duration)>,
    /// Someone waits to hear how long these have left.
    pub asked: Vec<Key>,
    /// Clients wait to be heard at the sender.
    pub has_backlog: bool,
}

/// A report that says whose it is.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Attributed {
    pub report: Report,
    /// The replica that made it. Another may have passed it on.
    pub from: NodeId,
    pub incarnation: Option<Incarnation>,
    /// The hashes of the clients that made the renewals, in their order, as far as they are known.
    pub clients: Vec<Option<u32>>,
    /// Some of these clients' connections wait to be heard.
    pub backlogs: BTreeSet<Client>,
}

/// The sender was still the expiry leader after the report came, with the log at `position`.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub position: Position,
    /// For each that was asked about.
    pub left: Vec<Option<Duration>>,
}

impl Message for Attributed {
    const NAME: &'static str = "liveness.attributed";
}

impl Request for Attributed {
    type Reply = Receipt;
}

/// When, and the hash of the client.
pub(super) type Renewal = (Instant, Option<u32>);

#[derive(Default)]
pub(super) struct Renewals {
    unconfirmed: HashMap<Key, Renewal>,
    /// The last term whose leader has heard of all of this replica's clients.
    term_told: u64,
    /// There is none while nothing is watched and nothing waits.
    confirmed: Option<Instant>,
    has_backlog: bool,
    backlogs: BTreeSet<Client>,
}

fn hash(client: &str) -> u32 {
    xxh3_64(client.as_bytes()) as u32
}

impl Liveness {
    /// Renews a watch of `D`'s. It never waits, and [`confirmed`](Self::confirmed) tells when it
    /// has counted.
    pub fn keep_alive<D: Database>(&self, id: u64) {
        self.renew((const { Tag::of(D::NAME) }, id), None);
    }

    /// The same, and the watch then ends on time whatever [backlogs](Self::note_backlog_of) a few other
    /// clients have.
    pub fn keep_alive_for<D: Database>(&self, id: u64, client: &str) {
        self.renew((const { Tag::of(D::NAME) }, id), Some(hash(client)));
    }

    fn renew(&self, key: Key, client: Option<u32>) {
        let mut renewals = self.renewals.lock();
        let now = self.context.host().now();
        renewals.unconfirmed.insert(key, (now, client));
        if renewals.confirmed.is_none() {
            renewals.confirmed = Some(now);
            self.needed.notify_one();
        }
    }

    /// Says that clients of this node are kept waiting before they can be heard, as in a storm of
    /// reconnections. All timeouts then run at a quarter of their speed, for about a second.
    pub fn note_backlog(&self) {
        self.renewals.lock().has_backlog = true;
    }

    /// The same for one client of `D`, which keeps only its own connections waiting. That slows its own
    /// timeouts, and those of `D` whose clients are unknown. Many clients' backlogs slow all.
    pub fn note_backlog_of<D: Database>(&self, client: &str) {
        let mut renewals = self.renewals.lock();
        if renewals.backlogs.len() <= BACKLOGS_MAX {
            renewals.backlogs.insert((const { Tag::of(D::NAME) }, hash(client)));
        }
    }

    /// For each [`keep_alive`](Self::keep_alive) on this node before this instant, either the watch
    /// lasts a full timeout from that call, or this replica has already applied its end.
    ///
    /// It trails the clock by up to half a second. When it trails by a good part of a client's
    /// timeout, such as a third, the frontend must drop the client, so that it can move in time.
    pub fn confirmed(&self) -> Instant {
        self.renewals.lock().confirmed.unwrap_or_else(|| self.context.host().now())
    }

    /// Renews a watch, and waits until that has counted. `false` means that it is not watched.
    pub async fn keep_alive_confirmed<D: Database>(
        self: &Arc<Self>,
        id: u64,
    ) -> Result<bool, Failure> {
        Ok(self.keep_all_alive_confirmed::<D>(&[id]).await?[0])
    }

    /// The same for each of several, with one message to the expiry leader.
    pub async fn keep_all_alive_confirmed<D: Database>(
        self: &Arc<Self>,
        ids: &[u64],
    ) -> Result<Vec<bool>, Failure> {
        let asked = Vec::from_iter(ids.iter().map(|&id| (const { Tag::of(D::NAME) }, id)));
        let renewed = asked.iter().map(|&key| (key, Duration::ZERO)).collect();
        Ok(self.ask(renewed, asked).await?.iter().map(Option::is_some).collect())
    }

    /// How long a watch has left, by the expiry leader's count. `None` means that it is not
    /// watched.
    pub async fn time_left<D: Database>(
        self: &Arc<Self>,
        id: u64,
    ) -> Result<Option<Duration>, Failure> {
        let asked = vec![(Tag::of(D::NAME), id)];
        Ok(self.ask(Vec::new(), asked).await?[0])
    }

    async fn ask(
        self: &Arc<Self>,
        renewed: Vec<(Key, Duration)>,
        asked: Vec<Key>,
    ) -> Result<Vec<Option<Duration>>, Failure> {
        let report = Report { renewed, asked, has_backlog: false };
        let (host, report) = (self.context.host(), Arc::new(self.attribute(report)));
        let asking = async {
            let mut deliveries = FutureSet::default();
            loop {
                let (liveness, report) = (self.clone(), report.clone());
                deliveries.push(async move { liveness.deliver(&report).await });
                match host.timeout(TICK_MAX, deliveries.next()).await {
                    Ok(Some(Some(receipt))) => return receipt.left,
                    _ => host.sleep(RETRY_PAUSE).await,
                }
            }
        };
        host.timeout(ASK_WAIT_MAX, asking).await.map_err(|_| {
            FailureKind::Unavailable.because("this node cannot reach the others; try another")
        })
    }

    /// The expiry leader sets the pace, by holding each report until its next tick. If a receipt is
    /// late, the next report goes without it, and either may be the one that is answered.
    pub(super) async fn report_while_needed(self: &Arc<Self>) {
        let (host, mut deliveries) = (self.context.host(), FutureSet::default());
        loop {
            let sent = host.now();
            let Some((report, term)) = self.next_report(sent).await else { return };
            let liveness = self.clone();
            deliveries.push(async move {
                if liveness.deliver(&report).await.is_some() {
                    let mut renewals = liveness.renewals.lock();
                    renewals.confirmed = renewals.confirmed.max(Some(sent));
                    renewals.term_told = term;
                    renewals.unconfirmed.retain(|_, (at, _)| *at >= sent);
                }
                sent
            });
            let newest = async { while deliveries.next().await.is_some_and(|it| it < sent) {} };
            let _ = host.timeout(TICK_MAX, newest).await;
            host.sleep_until(sent + RETRY_PAUSE).await;
        }
    }

    /// There is none while nothing is watched and nothing waits. It comes with the term that it is for.
    async fn next_report(&self, now: Instant) -> Option<(Attributed, u64)> {
        let is_idle = self.state.lock().deadlines.is_empty();
        let (mut own, term_told, has_backlog, backlogs) = {
            let renewals = &mut *self.renewals.lock();
            let has_backlog = take(&mut renewals.has_backlog);
            let backlogs = take(&mut renewals.backlogs);
            if is_idle && renewals.unconfirmed.is_empty() {
                renewals.confirmed = None;
                return None;
            }
            renewals.confirmed.get_or_insert(now);
            let own = Vec::from_iter(renewals.unconfirmed.iter().map(|(&key, &it)| (key, it)));
            (own, renewals.term_told, has_backlog, backlogs)
        };
        // In the order of the watches, each is found next to the last.
        own.sort_unstable_by_key(|&(key, _)| key);
        for (number, slice) in own.chunks(WATCHES_PER_SLICE).enumerate() {
            if number > 0 {
                yield_now().await;
            }
            let deadlines = &mut self.state.lock().deadlines;
            slice.iter().for_each(|&(key, renewal)| deadlines.note_own_renewal(key, renewal));
        }
        let state = self.state.lock();
        let term = state.term.number;
        // A new leader must know whose pings would be lost with this replica, before the next comes.
        if term != term_told {
            own.retain(|&(key, _)| !state.deadlines.has(key));
            own.extend(state.deadlines.own_renewals());
        }
        drop(state);
        let mut renewed = Vec::from_iter(own.iter().map(|&(key, (at, by))| ((key, now - at), by)));
        // A simulation must replay exactly.
        renewed.sort_unstable();
        let (renewed, clients) = renewed.into_iter().unzip();
        let report = Report { renewed, asked: Vec::new(), has_backlog };
        Some((Attributed { clients, backlogs, ..self.attribute(report) }, term))
    }

    fn attribute(&self, report: Report) -> Attributed {
        let from = self.context.me();
        let incarnation = self.context.peers().incarnation(from);
        Attributed { report, from, incarnation, clients: Vec::new(), backlogs: BTreeSet::new() }
    }

    async fn deliver(&self, report: &Attributed) -> Option<Receipt> {
        let host = self.context.host();
        let receipt = if self.state.lock().deadlines.is_empty() {
            // There is no expiry leader then. But this replica may merely be behind.
            let barrier = self.barrier().await?;
            let state = self.state.lock();
            let (position, left) =
                (barrier.max(state.changed_until), vec![None; report.report.asked.len()]);
            state.deadlines.is_empty().then_some(Receipt { position, left })?
        } else {
            let expiry_leader = self.state.lock().term.expiry_leader?;
            let receipt = self.send_report(expiry_leader, report).await?;
            self.state.lock().hear_from_leader(host.now());
            receipt
        };
        // A renewal may have come too late, and then the frontend must know of the expiry.
        let has_applied = |now: &Status| now.view().is_ok_and(|v| v.position() >= receipt.position);
        let mut status = self.context.status();
        let applying = async { status.wait_for(has_applied).await.is_ok() };
        host.timeout(OUTAGE, applying).await.ok()?.then_some(receipt)
    }
}
