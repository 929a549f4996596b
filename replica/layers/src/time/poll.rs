//! Reads the clocks of a shard's nodes, for a [vote](super::vote) on the time.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, WallTime};
use stratum_net::{Message, Peers, ReadNodeClock, Request};
use stratum_stack::Members;
use stratum_types::NodeId;

use super::vote::{self, Polled, VOTERS_MIN};

/// Writes wait for a majority's answers, so those have to be in time on a busy machine too.
const MAJORITY_WAIT: Duration = Duration::from_secs(1);
const OTHERS_WAIT: Duration = Duration::from_millis(200);
/// A majority that is this close, beyond its round trips, spares the wait for the others.
pub(super) const SPREAD_NEGLIGIBLE: Duration = Duration::from_millis(5);

/// A replica answers this itself, so a stack tells the time without a cluster around it.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadWallClock;

impl Message for ReadWallClock {
    const NAME: &'static str = "time.read_wall_clock";
}

impl Request for ReadWallClock {
    type Reply = WallTime;
}

/// What a node's clock said, and when that was heard. It has moved on by up to the round trip.
type Reading = (NodeId, WallTime, Instant);

/// It waits twice as long if the `last` one was slow or failed, since the servers may be far away.
pub(super) async fn poll(peers: &Peers, members: &Members, last: Duration) -> Polled {
    let patience = (last * 2).clamp(MAJORITY_WAIT, MAJORITY_WAIT * 2);
    // Most of the servers are up whenever the log works. That is not so of the replicas.
    let asks_servers = members.servers.len() >= VOTERS_MIN;
    let voters = if asks_servers { &members.servers } else { &members.replicas };
    let (host, majority) = (peers.host(), voters.len() / 2 + 1);
    let began = host.now();
    let readings = match asks_servers {
        true => read_wall_clocks(&peers.about_node(), voters, &ReadNodeClock, patience).await,
        false => read_wall_clocks(peers, voters, &ReadWallClock, patience).await,
    };
    if readings.len() < majority {
        return if members.servers.is_empty() { Polled::Unknown } else { Polled::CutOff };
    }
    let now = host.now();
    // Then this node was paused, or its steady clock has leapt.
    if now - began > patience + OTHERS_WAIT {
        return Polled::CutOff;
    }
    if !vote::count(readings.iter().map(|it| it.1), voters.len()).is_sure() {
        host.mark("time.clocks_disagree");
    }
    Polled::Known { walls: readings.iter().map(|it| (it.0, it.1)).collect(), voters: voters.len() }
}

async fn read_wall_clocks(
    peers: &Peers,
    voters: &[NodeId],
    request: &(impl Request<Reply = WallTime> + Sync),
    patience: Duration,
) -> Vec<Reading> {
    let (host, began) = (peers.host(), peers.host().now());
    let read = |&node| async move {
        let time = peers.call_within(node, request, patience).await;
        // An answer that lay unread while this node was paused says too little.
        Some((node, time.ok()?, host.now())).filter(|it| it.2 - began <= patience)
    };
    let mut answers = FuturesUnordered::from_iter(voters.iter().map(read));
    let mut readings = Vec::<Reading>::new();
    loop {
        let mut wait = patience;
        if readings.len() > voters.len() / 2 {
            let times = sorted(&readings, host.now());
            let spreads = times.windows(voters.len() / 2 + 1).map(|it| it[it.len() - 1] - it[0]);
            // No wait is longer than the error that it could take away.
            let spread = spreads.min().unwrap_or_default();
            wait = spread.saturating_sub(SPREAD_NEGLIGIBLE).min(OTHERS_WAIT);
            let is_awaited = |&node: &NodeId| {
                readings.iter().all(|it| it.0 != node) && !peers.health_if_watched(node).is_down()
            };
            if wait <= host.now() - began || !voters.iter().any(is_awaited) {
                return readings;
            }
        }
        match host.timeout_at(began + wait, answers.next()).await {
            Ok(Some(reading)) => readings.extend(reading),
            _ => return readings,
        }
    }
}

/// As if all were heard `now`. That rests on this node's clock, so it only says how long to wait.
fn sorted(readings: &[Reading], now: Instant) -> Vec<WallTime> {
    let mut times = Vec::from_iter(readings.iter().map(|&(_, time, heard)| time + (now - heard)));
    times.sort();
    times
}
