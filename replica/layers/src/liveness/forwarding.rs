//! The way of a report to the expiry leader: straight there, and round a cut link by other replicas.

use futures::future::select_ok;
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::Format;
use stratum_types::NodeId;

use super::Liveness;
use super::report::{Attributed, RECEIPT_WAIT_MAX, Receipt, Report};

/// Asks a replica to pass a report on, and to bring back the receipt.
#[derive(Serialize, Deserialize)]
pub(super) struct Forward<R> {
    to: NodeId,
    report: R,
}

impl Message for Forward<Report> {
    const NAME: &'static str = "liveness.forward";
}

impl Message for Forward<Attributed> {
    const NAME: &'static str = "liveness.forward_attributed";
}

impl<R> Request for Forward<R>
where
    Self: Message,
{
    type Reply = Receipt;
}

impl Liveness {
    /// A report may arrive several times, and any of its receipts will do.
    pub(super) async fn send_report(&self, to: NodeId, report: &Attributed) -> Option<Receipt> {
        let ways = match self.context.format() >= Format::Fifth {
            true => self.ways(to, report),
            false => self.ways(to, &report.without_attribution()),
        };
        select_ok(ways).await.ok().map(|(receipt, _)| receipt)
    }

    fn ways<R>(&self, to: NodeId, report: &R) -> Vec<BoxFuture<'static, Result<Receipt, CallError>>>
    where
        R: Request<Reply = Receipt> + Clone,
        Forward<R>: Message,
    {
        let peers = self.context.peers();
        let mut ways = vec![peers.call(to, report, RECEIPT_WAIT_MAX).boxed()];
        if self.is_down(to) {
            let forward = Forward { to, report: report.clone() };
            let others = self.context.log().members().replicas.into_iter();
            let others = others.filter(|&it| it != peers.me() && !self.is_down(it));
            ways.extend(others.map(|it| peers.call(it, &forward, RECEIPT_WAIT_MAX).boxed()));
        }
        ways
    }

    pub(super) fn forward<R>(&self) -> Handler
    where
        R: Request<Reply = Receipt>,
        Forward<R>: Message,
    {
        let (host, peers) = (self.context.host().clone(), self.context.peers().clone());
        self.context.peers().serve(move |_, Forward::<R> { to, report }, responder| {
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
