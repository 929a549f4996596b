//! Nodes that join and leave.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::map::{Key, Map, Roll};
use crate::placement::union;
use crate::{Location, Node, NodeLabels, NodeRecord};

pub(crate) const PRESENCE_WAIT: Duration = Duration::from_secs(2);
const DRAIN_CHECK: Duration = Duration::from_millis(200);
/// A drain looks for a lack of room once nothing has moved for this long. By then the disks' figures
/// are those from after the last move.
const STANDSTILL: Duration = Duration::from_secs(15);

/// A node that asks to join.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    /// Without one it gets the ID that its address has had, or else a new one.
    pub node: Option<NodeId>,
    /// It is to take the place of a dead machine that had this ID.
    pub replaces: bool,
    pub record: NodeRecord,
}

/// What a new node needs in order to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub cluster: String,
    pub node: NodeId,
    pub seeds: BTreeMap<NodeId, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    #[serde(flatten)]
    pub labels: NodeLabels,
    pub address: String,
    #[serde(flatten)]
    pub location: Location,
    pub state: MemberState,
    pub is_meta_member: bool,
    /// Those that it serves or plays, or is about to.
    pub shards: Vec<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Active,
    /// Others take its place, since it has long been down, or lacks the cluster's format.
    Lost,
    Draining,
    /// It holds nothing, and may be switched off.
    Drained,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AreYouThere;

impl Message for AreYouThere {
    const NAME: &'static str = "cluster.presence";
}

impl Request for AreYouThere {
    /// Whether it can write its log.
    type Reply = bool;
}

impl Node {
    /// Every node on the map.
    pub fn members(&self) -> Vec<Member> {
        let meta_members = self.meta().status().members;
        self.own_map().map_or(Vec::new(), |map| members_of(&map, &meta_members))
    }

    /// Puts a node on the map, under an ID that no running node has.
    pub async fn admit(&self, applicant: Applicant) -> Result<Admission, AdminError> {
        self.refresh_own_map().await?;
        self.check_has_format(&applicant.record)?;
        self.check_can_be_joined().await?;
        let node = loop {
            let (node, known) = name_applicant(&self.map(), &applicant)?;
            if let Some(NodeRecord { peer_address: there, .. }) = &known {
                if self.peers().call(node, &AreYouThere, PRESENCE_WAIT).await.is_ok() {
                    let why =
                        format!("{node} is running at {there}; give each node an ID of its own");
                    return Err(AdminError::Invalid(why));
                }
                if *there != applicant.record.peer_address && !applicant.replaces {
                    return Err(AdminError::Invalid(format!(
                        "{node} is the node at {there}, which does not answer just now; take \
                         another ID, or pass --replace if that machine is gone for good"
                    )));
                }
            }
            let claim =
                |now| (now == known).then(|| applicant.record.clone().within(self.format()));
            if self.update(Key::Node(node), claim).await.map_err(unavailable)? {
                break node;
            }
        };
        let (members, map) = (self.meta().status().members, self.map());
        let with_address = |id| Some((id, map.nodes.get(&id)?.peer_address.clone()));
        let seeds = members.into_iter().chain([self.id()]).filter_map(with_address).collect();
        Ok(Admission { cluster: self.settings().cluster.clone(), node, seeds })
    }

    /// Has everything moved off a node, and returns once it may be switched off. The drain goes on
    /// even if nobody waits for it, or it has run out of room.
    pub async fn drain(&self, node: NodeId) -> Result<(), AdminError> {
        self.begin_drain(node).await?;
        let mut still_since = self.host().now();
        loop {
            match self.state_of(node) {
                // The MetaStore confirms what this node's lagging map only suggests.
                Some(MemberState::Drained) if self.is_surely_drained(node).await => return Ok(()),
                Some(MemberState::Drained | MemberState::Draining) => {}
                _ => return Err(unavailable(format!("the drain of {node} was cancelled"))),
            }
            if self.map().shards.values().any(|it| it.moving.is_some()) {
                still_since = self.host().now();
            } else if self.host().now() - still_since > STANDSTILL {
                self.check_drain_has_room(node).await?;
                still_since = self.host().now();
            }
            self.host().sleep(DRAIN_CHECK).await;
        }
    }

    /// Disks may have filled since the drain was accepted.
    async fn check_drain_has_room(&self, node: NodeId) -> Result<(), AdminError> {
        let rooms = self.survey_rooms().await;
        let map = self.map();
        rooms.check_drain(&map, &map.roll, node).map_err(|why| {
            AdminError::Invalid(format!("the drain of {node} waits for room: {why}"))
        })
    }

    /// Like [`drain`](Self::drain), but does not wait.
    pub async fn begin_drain(&self, node: NodeId) -> Result<(), AdminError> {
        let rooms = self.survey_rooms().await;
        self.amend_roll(node, |map, mut roll| {
            map.check_holds_nothing_unfinished(node).map_err(AdminError::Invalid)?;
            if roll.draining.insert(node) {
                check_drain(map, &roll, node, &self.meta().status().members)?;
                for record in map.shards.values() {
                    let copies = record.destination().replicas.contains(&node).into();
                    map.check_builds_for(record, copies).map_err(AdminError::Invalid)?;
                }
                rooms.check_drain(map, &roll, node)?;
            }
            Ok(roll)
        })
        .await
    }

