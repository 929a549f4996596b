//! Asking every node a question whose answers add up. One node of each group asks the rest of it, so
//! nobody calls much more than sixty of a thousand nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Lane, Message, Request};
use stratum_stack::Feature;
use stratum_types::NodeId;
use stratum_types::wire::Wire;

use crate::Node;
use crate::fleet::Group;

/// For each node on a question's way.
const HOP_WAIT: Duration = Duration::from_secs(1);

pub(super) trait Merge {
    fn absorb(&mut self, other: &Self);
}

impl Merge for u64 {
    fn absorb(&mut self, other: &Self) {
        *self = self.saturating_add(*other);
    }
}

impl<K: Ord + Clone, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn absorb(&mut self, other: &Self) {
        other.iter().for_each(|(key, value)| self.entry(key.clone()).or_default().absorb(value));
    }
}

pub(super) trait NodeQuery: Wire + Clone + Sync {
    const NAME: &'static str;
    type Answer: Wire + Default + Merge + Sync;

    fn answer(&self, node: &Node) -> impl Future<Output = Self::Answer> + Send;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Gathered<T> {
    pub sum: T,
    /// The nodes whose figures it lacks.
    pub silent: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Ask<Q: NodeQuery> {
    query: Q,
    /// Whose answers to add to one's own.
    others: Vec<NodeId>,
}

impl<Q: NodeQuery> Message for Ask<Q> {
    const NAME: &'static str = Q::NAME;
    const LANE: Lane = Lane::ForwardLarge;
    const IS_ROUTINE: bool = true;
}

impl<Q: NodeQuery> Request for Ask<Q> {
    type Reply = Gathered<Q::Answer>;
}

impl Node {
    pub(super) async fn gather<Q: NodeQuery>(&self, query: &Q) -> Gathered<Q::Answer> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.map().nodes.keys().for_each(|&it| groups.entry(Group::of(it)).or_default().push(it));
        let mut all = sum(join_all(groups.values().map(|it| self.ask_group(query, it))).await);
        let map = self.map();
        all.silent.retain(|node| !map.roll.draining.contains(node));
        all
    }

    pub(super) fn serve_query<Q: NodeQuery>(&self) -> Handler {
        let (node, host) = (self.clone(), self.host().for_clients());
        self.peers().serve(move |_, Ask::<Q> { query, others }, responder| {
            let node = node.clone();
            let answering = async move {
                let (own, mut all) =
                    futures::join!(query.answer(&node), node.ask_each(&query, &others));
                all.sum.absorb(&own);
                responder.reply(&all);
            };
            host.spawn(answering).detach();
        })
    }

    async fn ask_group<Q: NodeQuery>(&self, query: &Q, nodes: &[NodeId]) -> Gathered<Q::Answer> {
        if !nodes.contains(&self.id())
            && let Some(&speaker) = nodes.iter().find(|&&node| self.may_answer(node))
        {
            let others = nodes.iter().copied().filter(|&node| node != speaker).collect();
            let ask = Ask { query: query.clone(), others };
            if let Ok(answers) = self.peers().call(speaker, &ask, 2 * HOP_WAIT).await {
                return answers;
            }
        }
        self.ask_each(query, nodes).await
    }

    async fn ask_each<Q: NodeQuery>(&self, query: &Q, nodes: &[NodeId]) -> Gathered<Q::Answer> {
        let ask = &Ask { query: query.clone(), others: Vec::new() };
        let calls = nodes.iter().map(|&node| async move {
            if self.may_answer(node)
                && let Ok(answer) = self.peers().call(node, ask, HOP_WAIT).await
            {
                return answer;
            }
            Gathered { sum: Q::Answer::default(), silent: [node].into() }
        });
        sum(join_all(calls).await)
    }

    fn may_answer(&self, node: NodeId) -> bool {
        let may_be_asked = node == self.id() || self.map().format.has(Feature::Usage);
        may_be_asked && !self.peers().health_if_watched(node).is_down()
    }
}

fn sum<T: Merge + Default>(parts: Vec<Gathered<T>>) -> Gathered<T> {
    let mut all = Gathered::<T>::default();
    for Gathered { sum, silent } in parts {
        all.sum.absorb(&sum);
        all.silent.extend(silent);
    }
    all
}
