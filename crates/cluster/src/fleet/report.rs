//! What a node says of the shards that it has.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_layers::lease::Lease;
use stratum_net::{Handler, Message, Request};
use stratum_stack::Replica;
use stratum_types::{LogId, NodeId, Position};

use crate::Node;
use crate::shard::{Hosted, ShardLoad};

#[derive(Serialize, Deserialize)]
pub(super) struct AskReports;

impl Message for AskReports {
    const NAME: &'static str = "cluster.reports";
    const IS_ROUTINE: bool = true;
}

impl Request for AskReports {
    type Reply = Reports;
}

/// One node's.
pub(super) type Reports = BTreeMap<LogId, Report>;

/// One node's word on one shard. It is passed on only when it changes, so an idle shard's must not.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub committed: Position,
    pub problem: Option<String>,
    pub outage: Option<String>,
    pub playing: Option<Playing>,
    pub has_disk_failed: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Playing {
    pub applied: Position,
    pub load: ShardLoad,
    pub leaseholder: Option<NodeId>,
    pub layers_off: Vec<String>,
}

impl Node {
    pub(crate) fn serve_reports(&self) -> Handler {
        let (hosted, failure) = (self.hosted().subscribe(), self.storage().failure());
        self.peers().serve(move |_, AskReports, responder| {
            let (hosted, has_failed) = (hosted.borrow().clone(), failure.borrow().is_some());
            responder.reply(
                &hosted
                    .into_iter()
                    .map(|(shard, hosted)| (shard, report(hosted, has_failed)))
                    .collect(),
            );
        })
    }
}

fn report(Hosted { log, replica, load }: Hosted, has_disk_failed: bool) -> Report {
    let status = log.status();
    let playing =
        replica.and_then(|replica| replica.as_ref().map(|it| playing(it, load)).transpose());
    let problem = status.awaiting.or(playing.as_ref().err().cloned());
    let outage = log.outage().map(|why| why.0);
    Report {
        committed: status.committed,
        problem,
        outage,
        playing: playing.ok().flatten(),
        has_disk_failed,
    }
}

fn playing(replica: &Replica, load: ShardLoad) -> Result<Playing, String> {
    let applied = replica.condition().borrow().view().map_err(|why| why.message)?.position();
    let off = replica.switches().into_iter().filter(|(_, on)| !on);
    Ok(Playing {
        applied,
        load,
        leaseholder: replica.layer::<Lease>().and_then(|lease| lease.holder()),
        layers_off: off.map(|(name, _)| name.to_owned()).collect(),
    })
}
