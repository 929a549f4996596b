//! Every replica's part: taking its frontends' renewals to the expiry leader.

use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_net::{Message, Request};
use stratum_stack::{Condition, Database, Failure, FailureKind, Position, Tag};
use stratum_types::NodeId;

use super::expiry_leader::GAP_MAX;
use super::{Key, Liveness};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Long enough to outlast a change of expiry leader.
const ASK_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    /// Each with how long ago, so that sending it again and again keeps nobody alive.
    pub renewed: Vec<(Key, Duration)>,
    /// Someone waits to hear how long these have left.
    pub asked: Vec<Key>,
}

/// The sender was still the expiry leader after the report came, with the log at `position`.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub position: Position,
    /// For each that was asked about.
    pub left: Vec<Option<Duration>>,
}

impl Message for Report {
    const NAME: &'static str = "liveness.report";
}

impl Request for Report {
    type Reply = Receipt;
}

#[derive(Default)]
pub(super) struct Renewals {
    unconfirmed: HashMap<Key, Instant>,
    /// There is none while nothing is watched and nothing waits.
    confirmed: Option<Instant>,
}

impl Liveness {
    /// Renews a watch of `D`'s. It never waits, and [`confirmed`](Self::confirmed) tells when it
    /// has counted.
    pub fn keep_alive<D: Database>(&self, id: u64) {
        let mut renewals = self.renewals.lock();
        let now = self.context.host().now();
        renewals.unconfirmed.insert((const { Tag::of(D::NAME) }, id), now);
        if renewals.confirmed.is_none() {
            renewals.confirmed = Some(now);
            self.needed.notify_one();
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
    pub async fn keep_alive_confirmed<D: Database>(&self, id: u64) -> Result<bool, Failure> {
        Ok(self.keep_all_alive_confirmed::<D>(&[id]).await?[0])
    }

    /// The same for each of several, with one message to the expiry leader.
    pub async fn keep_all_alive_confirmed<D: Database>(
        &self,
        ids: &[u64],
    ) -> Result<Vec<bool>, Failure> {
        let asked = Vec::from_iter(ids.iter().map(|&id| (const { Tag::of(D::NAME) }, id)));
        let renewed = asked.iter().map(|&key| (key, Duration::ZERO)).collect();
        Ok(self.ask(Report { renewed, asked }).await?.iter().map(Option::is_some).collect())
    }

    /// How long a watch has left, by the expiry leader's count. `None` means that it is not
    /// watched.
    pub async fn time_left<D: Database>(&self, id: u64) -> Result<Option<Duration>, Failure> {
        let asked = vec![(Tag::of(D::NAME), id)];
        Ok(self.ask(Report { renewed: Vec::new(), asked }).await?[0])
    }

    async fn ask(&self, report: Report) -> Result<Vec<Option<Duration>>, Failure> {
        let host = self.context.host();
        let asking = async {
            loop {
                if let Some(receipt) = self.deliver(&report).await {
                    return receipt.left;
                }
                host.sleep(RETRY_PAUSE).await;
            }
        };
        host.timeout(ASK_WAIT_MAX, asking).await.map_err(|_| {
            FailureKind::Unavailable.because("this node cannot reach the others; try another")
        })
    }

    /// The expiry leader sets the pace, by holding each report until its next tick.
    pub(super) async fn report_while_needed(&self) {
        let host = self.context.host();
        loop {
            let (sent, is_idle) = (host.now(), self.state.lock().watched.is_empty());
            let mut renewed: Vec<_> = {
                let mut renewals = self.renewals.lock();
                if is_idle && renewals.unconfirmed.is_empty() {
                    return renewals.confirmed = None;
                }
                renewals.confirmed.get_or_insert(sent);
                renewals.unconfirmed.iter().map(|(&key, &at)| (key, sent - at)).collect()
            };
            // A simulation must replay exactly.
            renewed.sort_unstable();
            if self.deliver(&Report { renewed, asked: Vec::new() }).await.is_some() {
                let mut renewals = self.renewals.lock();
                renewals.confirmed = Some(sent);
                renewals.unconfirmed.retain(|_, at| *at >= sent);
            }
            host.sleep_until(sent + RETRY_PAUSE).await;
        }
    }

    async fn deliver(&self, report: &Report) -> Option<Receipt> {
        let patience = GAP_MAX + self.state.lock().slack();
        let receipt = if self.state.lock().watched.is_empty() {
            // There is no expiry leader then. But this replica may merely be behind.
            let barrier = self.context.barrier().await.ok()?.position();
            let state = self.state.lock();
            let (position, left) =
                (barrier.max(state.changed_until), vec![None; report.asked.len()]);
            state.watched.is_empty().then_some(Receipt { position, left })?
        } else {
            let expiry_leader = self.state.lock().term.expiry_leader?;
            let sent = self.context.host().now();
            let calling = self.context.peers().call(expiry_leader, report, patience);
            let receipt = tokio::select! {
                biased;
                receipt = calling => receipt.ok()?,
                () = self.until_replaced(expiry_leader) => return None,
            };
            self.state.lock().note_lag(self.context.host().now() - sent);
            receipt
        };
        // A renewal may have come too late, and then the frontend must know of the expiry.
        let has_applied =
            |now: &Condition| now.view().is_ok_and(|v| v.position() >= receipt.position);
        let mut condition = self.context.condition();
        let applying = async { condition.wait_for(has_applied).await.is_ok() };
        self.context.host().timeout(patience, applying).await.ok()?.then_some(receipt)
    }

    async fn until_replaced(&self, expiry_leader: NodeId) {
        self.context.host().sleep(GAP_MAX).await;
        while self.state.lock().term.expiry_leader == Some(expiry_leader) {
            self.context.host().sleep(RETRY_PAUSE).await;
        }
    }
}
