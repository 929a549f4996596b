//! The whole cluster at a glance. It answers quickly during faults too, with what it could learn.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_layers::lease::Lease;
use stratum_log::{Chain, SegmentNumber, Versioned};
use stratum_net::{Handler, Message, Request};
use stratum_stack::Replica;
use stratum_types::{LogId, NodeId, Position};

use super::recovery::GAP;
use super::{AdminError, unavailable};
use crate::map::{Map, ShardRecord};
use crate::shard::Hosted;
use crate::{Node, Purpose};

const REPORT_WAIT: Duration = Duration::from_millis(150);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub meta_store: stratum_meta::Status,
    /// Why the MetaStore is down for everyone, if it is.
    pub meta_store_down: Option<String>,
    pub shards: Vec<ShardStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: LogId,
    pub purpose: Purpose,
    /// The datasets with a range here, by database.
    pub datasets: BTreeMap<String, Vec<String>>,
    pub segment: SegmentNumber,
    pub loglet: String,
    pub sequencer: Option<NodeId>,
    pub log_servers: Vec<NodeId>,
    pub trimmed: Position,
    pub committed: Position,
    pub leaseholders: Vec<NodeId>,
    pub layers_off: Vec<String>,
    /// Those that answered and are playing.
    pub replicas: Vec<ReplicaStatus>,
    /// What is wrong or unfinished, in words, by the node that says so or does not answer.
    pub problems: BTreeMap<NodeId, String>,
    /// Why no node can serve it, if none can.
    pub down: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub node: NodeId,
    pub applied: Position,
}

#[derive(Serialize, Deserialize)]
struct AskReports;

impl Message for AskReports {
    const NAME: &'static str = "cluster.reports";
}

impl Request for AskReports {
    type Reply = BTreeMap<LogId, Report>;
}

/// One node's word on one shard.
#[derive(Serialize, Deserialize)]
struct Report {
    committed: Position,
    problem: Option<String>,
    outage: Option<String>,
    playing: Option<Playing>,
}

#[derive(Serialize, Deserialize)]
struct Playing {
    applied: Position,
    leaseholder: Option<NodeId>,
    layers_off: Vec<String>,
}

type Reports = BTreeMap<NodeId, BTreeMap<LogId, Report>>;

impl Node {
    pub async fn overview(&self) -> Overview {
        let mut meta_store = self.meta().status();
        let (mut meta_store_down, mut remains) = (None, None);
        if !meta_store.caught_up {
            // A node that has just started has no map, so it shows what the members' disks hold.
            let inquest = self.meta().inquest(&[], REPORT_WAIT).await;
            meta_store_down = inquest.outage();
            meta_store.members = inquest.members().collect();
            remains = Some(self.map_of(&inquest.registers()));
        }
        let nodes = Vec::from_iter(remains.as_ref().unwrap_or(&self.map()).nodes.keys().copied());
        let reports = self.gather_reports(nodes).await;
        let own = self.map();
        let map = remains.as_ref().unwrap_or(&own);
        let describe = |(&id, record)| {
            let status = describe(map, id, record, map.chains.get(&id)?, &reports);
            let down = why_down(&status, &reports, meta_store_down.as_deref());
            Some(ShardStatus { down, ..status })
        };
        let shards = map.shards.iter().filter_map(describe).collect();
        Overview { meta_store, meta_store_down, shards }
    }

    /// A map of registers that may never have been committed. Only its addresses are taken in.
    pub(super) fn map_of(&self, registers: &BTreeMap<String, Versioned>) -> Map {
        let mut map = Map::default();
        registers.iter().for_each(|(key, register)| map.absorb(key, register));
        for (&node, record) in &map.nodes {
            if self.peers().address(node).is_none() {
                self.peers().set_address(node, record.peer_address.clone());
            }
        }
        map
    }

    async fn gather_reports(&self, mut nodes: Vec<NodeId>) -> Reports {
        nodes.retain(|&node| !self.peers().health(node).is_down());
        let answers =
            join_all(nodes.iter().map(|&node| self.peers().call(node, &AskReports, REPORT_WAIT)));
        let answers = nodes.iter().copied().zip(answers.await);
        answers.filter_map(|(node, answer)| Some((node, answer.ok()?))).collect()
    }

