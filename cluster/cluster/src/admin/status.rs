//! The whole cluster at a glance. It answers quickly during faults too, with what it could learn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;
use stratum_log::{Awaited, Chain, LogletConfig, SegmentNumber, Versioned};
use stratum_loglets::native;
use stratum_stack::{Format, Priority, StuckEntry};
use stratum_types::{LogId, NodeId, Position};

use super::membership::members_of;
use super::{AdminError, unavailable};
use crate::controller::repair_delay;
use crate::fleet::{Census, Playing, Report};
use crate::map::{Map, ShardRecord};
use crate::recovery::GAP;
use crate::{
    ControllerSettings, DiskHealth, FrontendHealth, Member, MemberState, Move, Node, Purpose,
    ShardLoad,
};

/// Enough for a node in another region. Status may wait twice for it, and must answer within a second.
const CENSUS_WAIT: Duration = Duration::from_millis(350);
const REPORT_WAIT: Duration = Duration::from_millis(150);
/// For a shard that is down. What each of its nodes says is among its problems.
const REASONS_MAX: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub meta_store: stratum_meta::Status,
    /// Why the MetaStore is down for everyone, if it is.
    pub meta_store_down: Option<String>,
    /// What its members have long been waiting for.
    #[serde(default)]
    pub meta_store_stalls: BTreeMap<NodeId, String>,
    /// Why the node that was asked could not tell a wrong data folder from its own.
    pub unprotected: Option<String>,
    /// The moment of a restore that has not ended.
    pub restoring_to: Option<WallTime>,
    /// The datasets that an operation is still filling, in words.
    #[serde(default)]
    pub unfinished: Vec<String>,
    /// The number of the cluster's format.
    #[serde(default)]
    pub format: u32,
    /// The MetaStore has said, just now, that the upgrade is held open.
    #[serde(skip)]
    pub is_upgrade_held: bool,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    /// These two are as the node that was asked has them.
    #[serde(skip)]
    pub controller: ControllerSettings,
    #[serde(skip)]
    pub leader_zone: Option<String>,
}

impl Overview {
    /// How long a node must have been down before it is replaced, given how many are down now.
    pub fn repair_delay(&self) -> Duration {
        let staying = self.nodes.iter().filter(|it| it.member.state == MemberState::Active);
        let missed = staying.clone().filter(|it| !it.answers || it.disk.failure.is_some());
        repair_delay(missed.count(), staying.count(), self.controller.replace_after)
    }

