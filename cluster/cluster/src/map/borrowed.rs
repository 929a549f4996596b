//! The part of another node's map that a node relays by, until it has heard from the MetaStore.
//!
//! It may be old, so nothing goes by it but the quotas and the routing of calls. A node's own map may be
//! old too, so a shard checks whether it still has the dataset and the place that a call names.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_net::{Handler, Message, Request};
use stratum_stack::Feature;
use stratum_types::NodeId;

use super::{Key, Map, Purpose};
use crate::Node;

/// A MetaStore that is up answers sooner.
const ASK_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// A page of routes ends with the register that takes it past this.
const PAGE_BYTES: usize = 256 << 10;

/// A node with no map, or whose map lacks the asker, answers with none.
#[derive(Serialize, Deserialize)]
struct BorrowMap;

impl Message for BorrowMap {
    const NAME: &'static str = "cluster.borrow_map";
}

impl Request for BorrowMap {
    type Reply = Option<BTreeMap<String, Versioned>>;
}

/// Asks for the next page of the datasets and their shards, after this key. The last is empty.
#[derive(Serialize, Deserialize)]
struct BorrowRoutes(String);

impl Message for BorrowRoutes {
    const NAME: &'static str = "cluster.borrow_routes";
}

impl Request for BorrowRoutes {
    type Reply = Option<BTreeMap<String, Versioned>>;
}

impl Map {
    fn routes_after(&self, key: String) -> BTreeMap<String, Versioned> {
        let later = self.registers.range((Bound::Excluded(key), Bound::Unbounded));
        let routes = later.filter(|(key, _)| {
            matches!(Key::parse(key), Some(Key::Dataset { .. } | Key::Shard(_) | Key::Chain(_)))
        });
        let page = routes.scan(0, |bytes, (key, register)| {
            let has_room = *bytes < PAGE_BYTES;
            *bytes += key.len() + register.value.len();
            has_room.then(|| (key.clone(), register.clone()))
        });
        page.collect()
    }

    fn registers_for_relays(&self) -> BTreeMap<String, Versioned> {
        let shards =
            self.instances().map(|(shard, ..)| shard).chain(self.find_shard(&Purpose::HOME));
        let nodes = self.nodes.keys().chain(&self.removed_nodes).copied().map(Key::Node);
        let others = [Key::Cluster, Key::Format, Key::Restore, Key::Quotas, Key::QuotaCounts];
        let keys = shards.map(Key::Shard).chain(nodes).chain(others);
        let found = keys.filter_map(|key| self.registers.get_key_value(&key.to_string()));
        found.map(|(key, register)| (key.clone(), register.clone())).collect()
    }
}

impl Node {
    /// This node's map, or the borrowed one until then.
    pub(crate) fn map_for_relays(&self) -> impl Deref<Target = Map> {
        let own = self.map();
        let borrowed = own.cluster.is_none().then(|| self.borrowed_map().read());
        borrowed.filter(|it| it.cluster.is_some()).unwrap_or(own)
    }

    pub(crate) fn lend_map(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |from, BorrowMap, responder| {
            responder.reply(&node.map_to_lend(from).map(|map| map.registers_for_relays()));
        })
    }

    pub(crate) fn lend_routes(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |from, BorrowRoutes(key), responder| {
            responder.reply(&node.map_to_lend(from).map(|map| map.routes_after(key)));
        })
    }

    fn map_to_lend(&self, asker: NodeId) -> Option<impl Deref<Target = Map>> {
        self.own_map().filter(|map| map.nodes.contains_key(&asker))
    }

    pub(crate) async fn borrow_map_until_heard(&self) {
        // Routes may be large, so each node lends them once.
        let mut have_lent_routes = BTreeSet::new();
        loop {
            self.host().sleep(ASK_PAUSE).await;
            for lender in self.first_seeds().chain(self.peers().recent_callers()) {
                if self.map().cluster.is_some() {
                    break;
                }
                let asking = self.peers().call(lender, &BorrowMap, ANSWER_WAIT);
                let Ok(Some(registers)) = asking.await else { continue };
                self.absorb_borrowed(&registers);
                if self.format().has(Feature::BorrowedRoutes) && !have_lent_routes.contains(&lender)
                {
                    have_lent_routes.extend(self.borrow_routes(lender).await.map(|()| lender));
                }
            }
            if self.map().cluster.is_some() {
                return *self.borrowed_map().write() = Map::default();
            }
        }
    }

    async fn borrow_routes(&self, lender: NodeId) -> Option<()> {
        let mut last_key = String::new();
        while self.map().cluster.is_none() {
            let page =
                self.peers().call(lender, &BorrowRoutes(last_key), ANSWER_WAIT).await.ok()??;
            let Some(key) = page.keys().next_back() else { return Some(()) };
            self.absorb_borrowed(&page);
            last_key = key.clone();
        }
        None
    }

    /// A node that restarts knows only its seeds, which may all be dead, and whoever calls it. So while
    /// the MetaStore is out of reach, each node watches those after it, up to the first that answers.
    pub(crate) async fn call_on_neighbour_in_outages(&self) {
        loop {
            self.host().tick(ASK_PAUSE).await;
            if !self.meta().status().caught_up {
                let mut ring = Vec::from_iter(self.map().nodes.keys().copied());
                ring.sort_by_key(|&node| node <= self.id());
                let _neighbour =
                    ring.into_iter().find(|&node| !self.peers().health(node).is_down());
            }
        }
    }

    fn absorb_borrowed(&self, registers: &BTreeMap<String, Versioned>) {
        let mut borrowed = self.borrowed_map().write();
        registers.iter().for_each(|(key, register)| borrowed.absorb(key, register));
        for (&node, record) in &borrowed.nodes {
            self.peers().suggest_address(node, &record.peer_address);
        }
        drop(borrowed);
        self.absorb([]);
    }
}
