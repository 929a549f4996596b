//! Takes clients' calls from a drained node only if it has this node's grants, and from a removed one not at all.
//!
//! A change of rights counts as confirmed without those, and they may never hear of it, or of their drain. But a
//! node that does a call's work has confirmed the change, or was named for its silence.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_stack::Feature;
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::access::{CONFIRM_WAIT, HEARING_WAIT, Registers};
use crate::drained_rights::ANSWER_GRACE;
use crate::grants_note::Versions;
use crate::{MemberState, Node};

/// After a change, a drained node is trusted for this long while it is asked. That ends before it can be excused.
const TRUST_KEPT_FOR: Duration = ANSWER_GRACE.saturating_sub(Duration::from_millis(50));
const ASK_PAUSE: Duration = Duration::from_millis(50);

/// Asks whether a node's gate has these versions, or later ones.
#[derive(Serialize, Deserialize)]
struct AwaitAllGrants(Versions);

impl Message for AwaitAllGrants {
    const NAME: &'static str = "cluster.await_all_grants";
}

impl Request for AwaitAllGrants {
    type Reply = bool;
}

/// The nodes that need not confirm a change of rights.
#[derive(Default, PartialEq)]
struct Excused {
    drained: BTreeSet<NodeId>,
    removed: BTreeSet<NodeId>,
}

impl Node {
    pub(crate) async fn keep_vetting(&self, known: &watch::Sender<Registers>) {
        let noted = self.read_grants_note().await.versions;
        self.until_map(|_| self.own_map().is_some()).await;
        let (mut known, mut is_first) = (known.subscribe(), true);
        loop {
            let question = {
                let known = known.borrow_and_update();
                let versions = known.iter().map(|(key, it)| (key.clone(), it.version));
                AwaitAllGrants(if known.is_empty() { noted.clone() } else { versions.collect() })
            };
            // Nobody has ever had a right to lose.
            let is_idle = question.0.is_empty();
            let excused = if is_idle { Excused::default() } else { self.excused() };
            self.peers().distrust().change(|nodes| {
                nodes.extend(&excused.removed);
                nodes.extend(excused.drained.iter().filter(|_| is_first));
            });
            is_first = false;
            let trusted =
                excused.drained.iter().filter(|&&it| !self.peers().distrust().contains(it));
            join_all(trusted.map(|&node| self.vet(node, &question, TRUST_KEPT_FOR))).await;
            tokio::select! {
                biased;
                _ = known.changed() => {}
                () = self.until_map(|_| self.excused() != excused), if !is_idle => {}
                () = self.keep_vetting_callers(&excused.removed, &question) => {}
            }
        }
    }

    fn excused(&self) -> Excused {
        let map = self.map();
        let may_be_any =
            !map.roll.draining.is_empty() && map.format.has(Feature::DrainedNodesAreVetted);
        let members = if may_be_any { self.members() } else { Vec::new() };
        let drained = members.iter().filter(|it| it.state == MemberState::Drained).map(|it| it.id);
        let is_other = |node: &NodeId| *node != self.id();
        Excused {
            drained: drained.filter(is_other).collect(),
            removed: map.removed_nodes.iter().copied().filter(is_other).collect(),
        }
    }

    /// Most drained nodes are switched off, so one is asked again only once it has called. So is one whose drain
    /// was cancelled: only its answer ends the distrust.
    async fn keep_vetting_callers(&self, removed: &BTreeSet<NodeId>, question: &AwaitAllGrants) {
        loop {
            let callers = self.peers().distrust().turned_away().await;
            join_all(
                callers.difference(removed).map(|&node| self.vet(node, question, CONFIRM_WAIT)),
            )
            .await;
            self.host().sleep(ASK_PAUSE).await;
        }
    }

    async fn vet(&self, node: NodeId, question: &AwaitAllGrants, limit: Duration) {
        let has_all = self.peers().call(node, question, limit).await == Ok(true);
        self.peers()
            .distrust()
            .change(|nodes| _ = if has_all { nodes.remove(&node) } else { nodes.insert(node) });
    }

    pub(crate) fn serve_vetting(&self, known: &watch::Sender<Registers>) -> Handler {
        let (host, gate, known) = (self.host().clone(), self.gate().clone(), known.subscribe());
        self.peers().serve(move |_, AwaitAllGrants(versions), responder| {
            gate.mark_needed();
            let (timer, mut known) = (host.clone(), known.clone());
            let confirming = async move {
                let has_all = |known: &Registers| {
                    versions.iter().all(|(key, &version)| {
                        known.get(key).map(|it| it.version).unwrap_or_default() >= version
                    })
                };
                let heard = async { known.wait_for(has_all).await.is_ok() };
                responder.reply(&timer.timeout(HEARING_WAIT, heard).await.unwrap_or(false));
            };
            host.spawn(confirming).detach();
        })
    }
}
