//! How much of a node's cores is in use, which a leader with too little asks of its followers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Host, Instant};
use stratum_net::{Handler, Message, Request};
use stratum_types::NodeId;

use crate::Node;

/// A node is saturated once it has used so much of its cores in two measurements running.
const SATURATED_PERCENT: u8 = 75;
/// It also is if so much of them is gone in all, with what the network, other programs and a
/// hypervisor take. That is higher, since spread reads add to all of those.
const SATURATED_PERCENT_IN_ALL: u8 = 95;
/// It is crowded if so much is gone in all, and it has had under half itself. From here on a
/// leader's p99 was four times the usual: see journal/decisions/cluster/leaders-leave-crowded-machines.md.
const CROWDED_PERCENT_IN_ALL: u8 = 88;
const CROWDED_OWN_PERCENT_MAX: u8 = 50;
/// A node that has not measured for longer was paused or starved, and counts as full.
const READING_AGE_MAX: Duration = Duration::from_secs(3);
const ANSWER_WAIT: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct AskBusyPercent;

impl Message for AskBusyPercent {
    const NAME: &'static str = "cluster.busy_percent";
    const IS_ROUTINE: bool = true;
}

impl Request for AskBusyPercent {
    type Reply = u8;
}

/// A node's last two measurements.
#[derive(Clone, Copy, Default)]
pub(super) struct Busyness {
    last: Reading,
    shares: [Option<Share>; 2],
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Instant,
    used: Duration,
    idle: Option<Duration>,
}

impl Reading {
    fn of(host: &Host) -> Self {
        Self { at: host.now(), used: host.time_on_each_core(), idle: host.idle_time_of_each_core() }
    }
}

/// Of the cores, in percent.
#[derive(Clone, Copy)]
struct Share {
    own: u8,
    in_all: u8,
}

impl Share {
    fn between(then: Reading, now: Reading) -> Self {
        let percent = |now_spent: Duration, then_spent| {
            (100.0 * now_spent.saturating_sub(then_spent).div_duration_f64(now.at - then.at)) as u8
        };
        let own = percent(now.used, then.used);
        let idle = now.idle.zip(then.idle).map_or(100, |(now, then)| percent(now, then));
        Self { own, in_all: own.max(100u8.saturating_sub(idle)) }
    }
}

impl Busyness {
    pub fn serve(node: &Node) -> (Arc<Mutex<Self>>, Handler) {
        let host = node.host().clone();
        let busyness = Arc::new(Mutex::new(Self { last: Reading::of(&host), ..Self::default() }));
        let told = busyness.clone();
        let handler = node.peers().serve(move |_, AskBusyPercent, responder| {
            let percent = told.lock().percent(host.now());
            responder.reply(&percent);
        });
        (busyness, handler)
    }

    pub fn measure(shared: &Mutex<Self>, host: &Host) -> Self {
        let reading = Reading::of(host);
        let mut busyness = shared.lock();
        busyness.note(reading);
        *busyness
    }

    fn note(&mut self, now: Reading) {
        let then = std::mem::replace(&mut self.last, now);
        let share = (now.at - then.at <= READING_AGE_MAX).then(|| Share::between(then, now));
        self.shares = [self.shares[1], share];
    }

    /// The higher of the two.
    fn percent(&self, now: Instant) -> u8 {
        let is_fresh = now - self.last.at <= READING_AGE_MAX;
        let [first, second] = self.shares.map(|it| it.map_or(100, |share| share.in_all));
        if is_fresh { first.max(second) } else { 100 }
    }

    pub fn is_saturated(&self) -> bool {
        self.both(|it| it.own >= SATURATED_PERCENT || it.in_all >= SATURATED_PERCENT_IN_ALL)
    }

    /// Whether its cores are full, and mostly of other work than its own.
    pub fn is_crowded(&self) -> bool {
        self.both(|it| it.in_all >= CROWDED_PERCENT_IN_ALL && it.own < CROWDED_OWN_PERCENT_MAX)
    }

    fn both(&self, holds: impl Fn(Share) -> bool) -> bool {
        self.shares.iter().all(|share| share.is_some_and(&holds))
    }
}

impl Node {
    /// The percent of its cores that each of `nodes` has in use, least first. Some may not answer.
    pub(super) async fn ask_busyness(&self, nodes: &[NodeId]) -> Vec<(u8, NodeId)> {
        let ask = async |&node: &NodeId| {
            Some((self.peers().call(node, &AskBusyPercent, ANSWER_WAIT).await.ok()?, node))
        };
        let is_asked = |&&node: &&NodeId| node != self.id() && !self.peers().health(node).is_down();
        let answers = join_all(nodes.iter().filter(is_asked).map(ask)).await;
        let mut answers = Vec::from_iter(answers.into_iter().flatten());
        answers.sort();
        answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Instant {
        Instant::default() + Duration::from_secs(second)
    }

    /// With so many milliseconds of each second used and idle.
    fn measured_at(seconds: &[u64], used_ms: u64, idle_ms: u64) -> Busyness {
        let reading = |second: u64| Reading {
            at: at(second),
            used: Duration::from_millis(second * used_ms),
            idle: Some(Duration::from_millis(second * idle_ms)),
        };
        let mut busyness = Busyness { last: reading(0), ..Busyness::default() };
        seconds.iter().for_each(|&second| busyness.note(reading(second)));
        busyness
    }

    #[test]
    fn a_node_is_saturated_by_its_own_work_or_by_what_else_takes_its_cores() {
        let after_two_seconds = |used_ms, idle_ms| {
            assert!(!measured_at(&[1], used_ms, idle_ms).is_saturated());
            let it = measured_at(&[1, 2], used_ms, idle_ms);
            (it.is_saturated(), it.percent(at(2)))
        };
        assert_eq!(after_two_seconds(750, 250), (true, 75));
        assert_eq!(after_two_seconds(400, 125), (false, 88));
        assert_eq!(after_two_seconds(400, 0), (true, 100));
    }

    #[test]
    fn a_node_is_crowded_only_by_other_work() {
        assert!(measured_at(&[1, 2], 400, 125).is_crowded());
        assert!(!measured_at(&[1], 400, 125).is_crowded());
        assert!(!measured_at(&[1, 2], 400, 250).is_crowded());
        assert!(!measured_at(&[1, 2], 750, 0).is_crowded());
    }

    #[test]
    fn a_node_that_has_just_started_or_was_paused_claims_no_room() {
        let told = |seconds, now| measured_at(seconds, 0, 1000).percent(at(now));
        assert_eq!(told(&[1, 2], 2), 0);
        assert_eq!([told(&[1], 1), told(&[1, 2], 9), told(&[1, 2, 9, 10], 10)], [100; 3]);
    }
}
