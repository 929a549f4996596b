//! A node's part in a restore point: it stamps its replicas' entries, reports how far they are, and cuts logs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use stratum_host::{Instant, Rounds, Task};
use stratum_layers::points::{PointId, Points, Stamp, Stamper};
use stratum_layers::split::Split;
use stratum_net::{Handler, Peers};
use stratum_services::backup::Backup;
use stratum_stack::{Mark, Replica};
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;

use super::orders::{Answers, AskForStamp, CutOrder, CutReport, Low, Order, Orders, Shipping};
use super::point::Patience;
use crate::Node;

/// An alert lasts for so many times the wait for nodes. By then its logs are cut, or the taker is gone.
const WAITS_PER_ALERT: u32 = 5;

/// Clones share it.
#[derive(Clone)]
pub(in crate::backup) struct Alerts(Arc<Inner>);

struct Inner {
    node: Node,
    /// With the task that asks for it.
    current: Mutex<Option<(Arc<Alert>, Task)>>,
    /// The point that this node is taking, and what it answers. It holds its replies while there is no stamp.
    own: watch::Sender<Option<(PointId, Option<Stamp>)>>,
}

struct Alert {
    point: PointId,
    until: Instant,
    /// Once there is no more need to ask, or no use in it.
    outcome: Mutex<Option<Option<Stamp>>>,
    questions: Rounds<Option<Stamp>>,
}

impl Alert {
    /// Each question leaves after all who wait for it have joined, so after their entries were made.
    async fn keep_asking(self: Arc<Self>, peers: Peers, upstream: NodeId, wait: Duration) {
        loop {
            let answer = self.questions.begin().await;
            let known = *self.outcome.lock();
            let stamp = match known {
                Some(stamp) => stamp,
                None => peers.call(upstream, &AskForStamp(self.point), wait).await.ok().flatten(),
            };
            if stamp != Some(Stamp::Before(self.point)) {
                self.outcome.lock().get_or_insert(stamp);
            }
            let _ = answer.send(stamp);
        }
    }
}

impl Alerts {
    pub fn new(node: Node) -> Self {
        Self(Arc::new(Inner { node, current: Mutex::default(), own: watch::Sender::default() }))
    }

    /// For this node's replicas. It does not keep the node alive.
    pub fn stamper(&self) -> Stamper {
        let alerts = Arc::downgrade(&self.0);
        Arc::new(move || Self(alerts.upgrade()?).stamp(None))
    }

    /// For the taker: what it answers about `point` from now on.
    pub(super) fn answer(&self, point: PointId, stamp: Option<Stamp>) {
        self.0.own.send_replace(Some((point, stamp)));
    }

    /// Given the plan's `ship_every`, a point that is late counts as the backup's delay.
    pub fn serve(&self, ship_every: Option<Duration>) -> [Handler; 2] {
        let (obeying, answering, peers) = (self.clone(), self.clone(), self.0.node.peers());
        let orders = peers.serve(move |from, orders: Orders, responder| {
            let obeyed = obeying.obey(from, orders, ship_every);
            obeying.0.node.host().spawn(async move { responder.reply(&obeyed.await) }).detach();
        });
        let questions = peers.serve(move |_, AskForStamp(point), responder| {
            let mut stamp = answering.stamp_for_another(point);
            match (&mut stamp).now_or_never() {
                Some(stamp) => responder.reply(&stamp),
                None => answering
                    .0
                    .node
                    .host()
                    .spawn(async move { responder.reply(&stamp.await) })
                    .detach(),
            }
        });
        [orders, questions]
    }

