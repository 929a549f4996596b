//! Asks a shard's nodes for the time. No minority of their wall clocks can push the answer ahead.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, WallTime};
use stratum_net::{Message, Peers, ReadNodeClock, Request};
use stratum_stack::Members;
use stratum_types::NodeId;

/// Writes wait for a majority's answers, so those have to be in time on a busy machine too.
const MAJORITY_WAIT: Duration = Duration::from_secs(1);
const OTHERS_WAIT: Duration = Duration::from_millis(200);
/// Enough to outvote one wrong wall clock.
const VOTERS_MIN: usize = 3;
/// A majority that is this close, beyond its round trips, spares the wait for the others.
const SPREAD_NEGLIGIBLE: Duration = Duration::from_millis(5);
/// Of two clocks that are further apart, one is wrong.
const DISAGREEMENT_MAX: Duration = Duration::from_secs(1);

/// Nodes of format 3 ask each replica this.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadWallClock;

impl Message for ReadWallClock {
    const NAME: &'static str = "time.read_wall_clock";
}

impl Request for ReadWallClock {
    type Reply = WallTime;
}

/// Asks for the last time that a replica was sure of, counted on by its steady clock.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadRunningClock;

impl Message for ReadRunningClock {
    const NAME: &'static str = "time.read_running_clock";
}

impl Request for ReadRunningClock {
    type Reply = Option<WallTime>;
}

#[derive(Clone, Copy)]
pub(super) enum Polled {
    Sure(WallTime),
    /// Some are silent, and the others disagree.
    AtLeast(WallTime),
    /// The log may work, and nothing tells the time.
    Unknown,
    /// Most of the log's servers are silent, so a stamp could grow old before it is committed.
    CutOff,
}

/// What a node's clock said, and when that was heard. It has moved on by up to the round trip.
type Reading = (NodeId, WallTime, Instant);

pub(super) async fn poll(peers: &Peers, members: &Members) -> Polled {
    // Most of the servers are up whenever the log works. That is not so of the replicas.
    let asks_servers = members.servers.len() >= VOTERS_MIN;
    let voters = if asks_servers { &members.servers } else { &members.replicas };
    let majority = voters.len() / 2 + 1;
    let readings = read_wall_clocks(peers, voters).await;
    if readings.len() < majority {
        return if asks_servers { Polled::CutOff } else { Polled::Unknown };
    }
    // Any so many clocks include a right one, so the true time is between the two bounds.
    let enough = voters.len().div_ceil(2);
    let bounds = || {
        let times = sorted(&readings, peers.host().now());
        (times[times.len() - enough], times[enough - 1])
    };
    let (reached, not_passed) = bounds();
    let is_pair_apart = voters.len() == 2 && !agree(reached, not_passed);
    if not_passed - reached <= DISAGREEMENT_MAX && !is_pair_apart {
        return Polled::Sure(reached.min(not_passed));
    }
    peers.host().mark("time.clocks_disagree");
    let have_jumped = join_all(readings.iter().map(|&it| has_jumped(peers, it))).await;
    let those = |is_wanted: fn(Option<bool>) -> bool| {
        let wanted = readings.iter().zip(&have_jumped).filter(|(_, it)| is_wanted(**it));
        sorted(&Vec::from_iter(wanted.map(|(&reading, _)| reading)), peers.host().now())
    };
    let (reached, not_passed) = bounds();
    let (low, high) = (reached.min(not_passed), reached.max(not_passed));
    // A node whose clocks are both right has answered, and is among these.
    let unsuspected = those(|it| it != Some(true));
    if let Some((&first, &last)) = unsuspected.first().zip(unsuspected.last())
        && agree(first, last)
    {
        return Polled::Sure(first.clamp(low, high));
    }
    match those(|it| it == Some(false)).first() {
        Some(&time) => Polled::AtLeast(time.clamp(low, high)),
        None if readings.len() >= VOTERS_MIN => Polled::AtLeast(low),
        None => Polled::Unknown,
    }
}

/// Whether a node's two clocks have parted since it was last sure of the time, if it ever was.
async fn has_jumped(peers: &Peers, (node, time, heard): Reading) -> Option<bool> {
    let running = peers.call(node, &ReadRunningClock, OTHERS_WAIT).await.ok()??;
    Some(!agree(running, time + (peers.host().now() - heard)))
}

async fn read_wall_clocks(peers: &Peers, voters: &[NodeId]) -> Vec<Reading> {
    let (host, began) = (peers.host(), peers.host().now());
    let read = |&node| async move {
        let time = peers.about_node().call(node, &ReadNodeClock, MAJORITY_WAIT).await;
        // An answer that lay unread while this node was paused says too little.
        Some((node, time.ok()?, host.now())).filter(|it| it.2 - began <= MAJORITY_WAIT)
    };
    let mut answers = FuturesUnordered::from_iter(voters.iter().map(read));
    let mut readings = Vec::<Reading>::new();
    loop {
        let mut wait = MAJORITY_WAIT;
        if readings.len() > voters.len() / 2 {
            let times = sorted(&readings, host.now());
            let spread_max = SPREAD_NEGLIGIBLE + (host.now() - began);
            let is_close = |most: &[WallTime]| most[most.len() - 1] - most[0] <= spread_max;
            let is_awaited = |&node: &NodeId| {
                readings.iter().all(|it| it.0 != node) && !peers.health_if_watched(node).is_down()
            };
            if times.windows(voters.len() / 2 + 1).any(is_close) || !voters.iter().any(is_awaited) {
                return readings;
            }
            wait = OTHERS_WAIT;
        }
        match host.timeout_at(began + wait, answers.next()).await {
            Ok(Some(reading)) => readings.extend(reading),
            _ => return readings,
        }
    }
}

fn sorted(readings: &[Reading], now: Instant) -> Vec<WallTime> {
    let mut times = Vec::from_iter(readings.iter().map(|&(_, time, heard)| time + (now - heard)));
    times.sort();
    times
}

fn agree(one: WallTime, other: WallTime) -> bool {
    one.max(other) - one.min(other) <= DISAGREEMENT_MAX
}