    /// The newest chain of a shard's log that this node knows.
    pub async fn chain(&self, shard: LogId) -> Result<Chain, AdminError> {
        self.replicas_of(shard).await?;
        let chain = self.map().chains.get(&shard).cloned();
        chain.ok_or_else(|| unavailable(format!("{} has not yet heard of that chain", self.id())))
    }

    pub(super) fn serve_reports(&self) -> Handler {
        let hosted = self.hosted().subscribe();
        self.peers().serve(move |_, AskReports, responder| {
            let hosted = hosted.borrow().clone();
            responder.reply(
                &hosted.into_iter().map(|(shard, hosted)| (shard, report(hosted))).collect(),
            );
        })
    }
}

fn report(Hosted { log, replica }: Hosted) -> Report {
    let status = log.status();
    let playing = replica.and_then(|replica| replica.as_ref().map(playing).transpose());
    let problem = status.awaiting.or(playing.as_ref().err().cloned());
    let outage = log.outage().map(|why| why.0);
    Report { committed: status.committed, problem, outage, playing: playing.ok().flatten() }
}

fn playing(replica: &Replica) -> Result<Playing, String> {
    let applied = replica.condition().borrow().view().map_err(|why| why.message)?.position();
    let off = replica.switches().into_iter().filter(|(_, on)| !on);
    Ok(Playing {
        applied,
        leaseholder: replica.layer::<Lease>().and_then(|lease| lease.holder()),
        layers_off: off.map(|(name, _)| name.to_owned()).collect(),
    })
}

fn describe(
    map: &Map,
    id: LogId,
    record: &ShardRecord,
    chain: &Chain,
    reports: &Reports,
) -> ShardStatus {
    let live = &chain.live().config;
    let heard = || reports.iter().filter_map(|(&node, reports)| Some((node, reports.get(&id)?)));
    let playing = || heard().filter_map(|(node, report)| Some((node, report.playing.as_ref()?)));
    let foremost = playing().map(|(_, playing)| playing).max_by_key(|playing| playing.applied);
    let silent =
        record.replicas.iter().chain(&live.servers).filter(|node| !reports.contains_key(node));
    let complaints = heard().filter_map(|(node, report)| Some((node, report.problem.clone()?)));
    ShardStatus {
        id,
        purpose: record.purpose.clone(),
        datasets: datasets_on(map, id),
        segment: chain.live().number,
        loglet: live.kind.clone(),
        sequencer: live.sequencer,
        log_servers: live.servers.clone(),
        trimmed: chain.trimmed(),
        committed: heard().map(|(_, report)| report.committed).fold(chain.live().start, Ord::max),
        leaseholders: foremost.and_then(|playing| playing.leaseholder).into_iter().collect(),
        layers_off: foremost.map_or(Vec::new(), |playing| playing.layers_off.clone()),
        replicas: playing().map(|(node, it)| ReplicaStatus { node, applied: it.applied }).collect(),
        problems: silent
            .map(|&node| (node, "it does not answer".into()))
            .chain(complaints)
            .collect(),
        down: None,
    }
}

fn why_down(
    shard: &ShardStatus,
    reports: &Reports,
    meta_store_down: Option<&str>,
) -> Option<String> {
    let heard = || reports.values().filter_map(|reports| reports.get(&shard.id));
    if heard().all(|report| report.outage.is_some()) {
        let outage = heard().find_map(|report| report.outage.as_deref());
        let reasons = [outage.unwrap_or("no node has its log open")].into_iter();
        return Some(reasons.chain(meta_store_down).collect::<Vec<_>>().join("; "));
    }
    let is_playing = |replica: &ReplicaStatus| shard.committed < replica.applied + GAP / 2;
    (matches!(shard.purpose, Purpose::Databases(_)) && !shard.replicas.iter().any(is_playing))
        .then(|| "no replica has a store from which it can play the log".into())
}

fn datasets_on(map: &Map, shard: LogId) -> BTreeMap<String, Vec<String>> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for (database, datasets) in &map.datasets {
        for (name, dataset) in datasets {
            if dataset.ranges.iter().any(|range| range.shard == shard) {
                names.entry(database.clone()).or_default().push(name.clone());
            }
        }
    }
    names
}