    /// Of the current alert, if that is for `point` where one is named.
    fn stamp(&self, point: Option<PointId>) -> Option<BoxFuture<'static, Option<Stamp>>> {
        let mut current = self.0.current.lock();
        let (alert, _) =
            current.as_ref().filter(|(it, _)| point.is_none_or(|point| point == it.point))?;
        if self.0.node.host().now() > alert.until {
            *current = None;
            return None;
        }
        let outcome = *alert.outcome.lock();
        Some(match outcome {
            Some(stamp) => ready(stamp).boxed(),
            None => alert.questions.join().map(Option::flatten).boxed(),
        })
    }

    /// A relay asks in turn, with a question that leaves after this one came.
    fn stamp_for_another(&self, point: PointId) -> BoxFuture<'static, Option<Stamp>> {
        let mut own = self.0.own.subscribe();
        if own.borrow().is_none_or(|(taken, _)| taken != point) {
            return self.stamp(Some(point)).unwrap_or_else(|| ready(None).boxed());
        }
        let holding = async move {
            let (taken, stamp) = (*own.wait_for(|it| *it != Some((point, None))).await.ok()?)?;
            stamp.filter(|_| taken == point)
        };
        holding.boxed()
    }

    /// This node's own order takes effect before the call returns, so before any that it passes on.
    fn obey(
        &self,
        from: NodeId,
        mut orders: Orders,
        ship_every: Option<Duration>,
    ) -> impl Future<Output = Answers> + Send + use<> {
        let (node, Orders { point, patience, .. }) = (self.0.node.clone(), &orders);
        let (point, patience) = (*point, *patience);
        // A relay is asked by its group, even if it has no replica.
        if orders.orders.iter().any(|(_, order)| matches!(order, Order::Alert)) {
            self.begin_alert(point, from, patience);
        }
        let own = orders.orders.extract_if(.., |(id, _)| *id == node.id()).next();
        let own = match own.map(|(_, order)| order) {
            Some(Order::Alert) => report_lows(node.clone(), patience).boxed(),
            Some(Order::Strike { cuts, shipping, delay }) => {
                self.note_strike(point, ship_every, delay);
                cut_logs(node.clone(), point, patience, cuts, shipping).boxed()
            }
            None => ready(Answers::default()).boxed(),
        };
        async move {
            let (mut all, own) = futures::join!(orders.pass_on(&node), own);
            all.add(own);
            all
        }
    }

    fn begin_alert(&self, point: PointId, upstream: NodeId, patience: Patience) {
        let (node, (outcome, questions)) = (&self.0.node, Default::default());
        let until = node.host().now() + patience.for_nodes * WAITS_PER_ALERT;
        let alert = Arc::new(Alert { point, until, outcome, questions });
        let asking = alert.clone().keep_asking(node.peers().clone(), upstream, patience.for_taker);
        *self.0.current.lock() = Some((alert, node.host().spawn(asking)));
    }

    fn note_strike(&self, point: PointId, ship_every: Option<Duration>, delay: Duration) {
        if let Some((alert, _)) = self.0.current.lock().as_ref().filter(|(it, _)| it.point == point)
        {
            *alert.outcome.lock() = Some(Some(Stamp::After(point)));
        }
        let Some(ship_every) = ship_every else { return };
        let services = self.0.node.replicas().into_iter().filter_map(|it| it.service::<Backup>());
        services.for_each(|service| service.note_point(delay, ship_every + super::INTERVAL_MAX));
    }
}

async fn report_lows(node: Node, patience: Patience) -> Answers {
    let report = async |replica: Replica| {
        let points = replica.layer::<Points>()?;
        let _then_it_is_behind =
            node.host().timeout(patience.for_nodes, points.until_unstamped_are_applied()).await;
        let mark = replica.status().borrow().view().ok()?.mark();
        Some((
            replica.shard(),
            Low { mark, cutter: (replica.members().leader == node.id(), node.id()) },
        ))
    };
    let lows = join_all(Vec::from_iter(node.replicas().into_iter().map(report))).await;
    Answers { lows: lows.into_iter().flatten().collect(), ..Answers::default() }
}

async fn cut_logs(
    node: Node,
    point: PointId,
    patience: Patience,
    orders: Vec<CutOrder>,
    shipping: Shipping,
) -> Answers {
    let cut = async |CutOrder { shard, low, child }| {
        let replica = node.replica(shard)?;
        let cutting = cut_log(&replica, point, low.unwrap_or_default(), child);
        let report = node.host().timeout(patience.for_nodes, cutting).await;
        if let Some(service) = replica.service::<Backup>().filter(|_| shipping != Shipping::NotYet)
        {
            service.ship_now(shipping == Shipping::Awaited);
        }
        Some((shard, report.ok()??))
    };
    let cuts = join_all(Vec::from_iter(orders.into_iter().map(cut))).await;
    Answers { cuts: cuts.into_iter().flatten().collect(), ..Answers::default() }
}

async fn cut_log(
    replica: &Replica,
    point: PointId,
    low: Mark,
    child: Option<LogId>,
) -> Option<CutReport> {
    let cut = replica.layer::<Points>()?.cut(point, low).await.ok()?;
    let fork = match child {
        Some(child) => replica.layer::<Split>()?.find_fork(child).await.ok()?,
        None => None,
    };
    Some(CutReport { cut, has_forked: fork.is_some_and(|(_, after)| after <= cut.mark.position) })
}
