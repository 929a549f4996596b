//! Asks every running node what its disk has of the shards that are down, of their ancestors, and of
//! shards that the map has lost. A survey changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::SegmentNumber;
use stratum_loglets::Holding;
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::{Fault, StoredState};
use stratum_types::{LogId, NodeId, Position};

use super::{SERVE_WAIT, list_nodes};
use crate::admin::{AreYouThere, unavailable};
use crate::fleet::Census;
use crate::map::Map;
use crate::placement::union;
use crate::{AdminError, Node};

/// A node may have to open stores in order to answer.
const ANSWER_WAIT: Duration = Duration::from_secs(30);
/// For a request that needs no disk.
const CALL_WAIT: Duration = Duration::from_secs(5);
/// A reader may still hold the store of a shard that has just left.
const OPEN_WAIT: Duration = Duration::from_secs(3);

/// Of each node that runs.
pub(super) type Survey = BTreeMap<NodeId, Disk>;

/// What one node has. It leaves out the shards that it keeps in quarantine.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Disk {
    pub logs: BTreeMap<LogId, LogFiles>,
    /// `None` for a store that its replica cannot use just now.
    pub stores: BTreeMap<LogId, Option<StoredState>>,
}

/// What one node has of one log.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LogFiles {
    pub holdings: Vec<Holding>,
    /// It has been told that the segments before this one are trimmed away.
    pub first_kept: SegmentNumber,
    /// The last segment that has had a record here. Releases before format 3 stored no header for it.
    pub last_written: SegmentNumber,
}

/// Asks about the shards that are `down`, and about any that are not `mapped`.
#[derive(Default, Serialize, Deserialize)]
struct SurveyDisk {
    down: BTreeSet<LogId>,
    mapped: BTreeSet<LogId>,
}

impl Message for SurveyDisk {
    const NAME: &'static str = "cluster.survey_disk";
}

impl Request for SurveyDisk {
    type Reply = Result<Disk, String>;
}

#[derive(Serialize, Deserialize)]
struct ListAddresses;

impl Message for ListAddresses {
    const NAME: &'static str = "cluster.addresses";
}

impl Request for ListAddresses {
    type Reply = Vec<(NodeId, String)>;
}

/// The nodes that gave no answer, and may have a part of a shard that is `down`. If its record may be
/// stale, it may have moved to any.
pub(super) fn absent_holders(map: &Map, survey: &Survey, down: &BTreeSet<LogId>) -> Vec<NodeId> {
    let records = down.iter().filter_map(|shard| map.shards.get(shard));
    let holders = records.flat_map(|record| match record.may_be_stale {
        true => Vec::from_iter(map.nodes.keys().copied()),
        false => record.nodes(),
    });
    holders.filter(|node| !survey.contains_key(node)).collect()
}

impl Node {
    pub(crate) fn serve_address_lists(&self) -> Handler {
        let peers = self.peers().clone();
        self.peers().serve(move |_, ListAddresses, responder| responder.reply(&peers.addresses()))
    }

    /// Every node that may hold something. The map may lack those that joined last, but they keep
    /// calling on the MetaStore's members.
    async fn all_nodes(&self) -> Vec<NodeId> {
        let (peers, members) = (self.peers(), self.meta().status().members);
        let asked = union(&members, &Vec::from_iter(self.first_seeds()));
        let ask = |&node| peers.call(node, &ListAddresses, CALL_WAIT);
        for (node, address) in join_all(asked.iter().map(ask)).await.into_iter().flatten().flatten()
        {
            if peers.address(node).is_none() {
                peers.set_address(node, address);
            }
        }
        let known = peers.addresses().into_iter().map(|(node, _)| node);
        BTreeSet::from_iter(known.chain([self.id()])).into_iter().collect()
    }

