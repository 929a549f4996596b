//! Stores of two recoveries that knew nothing of each other.
//!
//! The gap of either may be the wider, so the store that is furthest may be one that was given up. Each
//! recovery begins an era of its own, and within one history a store that is further has no earlier time.

use std::time::Duration;

use stratum_log::Chain;
use stratum_stack::{Era, StoredState};
use stratum_types::{LogId, NodeId, Position};

use super::recovery::{Findings, GAP, START_WAIT};
use super::{AdminError, unavailable};
use crate::Node;

impl Node {
    /// Those of the running replicas that can be used, with the furthest last.
    pub(super) async fn running_stores(
        &self,
        shard: LogId,
        patience: Duration,
    ) -> Result<Vec<(NodeId, StoredState)>, AdminError> {
        if !self.runs_stack(shard) {
            return Ok(Vec::new());
        }
        let describing = || async {
            let mut nodes = self.replicas_of(shard).await?;
            nodes.retain(|&node| !self.peers().health(node).is_down());
            let mut stores = Vec::new();
            for (&node, store) in nodes.iter().zip(self.describe_stores(shard, &nodes).await) {
                stores.extend(store?.map(|store| (node, store)));
            }
            stores.sort_by_key(|(_, store)| store.position);
            Ok(stores)
        };
        self.retry_for(patience, describing).await
    }

    /// The nodes whose stores are the furthest, but of a history that was given up. It fails if they may be.
    pub(super) async fn holders_of_given_up_stores(
        &self,
        shard: LogId,
        found: &mut Findings,
    ) -> Result<Vec<NodeId>, AdminError> {
        let (mut stores, mut holders) = (self.running_stores(shard, START_WAIT).await?, Vec::new());
        let trimmed = self.map().chains.get(&shard).map_or(Position::ZERO, Chain::trimmed);
        while let Some(era) = self.era_given_up(shard, &stores, trimmed).await? {
            for (node, store) in stores.extract_if(.., |(_, store)| store.era == era) {
                let caveat = format!(
                    "{shard} does not go on from the store of {node}, at {}. That is of an earlier \
                     recovery, which a later one knew nothing of. If its replica has stopped, move \
                     stores/{shard} away there",
                    store.position
                );
                // A repeat would not find it again.
                tracing::error!("{caveat}");
                found.caveats.push(caveat);
                holders.push(node);
            }
        }
        Ok(holders)
    }

    /// That of the furthest store, if both the chain and the time speak for a store of another era.
    async fn era_given_up(
        &self,
        shard: LogId,
        stores: &[(NodeId, StoredState)],
        trimmed: Position,
    ) -> Result<Option<Era>, AdminError> {
        let Some((holder, furthest)) = stores.last() else { return Ok(None) };
        // One that is a gap behind the trim point was given up, by a recovery that the chain knows. But
        // all are, if an attempt was cut short between its trim and the skip.
        let is_given_up =
            |it: &StoredState| it.position + GAP / 2 <= trimmed && trimmed <= furthest.position;
        let is_rival = |it: &StoredState| it.era != furthest.era && !is_given_up(it);
        let mut doubt = None;
        for (node, rival) in stores.iter().filter(|(_, it)| is_rival(it)) {
            let time_of = async |node| self.store_time(shard, node).await.map(|(_, time)| time);
            let times = futures::join!(time_of(*node), time_of(*holder));
            let is_later = matches!(times, (Some(rival), Some(furthest)) if rival > furthest);
            // A store that is a gap further may come from the rival's history, and the clocks be wrong.
            let is_sibling = furthest.position < rival.position + GAP / 2;
            if is_later && is_sibling && (trimmed..trimmed + GAP / 2).contains(&rival.position) {
                return Ok(Some(furthest.era));
            }
            // Every history comes from the first era.
            if is_later || rival.position >= trimmed && rival.era != Era::default() {
                doubt = Some((node, rival.position));
            }
        }
        let Some((node, position)) = doubt else { return Ok(None) };
        Err(unavailable(format!(
            "nothing shows which store is right: that of {holder} is at {}, and that of {node} at \
             {position}, but they are of different recoveries, and the further may be of the \
             earlier. Stop the nodes that missed the last recovery, move stores/{shard} away there, \
             and start them. Then give this command again",
            furthest.position
        )))
    }
}
