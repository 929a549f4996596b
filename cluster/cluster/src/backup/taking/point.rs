//! Takes one point: alerts the nodes, strikes while it reads the map, and has each log cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::points::{Cut, PointId, Stamp};
use stratum_log::Versioned;
use stratum_services::backup::Vault;
use stratum_stack::{Mark, WallTime};
use stratum_types::{LogId, NodeId};

use super::Alerts;
use super::numbers::{Number, Numbers};
use super::orders::{CutOrder, CutReport, Low, Order, Orders, Shipping};
use crate::Node;
use crate::backup::saved_map::Layout;
use crate::map::{Map, RECORDS};

type Registers = BTreeMap<String, Versioned>;

/// A point with a later label would seem to have writes that it lacks.
const LABEL_DELAY_MAX: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Patience {
    /// For a node to report, and to cut.
    pub for_nodes: Duration,
    /// For the answer to a node's question. Its writes wait meanwhile.
    pub for_taker: Duration,
}

impl Patience {
    pub const USUAL: Self =
        Self { for_nodes: Duration::from_millis(500), for_taker: Duration::from_millis(100) };
    pub const LONG: Self =
        Self { for_nodes: Duration::from_secs(5), for_taker: Duration::from_secs(1) };
}

/// A point that is not in the archive yet.
#[derive(Clone)]
pub(super) struct Taken {
    pub number: Number,
    /// The true time had not passed this at the instant.
    pub label: WallTime,
    pub layout: Arc<Layout>,
    /// The children of splits that were under way, and had not forked.
    pub unborn: BTreeSet<LogId>,
    /// There is none for a shard that did not answer.
    pub cuts: BTreeMap<LogId, Option<Cut>>,
}

impl Taken {
    pub fn is_complete(&self) -> bool {
        self.cuts.values().all(|cut| cut.is_some_and(|cut| !cut.is_behind))
    }
}

pub(super) struct Taker {
    node: Node,
    alerts: Alerts,
    vault: Vault,
    numbers: Numbers,
    layout: Option<Arc<Layout>>,
    last: Option<Taken>,
}

impl Taker {
    pub fn new(node: Node, alerts: Alerts, vault: Vault) -> Self {
        Self { node, alerts, vault, numbers: Numbers::default(), layout: None, last: None }
    }

    /// There is none if nothing has changed since the last, and it is not to be shipped. It also returns
    /// for how long writes had to ask.
    pub async fn take(
        &mut self,
        patience: Patience,
        shipping: Shipping,
        delay: Duration,
    ) -> (Result<Option<Taken>, String>, Duration) {
        let node = self.node.clone();
        if let Err(why) = self.numbers.reserve(&node, &self.vault).await {
            return (Err(why), Duration::ZERO);
        }
        let (point, began) = (PointId(node.host().random().to_le_bytes()), node.host().now());
        let send = |orders| Orders { point, patience, orders }.send_through_relays(&node);
        let nodes = BTreeSet::from_iter(
            node.map()
                .shards
                .values()
                .filter(|it| it.purpose.runs_stack())
                .flat_map(|it| it.replicas.clone()),
        );
        self.alerts.answer(point, Some(Stamp::Before(point)));
        let lows = send(nodes.iter().map(|&id| (id, Order::Alert)).collect()).await.lows;

        self.follow_map();
        let is_needed = shipping != Shipping::NotYet || !self.is_as_last(&lows);
        self.alerts.answer(point, None);
        let listed = if is_needed { self.read_map(patience).await } else { Ok(None) };
        self.alerts.answer(point, Some(Stamp::After(point)));
        let (struck, asked_for) = (node.host().now(), node.host().now() - began);
        let layout = listed.map(|listed| {
            listed.into_iter().for_each(|registers| self.follow_listing(&registers));
            self.layout.clone().filter(|_| is_needed)
        });
        let help = "For how long writes had to ask, each time that this node alerted the others";
        node.host()
            .metrics()
            .seconds("restore_point_seconds", help)
            .observe(asked_for.as_secs_f64());

        let mut cuts = BTreeMap::from_iter(nodes.into_iter().map(|id| (id, Vec::new())));
        for (cutter, order) in layout.iter().flatten().flat_map(|it| self.cut_orders(it, &lows)) {
            cuts.entry(cutter).or_default().push(order);
        }
        let striking = send(
            cuts.into_iter()
                .map(|(id, cuts)| (id, Order::Strike { cuts, shipping, delay }))
                .collect(),
        );
        let Ok(Some(layout)) = layout else {
            striking.await;
            return (layout.map(|_| None), asked_for);
        };
        let polling = async {
            let bounds = node.poll_members_clocks().await?;
            (node.host().now() - struck <= LABEL_DELAY_MAX)
                .then_some(bounds)
                .ok_or("its label came too late".to_owned())
        };
        let (answers, bounds, number) = futures::join!(striking, polling, self.numbers.take(&node));
        let taken = bounds
            .and_then(|bounds| Ok(settle(number?, bounds.latest, layout, &lows, &answers.cuts)));
        self.last = taken.clone().ok();
        taken.iter().for_each(|taken| self.count(taken));
        (taken.map(Some), asked_for)
    }

