//! What a node says of itself, and of the shards that it has.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_layers::checksum::Checksum;
use stratum_layers::lease::Lease;
use stratum_layers::transactions::Transactions;
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::Backup;
use stratum_stack::{Feature, Headroom, Priority, Replica, ReplicaState, Status, StuckEntry, View};
use stratum_types::{LogId, NodeId, Position};

use crate::Node;
use crate::shard::{Hosted, ShardLoad};

#[derive(Serialize, Deserialize)]
pub(super) struct AskReports;

impl Message for AskReports {
    const NAME: &'static str = "cluster.reports";
    const IS_ROUTINE: bool = true;
    const REACHES_BLANK_NODES: bool = true;
}

impl Request for AskReports {
    type Reply = Reports;
}

/// One node's.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reports {
    pub disk: DiskHealth,
    pub shards: BTreeMap<LogId, Report>,
    pub frontends: FrontendHealth,
}

/// What the program around a node says of its ports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontendHealth {
    /// Why it cannot use its certificates or revocation lists as they are now.
    pub tls_failure: Option<String>,
    pub zookeeper_connections: u64,
    /// How many it has room for, even if all are one client's.
    pub zookeeper_connections_max: u64,
    /// Why it cannot listen for some named instance.
    pub port_failure: Option<String>,
    /// The instances that its replicas keep closed for an import.
    #[serde(default)]
    pub importing: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    /// Of the file system that the data folder is on.
    pub used_percent: Option<u8>,
    /// Rounded, so that it seldom changes.
    pub headroom: Option<Headroom>,
    /// Why the node can no longer write its log, if it cannot.
    pub failure: Option<String>,
    /// The committed entries that it holds and their logs have lost.
    #[serde(default)]
    pub lost_entries: Vec<String>,
}

/// One node's word on one shard. It is passed on only when it changes, so an idle shard's must not.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub committed: Position,
    pub problem: Option<String>,
    /// Why this node cannot do its part in serving the shard, if it cannot.
    pub outage: Option<String>,
    pub playing: Option<Playing>,
    pub stuck: Option<StuckEntry>,
    /// It cannot write its logs, or cannot open its store of this shard, or has no room for one.
    pub has_disk_failed: bool,
    /// The highest priority that the shard has no disk space for.
    pub refused: Option<Priority>,
    /// Of its replica. There is none while any node has a format before the third.
    pub state: Option<ReplicaState>,
    /// What it holds of a bare log. It is zero until format 9, as an earlier build needs.
    pub bare_log_bytes: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Playing {
    pub applied: Position,
    pub load: ShardLoad,
    pub leaseholder: Option<NodeId>,
    pub layers_off: Vec<String>,
    pub databases: Vec<String>,
    pub lag_seconds: u64,
    pub backup_delay_seconds: u64,
    /// It is zero until format 8, as an earlier build needs.
    pub held_seconds: u64,
    /// It differs from another replica, with no majority. It is false until format 9.
    pub is_disputed: bool,
    /// Those that this replica has proposed. It is `None` until format 9, as an earlier build needs.
    pub own_writes_per_second: Option<u64>,
}

impl Node {
    pub(crate) fn serve_reports(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, AskReports, responder| responder.reply(&node.reports()))
    }

    pub(crate) fn reports(&self) -> Reports {
        let hosted = self.hosted().borrow().clone();
        let failure = self.disk_failure();
        let has_failed = failure.is_some();
        let lost_entries =
            self.loglets().losses().borrow().values().map(ToString::to_string).collect();
        let (space, headroom) = (self.disk_budget().space(), self.disk_budget().last_headroom());
        let used_percent =
            space.map(|it| (100.0 - 100.0 * it.free_bytes as f64 / it.size_bytes as f64) as u8);
        let port_failure = self.ports().failure();
        Reports {
            frontends: FrontendHealth { port_failure, ..self.frontend_health().clone() },
            disk: DiskHealth {
                used_percent,
                headroom: space.map(|_| headroom.rounded()),
                failure,
                lost_entries,
            },
            shards: hosted
                .into_iter()
                .map(|(shard, hosted)| {
                    (shard, report(hosted, has_failed, self.bare_log_bytes(shard)))
                })
                .collect(),
        }
    }

    fn bare_log_bytes(&self, shard: LogId) -> u64 {
        let is_told = !self.runs_stack(shard) && self.format().has(Feature::NodesGuardTheirDisks);
        if is_told { self.storage().bytes_of(shard) } else { 0 }
    }
}

impl Report {
    /// Why its replica has halted, if it has.
    pub fn halt(&self) -> Option<&str> {
        self.outage.as_deref().filter(|_| self.state == Some(ReplicaState::Halted))
    }

    /// A mere log server can vouch only for a bare log.
    pub fn is_serving(&self, runs_stack: bool) -> bool {
        self.outage.is_none() && (self.playing.is_some() || !runs_stack)
    }
}

fn report(hosted: Hosted, has_disk_failed: bool, bare_log_bytes: u64) -> Report {
    let outage = hosted.readiness().outage();
    let Hosted { log, quota, replica, load, own_writes_per_second, stall } = hosted;
    let state = replica.iter().flatten().next().map(|it| it.status().borrow().state());
    let has_no_store = replica.is_err() || state == Some(ReplicaState::NeedsRoom);
    let (status, has_disk_failed) = (log.status(), has_disk_failed || has_no_store);
    let stuck = replica.as_ref().ok().and_then(|replica| replica.as_ref()?.stuck_entry());
    let awaits_audit = replica.iter().flatten().any(Replica::awaits_audit);
    let playing = replica.and_then(|replica| {
        replica.as_ref().map(|it| playing(it, load, own_writes_per_second)).transpose()
    });
    let problem = match status.awaiting.or(playing.as_ref().err().cloned()).or(stall) {
        // The operator must hear of it, whatever else is awaited.
        Some(other) if awaits_audit && other != Status::AWAITS_AUDIT => {
            Some(format!("{other}; {}", Status::AWAITS_AUDIT))
        }
        problem => problem,
    };
    Report {
        committed: status.committed,
        problem,
        outage,
        playing: playing.ok().flatten(),
        stuck,
        has_disk_failed,
        refused: quota.refused(),
        state,
        bare_log_bytes,
    }
}

fn playing(
    replica: &Replica,
    load: ShardLoad,
    own_writes_per_second: Option<u64>,
) -> Result<Playing, String> {
    let seen = |view: &View| (view.position(), view.has(Feature::ReportsWarnOfLoss));
    let (applied, may_warn) =
        replica.status().borrow().served_view().map(seen).map_err(|why| why.message)?;
    let off = replica.switches().into_iter().filter(|(_, on)| !on);
    Ok(Playing {
        applied,
        load,
        leaseholder: replica.layer::<Lease>().and_then(|lease| lease.holder()),
        layers_off: off.map(|(name, _)| name.to_owned()).collect(),
        databases: replica.database_names().map(String::from).collect(),
        lag_seconds: replica.lag().as_secs(),
        backup_delay_seconds: replica.service::<Backup>().map_or(0, |it| it.delay().as_secs()),
        held_seconds: replica.layer::<Transactions>().map_or(0, |it| it.longest_hold().as_secs()),
        is_disputed: may_warn && replica.layer::<Checksum>().is_some_and(|it| it.is_disputed()),
        own_writes_per_second,
    })
}
