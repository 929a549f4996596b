//! Stores that the map does not account for.
//!
//! If no node has saved a move, as none did before there was a `data/map`, the rebuilt map has the
//! shard where it used to be. The stores at the other end would be deleted as soon as that place
//! served again, from nothing. So `recover` first makes their nodes replicas. If theirs are the best
//! stores they are copied, and either way the controller then takes the extra replicas off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{CallError, Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, ShardRecord};
use crate::placement::union;

const ANSWER_WAIT: Duration = Duration::from_secs(30);
const ADDRESSES_WAIT: Duration = Duration::from_secs(5);
/// A reader may still hold the store of a shard that has just left.
pub(super) const OPEN_WAIT: Duration = Duration::from_secs(3);

/// Asks which of these shards a node has a store of.
#[derive(Serialize, Deserialize)]
struct ListStores(Vec<LogId>);

impl Message for ListStores {
    const NAME: &'static str = "cluster.stores";
}

impl Request for ListStores {
    type Reply = Result<Vec<LogId>, String>;
}

#[derive(Serialize, Deserialize)]
struct ListAddresses;

impl Message for ListAddresses {
    const NAME: &'static str = "cluster.addresses";
}

impl Request for ListAddresses {
    type Reply = Vec<(NodeId, String)>;
}

impl Node {
    pub(super) fn serve_address_lists(&self) -> Handler {
        let peers = self.peers().clone();
        self.peers().serve(move |_, ListAddresses, responder| responder.reply(&peers.addresses()))
    }

    /// Every node that may hold something. The map may lack those that joined last, but they keep
    /// calling on the MetaStore's members.
    pub(super) async fn all_nodes(&self) -> Vec<NodeId> {
        let (peers, members) = (self.peers(), self.meta().status().members);
        let asked = union(&members, &Vec::from_iter(self.first_seeds()));
        let ask = |&node| peers.call(node, &ListAddresses, ADDRESSES_WAIT);
        for (node, address) in join_all(asked.iter().map(ask)).await.into_iter().flatten().flatten()
        {
            if peers.address(node).is_none() {
                peers.set_address(node, address);
            }
        }
        let known = peers.addresses().into_iter().map(|(node, _)| node);
        BTreeSet::from_iter(known.chain([self.id()])).into_iter().collect()
    }

    pub(super) fn serve_store_lists(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, ListStores(shards), responder| {
            let lister = node.clone();
            let listing = async move { responder.reply(&lister.usable_stores(shards).await) };
            node.host().spawn(listing).detach();
        })
    }

    /// A store that is kept as evidence is left out: this node would never run it.
    async fn usable_stores(&self, shards: Vec<LogId>) -> Result<Vec<LogId>, String> {
        let mut held = self.list_stores().await.map_err(|why| why.to_string())?;
        held.retain(|&shard| shards.contains(&shard) && !self.is_quarantined(shard));
        for &shard in &held {
            let opening = || async {
                let (node, record) = (self.clone(), self.map().shards.get(&shard).cloned());
                if record.is_some_and(|it| it.replicas.contains(&self.id())) {
                    return Ok(());
                }
                let open = move || node.open_own_store(shard).map(drop);
                self.host().unblock(open).await
            };
            let opened = self.retry_for(OPEN_WAIT, opening).await;
            opened.map_err(|why| format!("it cannot open stores/{shard}: {why}"))?;
        }
        Ok(held)
    }

    /// Makes a replica of every running node that has a store of one of `shards`.
    pub(super) async fn adopt_stray_stores(&self, shards: &[LogId]) -> Result<(), AdminError> {
        let mut holders = BTreeMap::<_, Vec<NodeId>>::new();
        for (node, shard) in self.ask_for_stores(ListStores(shards.to_vec())).await? {
            holders.entry(shard).or_default().push(node);
        }
        for (shard, holders) in holders {
            if self.add_replicas(shard, &holders).await? {
                tracing::warn!("{shard} has stores on {holders:?}, so they all count as replicas");
            }
        }
        Ok(())
    }

    /// Returns whether any was new. The controller takes the extra ones off again.
    pub(super) async fn add_replicas(
        &self,
        shard: LogId,
        nodes: &[NodeId],
    ) -> Result<bool, AdminError> {
        let add = |record: Option<ShardRecord>| {
            let record = record?;
            let (replicas, servers) = (union(&record.replicas, nodes), record.placement().servers);
            (replicas != record.replicas).then_some(ShardRecord { replicas, servers, ..record })
        };
        self.update(Key::Shard(shard), add).await.map_err(unavailable)
    }

    /// Asks every running node about its stores. It fails if one cannot tell, since what that node
    /// has would be passed over for good.
    pub(super) async fn ask_for_stores<T, R: Request<Reply = Result<Vec<T>, String>>>(
        &self,
        request: R,
    ) -> Result<Vec<(NodeId, T)>, AdminError> {
        let is_down = |node| self.peers().health(node).is_down();
        let mut nodes = self.all_nodes().await;
        nodes.retain(|&node| !is_down(node));
        let ask = async |&node| (node, self.peers().call(node, &request, ANSWER_WAIT).await);
        let mut found = Vec::new();
        for (node, answer) in join_all(nodes.iter().map(ask)).await {
            let stores = match answer {
                Ok(stores) => stores,
                Err(CallError::Unhandled(_) | CallError::Unreachable(_)) => continue,
                Err(_) if is_down(node) => continue,
                Err(why) => Err(why.to_string()),
            };
            let doubt = |why| {
                unavailable(format!(
                    "{node} may have the newest store of a shard that is down, but {why}. Mend \
                     that node, or stop it to go on without, and give this command again"
                ))
            };
            found.extend(stores.map_err(doubt)?.into_iter().map(|store| (node, store)));
        }
        Ok(found)
    }
}
