//! What the taker tells the nodes. In a large cluster it talks only to each group's relay.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_layers::points::{Cut, PointId, Stamp};
use stratum_net::{Message, Request};
use stratum_stack::Mark;
use stratum_types::{LogId, NodeId};

use super::point::Patience;
use crate::Node;
use crate::fleet::relays_for;

/// What each hop is given, on top of the time that the last node may take.
const HOP_TIME: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub point: PointId,
    pub patience: Patience,
    /// The node that gets them passes on those for other nodes.
    pub orders: Vec<(NodeId, Order)>,
}

impl Message for Orders {
    const NAME: &'static str = "backup.orders";
    const IS_ROUTINE: bool = true;
}

impl Request for Orders {
    type Reply = Answers;
}

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// From now on, ask the sender of this before sending entries.
    Alert,
    /// The instant has passed.
    Strike {
        cuts: Vec<CutOrder>,
        shipping: Shipping,
        /// How late the next whole point is.
        delay: Duration,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct CutOrder {
    pub shard: LogId,
    /// With none, the log is new, and is cut from its first entry on.
    pub low: Option<Mark>,
    /// The child of a split that is under way.
    pub child: Option<LogId>,
}

/// Whether each log is to be shipped as soon as it is cut.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Shipping {
    NotYet,
    Due,
    Awaited,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Answers {
    /// To an alert.
    pub lows: BTreeMap<LogId, Low>,
    /// To a strike.
    pub cuts: BTreeMap<LogId, CutReport>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Low {
    /// Some replica has applied this much.
    pub mark: Mark,
    /// Whether the node that is best placed to cut the log leads it, and that node.
    pub cutter: (bool, NodeId),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CutReport {
    pub cut: Cut,
    /// Whether the fork of the order's child is before the cut.
    pub has_forked: bool,
}

/// Asks whether the instant has passed. There is no stamp if that cannot be told.
#[derive(Serialize, Deserialize)]
pub(super) struct AskForStamp(pub PointId);

impl Message for AskForStamp {
    const NAME: &'static str = "backup.ask_for_stamp";
    const IS_ROUTINE: bool = true;
}

impl Request for AskForStamp {
    type Reply = Option<Stamp>;
}

impl Answers {
    pub fn add(&mut self, other: Self) {
        for (shard, low) in other.lows {
            let known = self.lows.entry(shard).or_insert(low);
            *known = Low { mark: known.mark.max(low.mark), cutter: known.cutter.max(low.cutter) };
        }
        self.cuts.extend(other.cuts);
    }
}

impl Orders {
    /// For the taker. It returns what the nodes have answered in time.
    pub async fn send_through_relays(self, node: &Node) -> Answers {
        let may_answer = |id: &NodeId| !node.peers().health_if_watched(*id).is_down();
        let relay_of =
            |id| relays_for(id, &node.map().nodes).into_iter().find(may_answer).unwrap_or(id);
        self.send(node, relay_of, 2).await
    }

    /// For a relay.
    pub async fn pass_on(self, node: &Node) -> Answers {
        self.send(node, |id| id, 1).await
    }

    async fn send(self, node: &Node, next_hop: impl Fn(NodeId) -> NodeId, hops: u32) -> Answers {
        let (Self { point, patience, orders }, mut by_hop) = (self, BTreeMap::<_, Vec<_>>::new());
        for (id, order) in orders {
            by_hop.entry(next_hop(id)).or_default().push((id, order));
        }
        by_hop.retain(|&id, _| !node.peers().health_if_watched(id).is_down());
        let limit = patience.for_nodes + hops * HOP_TIME;
        let call = |(hop, orders)| node.peers().call(hop, &Self { point, patience, orders }, limit);
        let mut all = Answers::default();
        join_all(Vec::from_iter(by_hop.into_iter().map(call)))
            .await
            .into_iter()
            .flatten()
            .for_each(|it| all.add(it));
        all
    }
}
