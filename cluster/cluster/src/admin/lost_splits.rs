//! Splits that the map does not account for.
//!
//! If no node has saved a split, the rebuilt map routes the child's rows to the parent, which
//! refuses them. But the parent's store says what it gave away, and to whom. So `recover` puts the
//! child back on the map, and then recovers it like any shard that is down.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_layers::split::Fork;
use stratum_log::{Chain, MetaStore, Offset, SegmentNumber};
use stratum_loglets::native;
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::Ownership;
use stratum_types::{LogId, NodeId, Position};

use super::lost_segments::with_all_found;
use super::recovery::GAP;
use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, ShardRecord, SplitPlan};
use crate::placement::union;
use crate::split::child_start;

const ANSWER_WAIT: Duration = Duration::from_secs(10);

/// An error until the replica is open, and `None` if its store cannot be used.
type Description = Result<Option<(Position, Ownership)>, AdminError>;

#[derive(Serialize, Deserialize)]
struct DescribeStore(LogId);

impl Message for DescribeStore {
    const NAME: &'static str = "cluster.describe_store";
}

impl Request for DescribeStore {
    type Reply = Description;
}

impl Node {
    pub(super) fn serve_store_descriptions(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, DescribeStore(shard), responder| {
            let Some(replica) = node.replica(shard) else {
                let why = format!("{} has no replica of {shard}", node.id());
                return responder.reply(&Err(unavailable(why)));
            };
            let reading =
                async move { responder.reply(&Ok(replica.stored_ownership().await.ok())) };
            node.host().spawn(reading).detach();
        })
    }

    /// Where the store of each of `nodes` is, and what it owns. A node of an older build has none.
    pub(super) async fn describe_stores(&self, shard: LogId, nodes: &[NodeId]) -> Vec<Description> {
        let ask =
            async |&node| match self.peers().call(node, &DescribeStore(shard), ANSWER_WAIT).await {
                Err(CallError::Unhandled(_)) => Ok(None),
                answer => answer.map_err(unavailable)?,
            };
        join_all(nodes.iter().map(ask)).await
    }

    /// Puts on the map the children that only the furthest store of `parent` knows of, and adds
    /// them to `found`. It may be cut short anywhere, and repeated.
    pub(super) async fn record_lost_children(
        &self,
        parent: LogId,
        replicas: &[NodeId],
        found: &mut BTreeSet<LogId>,
    ) -> Result<(), AdminError> {
        let stores = self.describe_stores(parent, replicas).await.into_iter();
        let stores = stores.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        let Some((position, ownership)) = stores.max_by_key(|&(position, _)| position) else {
            return Ok(());
        };
        // A child that this node had merely not heard of must be left alone.
        self.refresh_own_map().await?;
        let children = ownership.ceded();
        let unreleased = children.last().filter(|_| ownership.has_dependant).map(|it| it.0);
        for (child, slices) in children {
            let record = self.map().shards.get(&parent).cloned();
            let record = record.ok_or_else(|| unavailable("it has left the map"))?;
            let has_record = self.map().shards.contains_key(&child);
            if has_record && record.lineage.children.contains(&child) {
                continue;
            }
            if self.map().shards.get(&child).is_some_and(|it| it.lineage.parent != Some(parent)) {
                tracing::error!("{parent} gave rows to a {child} whose ID is now another shard's");
                continue;
            }
            let fork = Fork { child, start: child_start(position), slices };
            let plan = SplitPlan { parent, fork };
            let split = match record.lineage.split.clone() {
                Some(known) => Some(known).filter(|it| it.fork.child == child),
                None => Some(plan.clone()).filter(|_| unreleased == Some(child)),
            };
            found.insert(child);
            if !has_record {
                tracing::warn!("{parent} has given rows to {child}, which the map had lost");
                self.record_lost_child(&record, &plan, split.clone()).await?;
            }
            self.reroute(&plan).await.map_err(unavailable)?;
            let adopt = |record: Option<ShardRecord>| {
                let mut record = record?;
                record.lineage.children.retain(|&it| it != child);
                record.lineage.children.push(child);
                record.lineage.split = record.lineage.split.or(split.clone());
                Some(record)
            };
            self.update(Key::Shard(parent), adopt).await.map_err(unavailable)?;
        }
        Ok(())
    }

    /// Its chain is doubted, so that it is down until it has been recovered.
    async fn record_lost_child(
        &self,
        parent: &ShardRecord,
        plan: &SplitPlan,
        split: Option<SplitPlan>,
    ) -> Result<(), AdminError> {
        let Fork { child, start, .. } = plan.fork;
        let servers = self.chain(plan.parent).await?.home().config.servers.clone();
        let servers = if servers.is_empty() { parent.placement().servers } else { servers };
        let loglet = native::founding(servers.clone(), servers[0]);
        // A log's very first segment takes no entries.
        let first = Chain::starting_at(start, loglet.clone()).extended(Offset::ZERO, loglet, "");
        let copies = self.find_copies(vec![(child, SegmentNumber::ZERO)]).await;
        let found = copies.get(&child).and_then(|it| with_all_found(first.clone(), it));
        let mut chain = found.unwrap_or(first);
        chain.doubt(GAP);
        let key = Key::Chain(child).to_string();
        let claimed = self.meta().read(&key).await.map_err(unavailable)?;
        // Another `recover` may have come first, and the chain be in use.
        if self.read_shard(child).await.map_err(unavailable)?.is_some() {
            return Ok(());
        }
        self.meta().swap(&key, claimed.version, chain.encode()).await.map_err(unavailable)?;

        let mut record = parent.child_record(plan.parent, child, split);
        record.moving = None;
        record.servers = record.placement().servers;
        record.replicas = union(&record.replicas, &chain.live().config.servers);
        let recording = self.update(Key::Shard(child), |it| it.is_none().then(|| record.clone()));
        recording.await.map(drop).map_err(unavailable)
    }
}
