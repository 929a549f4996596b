//! Ends the waits of the MetaStore and of the logs, by counting absent nodes' disks as lost.
//!
//! Each group checks for itself that its lost disks are a minority. So, unlike a recovery, this
//! loses nothing, unless more disks are older copies and nothing shows that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::{Awaited, Change};
use stratum_loglets::native;
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::Node;
use crate::map::CHAINS;

const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// For nodes to open their logs once there is a MetaStore again.
const OPENING_WAIT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Resumed {
    /// Whether the MetaStore had been down.
    pub meta_store: bool,
    pub shards: BTreeSet<LogId>,
    /// The shards that wait for nodes that were not named, or have lost too many disks.
    pub waiting: BTreeMap<LogId, Awaited>,
}

impl Node {
    /// Has every group that waits go on, if the silent nodes that it awaits are all in `without`.
    pub async fn resume(&self, without: &BTreeSet<NodeId>) -> Result<Resumed, AdminError> {
        let overview = self.overview().await;
        let nodes = Vec::from_iter(overview.nodes.iter().map(|node| node.member.id));
        let is_known = |node| nodes.contains(node) || overview.meta_store.members.contains(node);
        if let Some(node) = without.iter().find(|&node| !nodes.is_empty() && !is_known(node)) {
            return Err(AdminError::Invalid(format!(
                "there is no node {node}; see `stratum status`"
            )));
        }
        self.check_no_earlier_build().map_err(unavailable)?;
        self.meta().resume(without).await.map_err(unavailable)?;
        let meta_store = overview.meta_store_down.is_some();
        let mut resumed = Resumed { meta_store, ..Resumed::default() };
        let deadline = self.host().now() + OPENING_WAIT;
        loop {
            match self.resume_logs(without, &mut resumed).await {
                Err(_) if self.host().now() < deadline => self.host().sleep(RETRY_PAUSE).await,
                outcome => break outcome?,
            }
        }
        let map = self.map();
        let recovering = map.shards.keys().filter(|&&shard| map.is_recovering(shard));
        match Vec::from_iter(recovering.map(LogId::to_string)).join(", ").as_str() {
            "" => Ok(resumed),
            shards => Err(unavailable(format!(
                "the recovery of {shards} is unfinished; repeat `stratum recover --accept-loss`"
            ))),
        }
    }

    async fn resume_logs(
        &self,
        without: &BTreeSet<NodeId>,
        resumed: &mut Resumed,
    ) -> Result<(), AdminError> {
        self.meta().catch_up(CHAINS).await.map_err(unavailable)?;
        self.refresh_own_map().await?;
        let loglets = {
            let map = self.map();
            let live = |id: &LogId| Some((*id, map.chains.get(id)?.live().config.clone()));
            map.shards.keys().filter(|&&id| !map.is_recovering(id)).filter_map(live).collect()
        };
        let may_answer = |node| !self.peers().health_if_watched(node).is_down();
        let waits = native::waits(self.peers(), loglets, may_answer, ANSWER_WAIT).await;
        let due: BTreeMap<_, _>;
        (due, resumed.waiting) =
            waits.into_iter().partition(|(_, it)| it.can_resume && it.silent.is_subset(without));
        // An instance that is not open has nothing to keep, and nobody waits for it.
        for (shard, ..) in self.map().instances().filter(|(.., stage)| !stage.is_open()) {
            resumed.waiting.remove(&shard);
        }
        let seals = due.into_keys().map(async |shard| {
            let change = Change::resuming(without.clone(), "an operator resumed it");
            let sealed = self.reconfigure(shard, change).await;
            sealed
                .map(|()| shard)
                .map_err(|why| unavailable(format!("{shard} has not resumed: {why}")))
        });
        let outcomes = join_all(Vec::from_iter(seals)).await;
        resumed.shards.extend(outcomes.iter().flatten());
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }
}
