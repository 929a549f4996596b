//! The way of a report to the expiry leader: straight there, and round a cut link by other replicas.

use futures::FutureExt;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_types::NodeId;

use super::Liveness;
use super::report::{Attributed, RECEIPT_WAIT_MAX, Receipt};

/// Asks a replica to pass a report on, and to bring back the receipt.
#[derive(Serialize, Deserialize)]
struct Forward {
    to: NodeId,
    report: Attributed,
}

impl Message for Forward {
    const NAME: &'static str = "liveness.forward_attributed";
}

impl Request for Forward {
    type Reply = Receipt;
}

impl Liveness {
    /// A report may arrive several times, and any of its receipts will do.
    pub(super) async fn send_report(&self, to: NodeId, report: &Attributed) -> Option<Receipt> {
        let peers = self.context.peers();
        let mut ways = vec![peers.call(to, report, RECEIPT_WAIT_MAX).boxed()];
        if self.is_down(to) {
            let forward = Forward { to, report: report.clone() };
            let others = self.context.log().members().replicas.into_iter();
            let others = others.filter(|&it| it != peers.me() && !self.is_down(it));
            ways.extend(others.map(|it| peers.call(it, &forward, RECEIPT_WAIT_MAX).boxed()));
        }
        select_ok(ways).await.ok().map(|(receipt, _)| receipt)
    }

    pub(super) fn forward(&self) -> Handler {
        let (host, peers) = (self.context.host().clone(), self.context.peers().clone());
        self.context.peers().serve(move |_, Forward { to, report }, responder| {
            if !peers.health(to).is_down() {
                let calling = peers.call(to, &report, RECEIPT_WAIT_MAX);
                let forwarding = async move {
                    if let Ok(receipt) = calling.await {
                        responder.reply(&receipt);
                    }
                };
                host.spawn(forwarding).detach();
            }
        })
    }
}
