//! The part of another node's map that a node relays by, until it has heard from the MetaStore.
//!
//! It may be old, so nothing else goes by it but the quotas. A relay that is led to the wrong node finds no frontend
//! there, and the frontend that it finds checks all else.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_net::{Handler, Message, Request};

use super::{Key, Map, Purpose};
use crate::Node;

/// A MetaStore that is up answers sooner.
const ASK_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// A node with no map, or whose map lacks the asker, answers with none.
#[derive(Serialize, Deserialize)]
struct BorrowMap;

impl Message for BorrowMap {
    const NAME: &'static str = "cluster.borrow_map";
}

impl Request for BorrowMap {
    type Reply = Option<BTreeMap<String, Versioned>>;
}

impl Map {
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
            let map = node.own_map().filter(|map| map.nodes.contains_key(&from));
            responder.reply(&map.map(|map| map.registers_for_relays()));
        })
    }

    pub(crate) async fn borrow_map_until_heard(&self) {
        loop {
            self.host().sleep(ASK_PAUSE).await;
            for lender in self.first_seeds().chain(self.peers().recent_callers()) {
                if self.map().cluster.is_some() {
                    break;
                }
                let asking = self.peers().call(lender, &BorrowMap, ANSWER_WAIT);
                if let Ok(Some(registers)) = asking.await {
                    self.absorb_borrowed(&registers);
                }
            }
            if self.map().cluster.is_some() {
                return *self.borrowed_map().write() = Map::default();
            }
        }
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