    /// Whom to [resume](Node::resume) without, in order to end every wait that can be ended so.
    pub fn resumable_without(&self) -> Option<BTreeSet<NodeId>> {
        let waits =
            self.shards.iter().map(|shard| &shard.awaited).chain([&self.meta_store.awaited]);
        waits
            .filter(|it| it.can_resume)
            .map(|it| it.silent.clone())
            .reduce(|all, more| &all | &more)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: Member,
    pub answers: bool,
    /// Why it will not talk to the node that was asked, if it has another secret or cluster.
    pub refusal: Option<String>,
    pub disk: DiskHealth,
    #[serde(default)]
    pub frontends: FrontendHealth,
    /// The number of the newest format that its build has.
    #[serde(default)]
    pub format: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: LogId,
    pub purpose: Purpose,
    /// The datasets with a range here, by database.
    pub datasets: BTreeMap<String, Vec<String>>,
    /// The databases that its replicas could serve, whether or not they keep anything here.
    #[serde(skip)]
    pub stack_top: Vec<String>,
    pub segment: SegmentNumber,
    pub loglet: String,
    pub sequencer: Option<NodeId>,
    pub log_servers: Vec<NodeId>,
    pub trimmed: Position,
    pub committed: Position,
    pub leaseholders: Vec<NodeId>,
    pub layers_off: Vec<String>,
    pub load: ShardLoad,
    /// How far its backup is behind its schedule.
    pub backup_delay_seconds: u64,
    /// For how long a transaction has held one of its partitions.
    #[serde(default)]
    pub held_seconds: u64,
    /// The shard that it was split from.
    pub parent: Option<LogId>,
    /// The new shard of an unfinished split that it has a part in.
    pub splitting: Option<LogId>,
    /// Those that answered and are playing.
    pub replicas: Vec<ReplicaStatus>,
    /// The replicas that an entry has halted.
    #[serde(default)]
    pub stuck: BTreeMap<NodeId, StuckEntry>,
    /// The replicas that differ from another, with no majority to say which is right.
    #[serde(default)]
    pub disputed: Vec<NodeId>,
    pub moving: Option<Move>,
    /// What is wrong or unfinished, in words, by the node that says so or does not answer.
    pub problems: BTreeMap<NodeId, String>,
    /// The highest priority of command that its disks have no room for.
    pub refused: Option<Priority>,
    /// Why no node can serve it, if none can.
    pub down: Option<String>,
    /// Whether a `stratum recover` has begun on it, and has not finished. It then counts as down.
    #[serde(default)]
    pub is_recovering: bool,
    /// The log servers that it is down for want of.
    #[serde(default)]
    pub awaited: Awaited,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub node: NodeId,
    pub applied: Position,
    /// How long committed entries wait for it.
    pub lag_seconds: u64,
}

/// What each node that has one shard says of it.
type Reports<'a> = BTreeMap<NodeId, &'a Report>;

impl Node {
    pub async fn overview(&self) -> Overview {
        self.overview_within(REPORT_WAIT).await
    }

    /// If the MetaStore is down, each node has `survey_wait` to say what it holds of it.
    pub(crate) async fn overview_within(&self, survey_wait: Duration) -> Overview {
        let mut meta_store = self.meta().status();
        let (mut meta_store_down, mut surviving_map) = (None, None);
        if !meta_store.caught_up {
            // A node that has just started has no map, so it shows what the members' disks hold.
            let recovery_survey = self.recovery_survey(&[], survey_wait).await;
            meta_store_down = recovery_survey.outage();
            if meta_store.awaited.is_empty() {
                meta_store.awaited = recovery_survey.awaited();
            }
            meta_store.members = recovery_survey.members().collect();
            surviving_map = Some(self.map_of(&recovery_survey.registers()));
        }
        let nodes =
            Vec::from_iter(surviving_map.as_ref().unwrap_or(&self.map()).nodes.keys().copied());
        let mut census = Census::default();
        let counting = async {
            if surviving_map.is_some() {
                census = Census::take_directly(self.peers(), &nodes, CENSUS_WAIT).await;
            } else {
                census.take(self.peers(), &nodes, CENSUS_WAIT).await;
            }
        };
        let format =
            surviving_map.as_ref().map_or(self.format(), |it| it.format.max(self.format()));
        let reading_hold = async {
            meta_store.caught_up
                && format < Format::NEWEST
                && matches!(
                    self.host().timeout(CENSUS_WAIT, self.held_format()).await,
                    Ok(Ok(Some(_)))
                )
        };
        let stalls = self.meta().stalls(&meta_store.members, CENSUS_WAIT);
        let ((), meta_store_stalls, is_upgrade_held) =
            futures::join!(counting, stalls, reading_hold);
        let unprotected = self.unprotected();
        let (nodes, mut shards, down) = self.describe_all(
            surviving_map,
            &meta_store.members,
            meta_store_down.as_deref(),
            &census,
        );
        let answers = |node| census.has_answered(node);
        let mut waits = native::waits(self.peers(), down, answers, REPORT_WAIT).await;
        shards.iter_mut().for_each(|it| it.awaited = waits.remove(&it.id).unwrap_or_default());
        let (controller, leader_zone) =
            (self.settings().controller, self.settings().leader_zone.clone());
        let restoring_to = self.map().restoring_to();
        let unfinished = self.map().unfinished_datasets();
        Overview {
            restoring_to,
            unfinished,
            format: format.number(),
            is_upgrade_held,
            nodes,
            meta_store,
            meta_store_down,
            meta_store_stalls,
            unprotected,
            shards,
            controller,
            leader_zone,
        }
    }

