//! Who the members are and who leads, as far as a node has heard. It is a hint, spread on every
//! reply to a client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use stratum_net::Peers;
use stratum_types::{ClusterId, History, NodeId};
use tokio::sync::watch;

use crate::growth::Growth;
use crate::protocol::Reply;
use crate::raft::{Address, Ballot, MemberId, Membership};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Whose MetaStore this is. A blank node's view is of whichever it heard of last.
    pub cluster: Option<ClusterId>,
    /// The highest ballot known to have won.
    pub winner: Option<Ballot>,
    /// The voters of the newest membership known to be committed, and its place in the log.
    pub voters: BTreeMap<MemberId, Address>,
    pub voters_since: Option<u64>,
    /// Only a142a9c6 fills this in and reads it. It keeps its place in the message.
    sealed_out: BTreeSet<NodeId>,
    /// That membership is a joint one, so the outgoing voters are still needed.
    pub is_changing: bool,
    /// The history that all of the above belongs to, and any answer that comes with the view.
    pub history: History,
}

/// Enough of a view to tell whether another has news for it.
pub type Recency = (Option<Ballot>, Option<u64>);

impl View {
    pub fn of(
        cluster: Option<ClusterId>,
        history: History,
        winner: Ballot,
        committed: &Membership,
    ) -> Self {
        let with_address = |id| Some((id, committed.get_node(&id)?.clone()));
        Self {
            cluster,
            history,
            winner: Some(winner),
            voters: committed.voter_ids().filter_map(with_address).collect(),
            voters_since: committed.log_id().map(|id| id.index),
            sealed_out: BTreeSet::new(),
            is_changing: committed.get_joint_config().len() > 1,
        }
    }

    pub fn recency(&self) -> Recency {
        (self.winner, self.voters_since)
    }

    pub fn has_news_for(&self, (winner, voters_since): Recency) -> bool {
        self.winner > winner || self.voters_since > voters_since
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.winner.map(|ballot| ballot.node_id.node)
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.voters.keys().map(|id| id.node).collect()
    }
}

/// This node's view. Once the node has joined a cluster, it only moves forward.
#[derive(Clone)]
pub struct Directory {
    peers: Peers,
    view: watch::Sender<View>,
    growth: Arc<Growth>,
    /// The view as it was when this node, which was empty, became a member.
    before_joining: Arc<OnceLock<View>>,
}

impl Directory {
    pub fn new(peers: Peers, growth: Arc<Growth>) -> Self {
        let view =
            View { cluster: peers.owner().cluster(), history: peers.history(), ..View::default() };
        Self { peers, view: watch::Sender::new(view), growth, before_joining: Arc::default() }
    }

    pub fn me(&self) -> NodeId {
        self.peers.me()
    }

    pub fn growth(&self) -> &Arc<Growth> {
        &self.growth
    }

    pub fn note_joining(&self) {
        self.before_joining.get_or_init(|| self.view());
    }

    /// Whether this node had heard of these voters before its member existed. They cannot have removed
    /// it then, whatever their index, which may be of a log that was put back since.
    pub fn predates_member(&self, view: &View) -> bool {
        let before = self.before_joining.get();
        before.is_some_and(|it| (it.voters_since, &it.voters) == (view.voters_since, &view.voters))
    }

    /// Has a blank node join `cluster`. Returns whether this node is now in that one.
    #[must_use]
    pub fn join(&self, cluster: ClusterId) -> bool {
        let has_joined = self.peers.owner().join(cluster);
        self.learn(View { cluster: Some(cluster), ..View::default() });
        has_joined
    }

    /// Adopts a history that is known to have had a leader. Returns whether it is now this node's.
    #[must_use]
    pub fn adopt(&self, history: &History) -> bool {
        let (was_own, is_own) =
            (self.peers.history() == *history, self.peers.adopt_history(history));
        if is_own && !was_own {
            tracing::warn!("the MetaStore has been rebuilt, and its history is now {history}");
            let (cluster, history) = (self.peers.owner().cluster(), history.clone());
            self.learn(View { cluster, history, ..View::default() });
            // The view may have had this history as a hint. A member must hear that it is superseded.
            self.view.send_modify(|_| ());
        }
        is_own
    }