    /// Returns whether the layout was up to date with this node's map.
    fn follow_map(&mut self) -> bool {
        let map = self.node.map();
        let is_same = self.layout.as_ref().is_some_and(|it| it.describes(&map));
        if !is_same {
            self.layout = Layout::of(&map).map(Arc::new);
        }
        is_same
    }

    fn follow_listing(&mut self, registers: &Registers) {
        let mut map = Map::default();
        registers.iter().for_each(|(key, register)| map.absorb(key, register));
        self.layout = Layout::of(&map).map(Arc::new);
    }

    /// This node's map may have a late change without an earlier one, unless a read then adds nothing.
    /// If it does, this returns all of the map's registers as of one instant.
    async fn read_map(&mut self, patience: Patience) -> Result<Option<Registers>, String> {
        let host = self.node.host().clone();
        let reading = async {
            self.node.refresh_whole_map().await.map_err(|why| why.to_string())?;
            if self.follow_map() {
                return Ok(None);
            }
            self.node.meta().list(RECORDS).await.map(Some).map_err(|why| why.to_string())
        };
        host.timeout(patience.for_nodes, reading)
            .await
            .map_err(|_| "the MetaStore does not answer")?
    }

    fn is_as_last(&self, lows: &BTreeMap<LogId, Low>) -> bool {
        let Some((last, layout)) = self.last.as_ref().zip(self.layout.as_ref()) else {
            return false;
        };
        let is_still = |(shard, cut): (&LogId, &Option<Cut>)| {
            lows.get(shard).map(|it| it.mark) == cut.map(|it| it.mark)
        };
        Arc::ptr_eq(&last.layout, layout) && last.is_complete() && last.cuts.iter().all(is_still)
    }

    /// A shard that no replica has reported is new, or has no store just now. Its log may work all the same.
    fn cut_orders(&self, layout: &Layout, lows: &BTreeMap<LogId, Low>) -> Vec<(NodeId, CutOrder)> {
        let map = self.node.map();
        let order = |&shard: &LogId| {
            let plan = layout.split_of(shard);
            let child = plan.filter(|it| it.parent == shard).map(|it| it.fork.child);
            if let Some(&Low { mark, cutter: (_, cutter) }) = lows.get(&shard) {
                return Some((cutter, CutOrder { shard, low: Some(mark), child }));
            }
            let earlier = self.last.as_ref().and_then(|last| Some((*last.cuts.get(&shard)?)?.mark));
            let birth = plan.filter(|it| it.fork.child == shard).map(|it| it.fork.starting_mark());
            let cutter =
                map.sequencer(shard).or(map.shards.get(&shard)?.replicas.first().copied())?;
            Some((cutter, CutOrder { shard, low: earlier.or(birth), child }))
        };
        layout.shards.keys().filter_map(order).collect()
    }

    fn count(&self, taken: &Taken) {
        let (host, outcome) =
            (self.node.host(), if taken.is_complete() { "whole" } else { "behind" });
        let help = "Restore points that this node has taken, by whether any shard was behind";
        host.metrics().labelled("outcome", outcome).counter("restore_points", help).inc();
    }
}

/// A split stands if the parent's cut is past its fork.
fn settle(
    number: Number,
    label: WallTime,
    layout: Arc<Layout>,
    lows: &BTreeMap<LogId, Low>,
    reports: &BTreeMap<LogId, CutReport>,
) -> Taken {
    let behind = |mark: Mark| Cut { mark, is_behind: true };
    let cut =
        |shard| reports.get(&shard).map(|it| it.cut).or(lows.get(&shard).map(|it| behind(it.mark)));
    let mut cuts = BTreeMap::from_iter(layout.shards.keys().map(|&shard| (shard, cut(shard))));
    let mut unborn = BTreeSet::new();
    for plan in layout.splits() {
        let child = plan.fork.child;
        match reports.get(&plan.parent) {
            Some(CutReport { has_forked: true, .. }) => {
                cuts.entry(child).or_default().get_or_insert(behind(plan.fork.starting_mark()));
            }
            Some(CutReport { cut: Cut { is_behind: false, .. }, .. }) => {
                cuts.remove(&child);
                unborn.insert(child);
            }
            // The child may have served, so neither half can be given.
            _ => cuts.extend([(plan.parent, None), (child, None)]),
        }
    }
    Taken { number, label, layout, unborn, cuts }
}