    /// Also returns the live loglet of each shard that is down, unless only a recovery can end that.
    fn describe_all(
        &self,
        surviving_map: Option<Map>,
        meta_members: &[NodeId],
        meta_store_down: Option<&str>,
        census: &Census,
    ) -> (Vec<NodeStatus>, Vec<ShardStatus>, Vec<(LogId, LogletConfig)>) {
        let (own, empty) = (self.map(), Map::default());
        let map = surviving_map.as_ref().unwrap_or(&own);
        let map = if self.check_seeds(map).is_ok() { map } else { &empty };
        let (mut reports, mut datasets) = (census.reports(), datasets_by_shard(map));
        let describe = |(&id, record)| {
            let reports = reports.remove(&id).unwrap_or_default();
            let status = describe(id, record, map.chains.get(&id)?, &reports, census);
            let datasets = datasets.remove(&id).unwrap_or_default();
            let down = why_down(&status, &reports, meta_store_down);
            Some(ShardStatus { datasets, down, ..status })
        };
        let open = map.shards.iter().filter(|(_, record)| record.stage.is_open());
        let shards = Vec::from_iter(open.filter_map(describe));
        let down = shards.iter().filter(|shard| shard.down.is_some() && !shard.is_recovering);
        let down = down.map(|it| (it.id, map.chains[&it.id].live().config.clone())).collect();
        let nodes = members_of(map, meta_members).into_iter().map(|member| {
            let disk = census.disk_of(member.id).cloned();
            let refusal = self.peers().refusal_by(member.id);
            let frontends = census.frontends_of(member.id).cloned().unwrap_or_default();
            NodeStatus {
                format: map.nodes[&member.id].format().number(),
                member,
                frontends,
                answers: disk.is_some(),
                refusal,
                disk: disk.unwrap_or_default(),
            }
        });
        (nodes.collect(), shards, down)
    }

    /// A map of registers that may never have been committed. Only its addresses are taken in.
    pub(crate) fn map_of(&self, registers: &BTreeMap<String, Versioned>) -> Map {
        let mut map = Map::default();
        registers.iter().for_each(|(key, register)| map.absorb(key, register));
        for (&node, record) in &map.nodes {
            self.peers().suggest_address(node, &record.peer_address);
        }
        map
    }

