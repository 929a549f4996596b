//! What is left of a store that cannot go on by itself. An inquest asks nodes directly, needs no
//! leader and changes nothing. Its findings explain an outage, and an operator may [`rebuild`] on
//! them.

mod rebuild;
mod remains;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_net::{Handler, Lane, Peers};
use stratum_types::{ClusterId, NodeId};

use self::remains::Remains;
use crate::client::{Client, Watches};
use crate::member::{Occupancy, Seat, Standing};
use crate::protocol::request;
use crate::raft::MemberId;
use crate::reach::Reach;

#[derive(Serialize, Deserialize)]
struct Summons;
request!(Summons, "meta.summons", Testimony, Lane::Data);

#[derive(Serialize, Deserialize)]
struct Testimony {
    cluster: Option<ClusterId>,
    occupancy: Occupancy,
    has_leader: bool,
    remains: Option<Remains>,
    /// What its watches have heard. All of it was committed.
    heard: BTreeMap<String, Versioned>,
}

pub fn testify(peers: &Peers, seat: Arc<Seat>, watches: Arc<Watches>) -> Handler {
    let owner = peers.owner().clone();
    peers.serve(move |_, Summons, responder| {
        let standing = seat.standing().borrow().clone();
        if !matches!(standing, Standing::Failed(_)) {
            responder.reply(&Testimony {
                cluster: owner.cluster(),
                occupancy: seat.occupancy(),
                has_leader: standing.is_current(),
                remains: seat.contents().and_then(Remains::of),
                heard: watches.known(),
            });
        }
    })
}

pub struct Inquest {
    peers: Peers,
    /// `None` for a node that did not answer.
    testimonies: BTreeMap<NodeId, Option<Testimony>>,
}

impl Inquest {
    pub(crate) async fn hold(client: &Client, others: &[NodeId], wait: Duration) -> Self {
        let peers = &client.peers;
        let mut inquest = Self { peers: peers.clone(), testimonies: BTreeMap::new() };
        let mut nodes = client.directory.view().nodes();
        nodes.extend(client.seeds.iter().chain(others).copied().chain([peers.me()]));
        while !nodes.is_empty() {
            let summon = async |&node| {
                let answer = peers.call_unless_down(node, Summons, wait);
                (node, peers.host().timeout(wait, answer).await.ok().and_then(Result::ok))
            };
            inquest.testimonies.extend(join_all(nodes.iter().map(summon)).await);
            let roster = inquest.best().into_iter().flat_map(|best| &best.registers.roster);
            roster.for_each(|(&node, address)| peers.suggest_address(node, address));
            nodes = inquest.members().filter(|it| !inquest.testimonies.contains_key(it)).collect();
        }
        inquest
    }

    /// Why the store is down, naming the nodes concerned. `None` if some member has a leader, or
    /// if nobody who answered has ever held a store.
    pub fn outage(&self) -> Option<String> {
        let best = self.best().filter(|_| self.answers().all(|it| !it.has_leader))?;
        let is_replaced =
            |node: &NodeId| self.member_on(*node).is_some_and(|id| !best.has_voter(id));
        let (absent, emptied) = (list(self.absent()), list(self.members().filter(is_replaced)));
        Some(match (absent.as_str(), emptied.as_str()) {
            ("", "") => "the MetaStore has no leader yet".into(),
            (_, "") => format!("the MetaStore awaits more of {absent}"),
            ("", _) => format!("the MetaStore awaits the disks that {emptied} had"),
            _ => format!("the MetaStore awaits more of {absent}, or the disks that {emptied} had"),
        })
    }

    /// The newest value of each register that anyone holds. Some may never have been committed, and
    /// some that were may be missing.
    pub fn registers(&self) -> BTreeMap<String, Versioned> {
        let mut newest = self.best().map(Remains::values).unwrap_or_default();
        for (key, heard) in self.answers().flat_map(|testimony| &testimony.heard) {
            if newest.get(key).is_none_or(|held| held.version <= heard.version) {
                newest.insert(key.clone(), heard.clone());
            }
        }
        newest
    }

    /// The nodes that should be members.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.best().into_iter().flat_map(|best| best.registers.roster.keys().copied())
    }

    /// Two nodes that answered from different clusters. Only a blank node can hear from both.
    fn strangers(&self) -> Option<(NodeId, NodeId)> {
        let answers = self.testimonies.iter();
        let mut joined = answers.filter_map(|(&node, it)| Some((node, it.as_ref()?.cluster?)));
        let (first, cluster) = joined.next()?;
        joined.find(|(_, other)| *other != cluster).map(|(second, _)| (first, second))
    }

    fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|&node| self.member_on(node).is_none())
    }

    fn answers(&self) -> impl Iterator<Item = &Testimony> {
        self.testimonies.values().flatten()
    }

    fn best(&self) -> Option<&Remains> {
        self.answers().filter_map(|it| it.remains.as_ref()).max_by_key(|it| it.last_log)
    }

    /// The member that `node` is or would become, if it answered and belongs to no other store.
    fn member_on(&self, node: NodeId) -> Option<MemberId> {
        match self.testimonies.get(&node)?.as_ref()?.occupancy {
            Occupancy::Empty(id) => Some(id),
            Occupancy::Taken(founding, id) => (founding == self.best()?.founding).then_some(id),
        }
    }
}

fn list(nodes: impl Iterator<Item = NodeId>) -> String {
    nodes.map(|node| node.to_string()).collect::<Vec<_>>().join(", ")
}