    pub(crate) fn serve_disk_surveys(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, request: SurveyDisk, responder| {
            let reader = node.clone();
            let reading = async move { responder.reply(&reader.read_own_disk(request).await) };
            node.host().spawn(reading).detach();
        })
    }

    async fn read_own_disk(&self, SurveyDisk { down, mapped }: SurveyDisk) -> Result<Disk, String> {
        let mut disk = Disk::default();
        if down.is_empty() {
            return Ok(disk);
        }
        let is_wanted = |shard: &LogId| {
            (down.contains(shard) || !mapped.contains(shard)) && !self.is_quarantined(*shard)
        };
        let stores = self.list_stores().await.map_err(|why| why.to_string())?;
        for shard in stores.into_iter().filter(is_wanted) {
            let state = self.retry_for(OPEN_WAIT, || self.read_own_store(shard)).await;
            disk.stores.insert(
                shard,
                state.map_err(|why| format!("it cannot open stores/{shard}: {why}"))?,
            );
        }
        // A replica that has played its log from the start may have no files yet.
        for &shard in down.iter().filter(|it| is_wanted(it)) {
            if !disk.stores.contains_key(&shard)
                && let Some(replica) = self.replica(shard)
                && let Ok(state) = replica.stored_state().await
                && state.position > Position::ZERO
            {
                disk.stores.insert(shard, Some(state));
            }
        }
        let mut holdings = self.loglets().holdings();
        down.iter().for_each(|&log| _ = holdings.entry(log).or_default());
        for (log, holdings) in holdings.into_iter().filter(|(log, _)| is_wanted(log)) {
            let written = self.loglets().summaries(log, SegmentNumber::ZERO);
            let last_written = written.last().map(|&(number, _)| number).unwrap_or_default();
            let first_kept = self.loglets().first_kept(log);
            disk.logs.insert(log, LogFiles { holdings, first_kept, last_written });
        }
        Ok(disk)
    }

    pub(crate) async fn read_own_store(&self, shard: LogId) -> Result<Option<StoredState>, Fault> {
        if let Some(replica) = self.replica(shard) {
            return Ok(replica.stored_state().await.ok());
        }
        let node = self.clone();
        self.host().unblock(move || StoredState::of(&*node.open_own_store(shard)?).map(Some)).await
    }

    /// Fails if a running node cannot tell what it has, since that would be passed over for good.
    pub(super) async fn survey_disks_for(
        &self,
        down: &BTreeSet<LogId>,
    ) -> Result<Survey, AdminError> {
        let mapped = self.map().shards.keys().copied().collect();
        let mut asked = down.clone();
        down.iter().for_each(|&shard| asked.extend(self.map().ancestors(shard)));
        let request = SurveyDisk { down: asked, mapped };
        let ask = async |&node| {
            (node, self.retry_for(SERVE_WAIT, || self.survey_disk(node, &request)).await)
        };
        let (mut survey, mut unheard) = (Survey::new(), BTreeMap::<_, Vec<_>>::new());
        for (node, answer) in join_all(self.all_nodes().await.iter().map(ask)).await {
            match answer {
                Ok(disk) => survey.extend(disk.map(|disk| (node, disk))),
                Err(why) => unheard.entry(why).or_default().push(node),
            }
        }
        let Some((why, nodes)) = unheard.pop_first() else { return Ok(survey) };
        Err(unavailable(format!(
            "{} did not list their segments and stores, and may have the newest of a shard that is \
             down ({why}). Mend them, or stop them to go on without, and give this command again",
            list_nodes(&nodes)
        )))
    }

    /// `None` if `node` has no store of `shard` that it can use, or does not say.
    pub(crate) async fn stored_state_on(&self, node: NodeId, shard: LogId) -> Option<StoredState> {
        let mapped = self.map().shards.keys().copied().collect();
        let request = SurveyDisk { down: [shard].into(), mapped };
        self.peers().call(node, &request, CALL_WAIT).await.ok()?.ok()?.stores.remove(&shard)?
    }

    /// `None` if the node does not run.
    async fn survey_disk(
        &self,
        node: NodeId,
        request: &SurveyDisk,
    ) -> Result<Option<Disk>, String> {
        if self.peers().health(node).is_down() {
            return Ok(None);
        }
        let mut has_started = false;
        loop {
            match self.peers().call(node, request, ANSWER_WAIT).await {
                Ok(disk) => return disk.map(Some),
                // Neither a blank node nor one that is still starting serves the request. Only a
                // blank one gives its reports, and after that still does not serve it.
                Err(CallError::Unhandled(_)) if has_started => {
                    return match self.is_in_cluster(node).await {
                        true => Err("the request is not served".into()),
                        false => Ok(Some(Disk::default())),
                    };
                }
                Err(CallError::Unhandled(_)) => {
                    let census = Census::take_directly(self.peers(), &[node], CALL_WAIT).await;
                    has_started = census.has_answered(node);
                    if !has_started {
                        return Err("still starting".into());
                    }
                }
                Err(CallError::Unreachable(_)) => return Ok(None),
                Err(_) if self.peers().health(node).is_down() => return Ok(None),
                Err(why) => return Err(why.to_string()),
            }
        }
    }

    /// False for a blank node, which serves few requests until it has joined.
    async fn is_in_cluster(&self, node: NodeId) -> bool {
        self.peers().call(node, &AreYouThere, CALL_WAIT).await.is_ok()
    }
}