    /// The newest chain of a shard's log that this node knows.
    pub async fn chain(&self, shard: LogId) -> Result<Chain, AdminError> {
        self.replicas_of(shard).await?;
        let chain = self.map().chains.get(&shard).cloned();
        chain.ok_or_else(|| unavailable(format!("{} has not yet heard of that chain", self.id())))
    }
}

fn describe(
    id: LogId,
    record: &ShardRecord,
    chain: &Chain,
    reports: &Reports,
    census: &Census,
) -> ShardStatus {
    let live = &chain.live().config;
    let heard = || reports.iter().map(|(&node, &report)| (node, report));
    let playing = || heard().filter_map(|(node, report)| Some((node, report.playing.as_ref()?)));
    let foremost = playing().map(|(_, playing)| playing).max_by_key(|playing| playing.applied);
    let silent =
        record.replicas.iter().chain(&live.servers).filter(|&&node| !census.has_answered(node));
    let runs_stack = record.purpose.runs_stack();
    // A bare log's former servers do not answer for it.
    let complaints = heard()
        .filter(|(node, _)| runs_stack || chain.home().config.servers.contains(node))
        .filter_map(|(node, report)| Some((node, report.problem.clone()?)));
    let idle = record.replicas.iter().chain(&live.servers).filter_map(|&node| {
        let is_replica = runs_stack && record.replicas.contains(&node);
        let problem = match reports.get(&node) {
            None => "it has not opened this shard; its /healthz says why",
            Some(report) if is_replica && report.playing.is_none() => "its store is not open",
            Some(_) => return None,
        };
        Some((node, problem.into()))
    });
    ShardStatus {
        id,
        purpose: record.purpose.clone(),
        datasets: BTreeMap::new(),
        stack_top: foremost.map_or(Vec::new(), |playing| playing.databases.clone()),
        segment: chain.live().number,
        loglet: live.kind.clone(),
        sequencer: live.sequencer,
        log_servers: live.servers.clone(),
        trimmed: chain.trimmed(),
        committed: heard().map(|(_, report)| report.committed).fold(chain.live().start, Ord::max),
        leaseholders: foremost.and_then(|playing| playing.leaseholder).into_iter().collect(),
        layers_off: foremost.map_or(Vec::new(), |playing| playing.layers_off.clone()),
        load: ShardLoad::of_all(heard().map(|(_, report)| report)),
        backup_delay_seconds: playing().map(|(_, it)| it.backup_delay_seconds).fold(0, Ord::max),
        held_seconds: foremost.map_or(0, |playing| playing.held_seconds),
        parent: record.lineage.parent,
        splitting: record.lineage.split.as_ref().map(|plan| plan.fork.child),
        replicas: playing()
            .map(|(node, it)| ReplicaStatus {
                node,
                applied: it.applied,
                lag_seconds: it.lag_seconds,
            })
            .collect(),
        // Of one node's problems, the last is kept.
        problems: idle
            .chain(silent.map(|&node| (node, "it does not answer".into())))
            .chain(complaints)
            .collect(),
        stuck: heard().filter_map(|(node, report)| Some((node, report.stuck.clone()?))).collect(),
        disputed: playing().filter(|(_, it)| it.is_disputed).map(|(node, _)| node).collect(),
        moving: record.moving.clone(),
        refused: heard().filter_map(|(_, report)| report.refused).max(),
        down: None,
        is_recovering: record.is_recovering,
        awaited: Awaited::default(),
    }
}

fn why_down(
    shard: &ShardStatus,
    reports: &Reports,
    meta_store_down: Option<&str>,
) -> Option<String> {
    if shard.is_recovering {
        let reasons = ["its recovery is unfinished"].into_iter().chain(meta_store_down);
        return Some(Vec::from_iter(reasons).join("; "));
    }
    let runs_stack = shard.purpose.runs_stack();
    // A recovery that was cut short leaves a gap, which only some nodes may have heard of.
    let is_before_gap = |it: &Playing| it.applied + GAP / 2 <= shard.committed;
    let serves =
        |it: &&Report| it.is_serving(runs_stack) && !it.playing.as_ref().is_some_and(is_before_gap);
    if reports.values().any(serves) {
        return None;
    }
    let mut reasons = Vec::new();
    for outage in reports.values().filter_map(|report| report.outage.as_deref()) {
        if reasons.len() < REASONS_MAX && !reasons.contains(&outage) {
            reasons.push(outage);
        }
    }
    if reasons.is_empty() {
        reasons.push(match reports.is_empty() {
            true => "no node that answers has its log open",
            false => "no replica that answers has a store from which it can play the log",
        });
    }
    reasons.extend(meta_store_down);
    Some(reasons.join("; "))
}

fn datasets_by_shard(map: &Map) -> BTreeMap<LogId, BTreeMap<String, Vec<String>>> {
    let mut names = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (database, datasets) in &map.datasets {
        for (name, dataset) in datasets {
            for shard in BTreeSet::from_iter(dataset.ranges.iter().map(|range| range.shard)) {
                let here = names.entry(shard).or_default();
                here.entry(database.clone()).or_default().push(name.clone());
            }
        }
    }
    names
}
