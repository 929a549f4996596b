//! Stores that the map does not account for.
//!
//! If no node has saved a move, as none did before there was a `data/map`, the rebuilt map has the
//! shard where it used to be. The stores at the other end would be deleted as soon as that place
//! served again, from nothing. So `recover` first makes their nodes replicas. If theirs are the best
//! stores they are copied, and either way the controller then takes the extra replicas off.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, ShardRecord};
use crate::placement::union;

const ANSWER_WAIT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct ListStores;

impl Message for ListStores {
    const NAME: &'static str = "cluster.stores";
}

impl Request for ListStores {
    type Reply = Vec<LogId>;
}

impl Node {
    pub(super) fn serve_store_lists(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, ListStores, responder| {
            let lister = node.clone();
            let listing =
                async move { responder.reply(&lister.list_stores().await.unwrap_or_default()) };
            node.host().spawn(listing).detach();
        })
    }

    /// Makes a replica of every node that answers, and has a store of one of `shards`.
    pub(super) async fn adopt_stray_stores(&self, shards: &[LogId]) -> Result<(), AdminError> {
        let mut nodes = Vec::from_iter(self.map().nodes.keys().copied());
        nodes.retain(|&node| !shards.is_empty() && !self.peers().health(node).is_down());
        let ask = async |&node| (node, self.peers().call(node, &ListStores, ANSWER_WAIT).await);
        let mut holders = BTreeMap::<_, Vec<NodeId>>::new();
        for (node, stores) in join_all(nodes.iter().map(ask)).await {
            for shard in stores.into_iter().flatten().filter(|it| shards.contains(it)) {
                holders.entry(shard).or_default().push(node);
            }
        }
        for (shard, holders) in holders {
            let adopt = |record: Option<ShardRecord>| {
                let record = record?;
                let (replicas, servers) =
                    (union(&record.replicas, &holders), record.placement().servers);
                (replicas != record.replicas).then_some(ShardRecord { replicas, servers, ..record })
            };
            if self.update(Key::Shard(shard), adopt).await.map_err(unavailable)? {
                tracing::warn!("{shard} has stores on {holders:?}, so they all count as replicas");
            }
        }
        Ok(())
    }
}
