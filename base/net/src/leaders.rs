//! Finds a silent leader sooner than any one node safely could.
//!
//! A follower whose ping is *overdue* tells the others of its group. Once a majority of the group has
//! said so, the leader is silent. A slow machine or a bad link fools one node, but hardly a majority
//! whose own messages pass. And the slower that the leader or the follower has lately been, the later
//! is a ping overdue, so on crowded machines this gives way to the usual half second.
//!
//! In a quiet group only one follower may be calling on the leader. So well before its ping is overdue
//! it has the others ping too, and they need not begin to wait when it has finished.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_types::NodeId;

use crate::link::Link;
use crate::pings::TICK;
use crate::{Handler, Health, Message, Peers};

const OVERDUE_AFTER_MIN: Duration = TICK.saturating_mul(3);
/// A ping is overdue after so many times the longest delay that this node has lately seen.
const OVERDUE_AFTER_DELAYS: u32 = 6;
/// More than a node has unless it forwards to many shards.
const CALLEES_PROBED_MAX: usize = 16;

/// The sender's ping to this leader is overdue.
#[derive(Serialize, Deserialize)]
struct Overdue(NodeId);

impl Message for Overdue {
    const NAME: &'static str = "net.overdue";
    const IS_ROUTINE: bool = true;
}

/// The sender's ping to this leader is a third of the way to being overdue.
#[derive(Serialize, Deserialize)]
struct Suspected(NodeId);

impl Message for Suspected {
    const NAME: &'static str = "net.suspected";
    const IS_ROUTINE: bool = true;
}

/// A leader is [followed](Peers::follow) for as long as this is kept.
#[must_use]
pub struct Following(#[expect(dead_code, reason = "it is only held")] Arc<[NodeId]>);

#[derive(Default)]
pub(crate) struct Leadership {
    /// The groups that the peer leads.
    groups: Vec<Weak<[NodeId]>>,
    /// The nodes that have found it overdue since its last pong, which may include this one.
    reports: BTreeSet<NodeId>,
    /// Whether its groups have been told since its last pong that it is suspected.
    is_suspected: bool,
}

impl Leadership {
    pub fn forget_reports(&mut self) {
        self.reports.clear();
        self.is_suspected = false;
    }

    fn groups(&self) -> impl Iterator<Item = Arc<[NodeId]>> {
        self.groups.iter().filter_map(Weak::upgrade)
    }

    fn has_lost_a_majority(&self) -> bool {
        let reports =
            |group: &[NodeId]| group.iter().filter(|it| self.reports.contains(it)).count();
        self.groups().any(|group| reports(&group) > group.len() / 2)
    }
}

impl Peers {
    /// Says that `group`, which includes `leader`, stands still while that is silent.
    pub fn follow(&self, leader: NodeId, group: impl IntoIterator<Item = NodeId>) -> Following {
        let (link, group) = (self.link(leader), Arc::from_iter(group));
        let groups = &mut link.vitals.lock().leadership.groups;
        groups.retain(|group| group.strong_count() > 0);
        groups.push(Arc::downgrade(&group));
        Following(group)
    }

    pub(crate) fn hear_of_leaders(&self) -> [Handler; 2] {
        let peers = self.clone();
        let suspected = self.on(move |_, Suspected(leader)| {
            let Some(link) = peers.existing_link(leader).filter(|it| it.seems_up()) else { return };
            peers.probe_groups_of(&link);
        });
        let peers = self.clone();
        let overdue = self.on(move |from, Overdue(leader)| {
            let Some(link) = peers.existing_link(leader).filter(|it| it.seems_up()) else { return };
            link.vitals.lock().leadership.reports.insert(from);
            peers.probe(leader);
            peers.look_at_leader(&link);
        });
        [suspected, overdue]
    }

    /// Pings a leader that is suspected, its followers, and whoever owes this node a reply, such as its
    /// relay: a failover would wait for any that were lost with the leader. Returns the leader and its
    /// followers, unless it has done so since the leader's last pong.
    fn probe_groups_of(&self, link: &Link) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        {
            let leadership = &mut link.vitals.lock().leadership;
            if !std::mem::replace(&mut leadership.is_suspected, true) {
                leadership.groups().for_each(|group| nodes.extend(group.iter()));
            }
        }
        nodes.remove(&self.me());
        if !nodes.is_empty() {
            let callees = self.calls().callees().into_iter().filter(|&node| node != self.me());
            let callees = callees.take(CALLEES_PROBED_MAX);
            nodes.iter().copied().chain(callees).for_each(|node| self.probe(node));
        }
        nodes
    }

    /// Follows each tick and each report.
    pub(crate) fn look_at_leader(&self, link: &Link) {
        let (own_delay, mut to_tell) = (self.pace().lock().own_delay_max(), BTreeSet::new());
        let mut is_suspected = false;
        self.update(link, |vitals| {
            let waited = TICK * vitals.pings.ticks_unanswered();
            if waited.is_zero() || !vitals.health.is_up() {
                return;
            }
            let (leadership, delay) = (&mut vitals.leadership, vitals.pings.round_trip_max);
            let patience = OVERDUE_AFTER_MIN.max(delay.max(own_delay) * OVERDUE_AFTER_DELAYS);
            is_suspected = waited >= patience / 3;
            if waited >= patience && leadership.reports.insert(self.me()) {
                leadership.groups().for_each(|group| to_tell.extend(group.iter()));
            }
            if leadership.has_lost_a_majority() {
                self.host().mark("net.leader_overdue");
                vitals.health = Health::Silent;
            }
        });
        if is_suspected && self.shares_suspicions() {
            for node in self.probe_groups_of(link).into_iter().filter(|&node| node != link.node) {
                self.send(node, &Suspected(link.node));
            }
        }
        for node in to_tell.into_iter().filter(|&node| node != self.me() && node != link.node) {
            self.send(node, &Overdue(link.node));
        }
    }
}