    /// Lets a node be given work again, whether or not its drain has ended.
    pub async fn cancel_drain(&self, node: NodeId) -> Result<(), AdminError> {
        self.amend_roll(node, |_, mut roll| {
            roll.draining.remove(&node);
            Ok(roll)
        })
        .await
    }

    fn state_of(&self, node: NodeId) -> Option<MemberState> {
        Some(self.members().into_iter().find(|member| member.id == node)?.state)
    }

    async fn is_surely_drained(&self, node: NodeId) -> bool {
        self.refresh_map().await.is_ok() && self.state_of(node) == Some(MemberState::Drained)
    }

    async fn amend_roll(
        &self,
        node: NodeId,
        amend: impl Fn(&Map, Roll) -> Result<Roll, AdminError>,
    ) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        if !self.map().nodes.contains_key(&node) {
            return Err(AdminError::NotFound(format!(
                "there is no {node}; see `stratum node list`"
            )));
        }
        self.amend(Key::Roll, |map, roll: Option<Roll>| amend(map, roll.unwrap_or_default())).await
    }

    /// Whether a node answers within `wait`, and can write its log.
    pub(crate) async fn is_sound(&self, node: NodeId, wait: Duration) -> bool {
        self.peers().call(node, &AreYouThere, wait).await == Ok(true)
    }

    pub(super) fn serve_presence(&self) -> Handler {
        let node = self.clone();
        self.peers()
            .serve(move |_, AreYouThere, responder| responder.reply(&node.disk_failure().is_none()))
    }
}

pub(crate) fn members_of(map: &Map, meta_members: &[NodeId]) -> Vec<Member> {
    let mut replicas = BTreeMap::<_, Vec<_>>::new();
    for (&shard, record) in &map.shards {
        let keepers = map.chains.get(&shard).map_or(&[][..], |it| &it.home().config.servers);
        for node in union(&record.nodes(), keepers) {
            replicas.entry(node).or_default().push(shard);
        }
    }
    let describe = |(&id, record): (_, &NodeRecord)| {
        let (shards, is_meta_member) =
            (replicas.remove(&id).unwrap_or_default(), meta_members.contains(&id));
        let state = match map.roll.draining.contains(&id) {
            true if shards.is_empty() && !is_meta_member => MemberState::Drained,
            true => MemberState::Draining,
            false if map.roll.lost.contains(&id) => MemberState::Lost,
            false => MemberState::Active,
        };
        let (address, location) = (record.peer_address.clone(), record.location.clone());
        Member {
            id,
            labels: record.labels.clone(),
            address,
            location,
            state,
            is_meta_member,
            shards,
        }
    };
    map.nodes.iter().map(describe).collect()
}

/// The applicant's ID, and what the map has under it.
fn name_applicant(
    map: &Map,
    applicant: &Applicant,
) -> Result<(NodeId, Option<NodeRecord>), AdminError> {
    if map.cluster.is_none() {
        return Err(unavailable("the cluster has not been founded yet; run `stratum init` first"));
    }
    let address = &applicant.record.peer_address;
    let resident = map.nodes.iter().find(|(_, it)| it.peer_address == *address).map(|(&id, _)| id);
    let last = map.nodes.keys().next_back().max(map.removed_nodes.last());
    let next = || NodeId(last.map_or(1, |last| last.0.wrapping_add(1)));
    let node = applicant.node.or(resident).unwrap_or_else(next);
    match resident.filter(|&it| it != node) {
        Some(other) => {
            Err(AdminError::Invalid(format!("{address} is the address of {other}; join as that")))
        }
        None => Ok((node, map.nodes.get(&node).cloned())),
    }
}

/// `roll` has the node draining already.
fn check_drain(
    map: &Map,
    roll: &Roll,
    node: NodeId,
    meta_members: &[NodeId],
) -> Result<(), AdminError> {
    let left = map.nodes.keys().filter(|&&other| !roll.is_leaving(other)).count();
    let shards = map.shards.iter().map(|(shard, record)| {
        let copies = record.destination().servers.len().max(record.replicas_wanted.unwrap_or(0));
        (shard.to_string(), copies, record.nodes())
    });
    let meta_store = ("the MetaStore".to_owned(), meta_members.len(), meta_members.to_vec());
    // Nodes that are draining already may have been counting on this one, as may the lost.
    let is_short = |(_, copies, nodes): &(_, usize, Vec<_>)| {
        *copies > left && nodes.iter().any(|&it| roll.is_leaving(it))
    };
    match shards.chain([meta_store]).find(is_short) {
        Some((what, copies, _)) => Err(AdminError::Invalid(format!(
            "{what} needs {copies} nodes, and without {node} there would be {left}; add a node first"
        ))),
        None => Ok(()),
    }
}