    /// That of the history which this node has adopted.
    pub fn generation(&self) -> usize {
        self.peers.history().generation()
    }

    /// Only a store that has a leader gives answers. So it takes an answer to make a node join a
    /// cluster or adopt a history, and a stray node of another cannot draw it away.
    pub fn hear<T>(&self, Reply { answer, view }: Reply<T>) -> Option<T> {
        if self.is_outgrown(&view) {
            return None;
        }
        let answer = answer.filter(|_| view.cluster.is_some_and(|cluster| self.join(cluster)));
        let answer = answer.filter(|_| self.adopt(&view.history));
        self.learn(view);
        answer
    }

    /// Sends an answer only with the view of the store that gave it, whose history has `generation`.
    ///
    /// A first member that has gone on alone may have heard the view of the store that it grew into.
    /// With that view, its answers would pass for that store's.
    pub fn reply<T>(&self, generation: usize, answer: Option<T>) -> Reply<T> {
        let view = self.view();
        let is_of_view =
            !self.growth.is_alone_in_error() && generation == view.history.generation();
        Reply { answer: answer.filter(|_| is_of_view), view }
    }

    pub fn view(&self) -> View {
        self.view.borrow().clone()
    }

    pub fn changes(&self) -> watch::Receiver<View> {
        self.view.subscribe()
    }

    fn is_outgrown(&self, view: &View) -> bool {
        self.growth.is_outgrown(view.voters.len(), view.voters_since)
    }

    pub fn learn(&self, heard: View) {
        if self.is_outgrown(&heard) {
            return;
        }
        self.view.send_if_modified(|view| {
            let own = self.peers.owner().cluster();
            if heard.cluster.is_none() || own.is_some_and(|own| heard.cluster != Some(own)) {
                return false;
            } else if heard.cluster != view.cluster {
                *view = View { cluster: heard.cluster, ..View::default() };
            }
            if heard.history != view.history {
                // Until this node adopts it, the view's history is only a hint of whom to ask.
                let is_stale = !heard.history.includes(&self.peers.history())
                    || view.history.includes(&heard.history);
                if is_stale {
                    return false;
                }
                *view = View {
                    cluster: heard.cluster,
                    history: heard.history.clone(),
                    ..View::default()
                };
            }
            if own.is_some() && heard.voters.len() > 1 && !heard.is_changing {
                self.growth.note_growth(heard.voters_since);
            }
            if self.is_outgrown(view) {
                *view = View {
                    cluster: heard.cluster,
                    history: heard.history.clone(),
                    ..View::default()
                };
            }
            let is_news = heard.has_news_for(view.recency());
            view.winner = view.winner.max(heard.winner);
            if heard.voters_since > view.voters_since {
                heard.voters.iter().for_each(|(id, at)| self.peers.suggest_address(id.node, at));
                (view.voters, view.voters_since) = (heard.voters, heard.voters_since);
                view.is_changing = heard.is_changing;
            }
            is_news
        });
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::sim::Sim;
    use stratum_net::Identity;
    use stratum_types::{BootId, DiskId, Incarnation, Rebuilding};

    use super::*;
    use crate::Settings;

    #[test]
    fn adopting_a_history_is_a_change_even_if_the_view_had_hinted_at_it() {
        let sim = Sim::new(0);
        sim.run(async {
            let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
            let (cluster, address) = ("test".into(), "test:7000");
            let identity =
                Identity { cluster, node: NodeId(1), incarnation, address: address.into() };
            let peers = Peers::start(sim.host().clone(), identity, address).await.unwrap();
            let growth = Growth::load(&peers, &Settings::default()).await.unwrap();
            let directory = Directory::new(peers, growth);
            assert!(directory.join(ClusterId(1)));

            let history = History::default().followed_by(Rebuilding { id: 1, index: 1 });
            directory.learn(View { history: history.clone(), ..directory.view() });
            let changes = directory.changes();
            assert!(directory.adopt(&history));
            assert!(changes.has_changed().unwrap());
        });
    }
}
