//! Hearing from every node without calling each. One node of each group, its *speaker*, asks the
//! others, and passes on what has changed since it last spoke.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Peers, Request};
use stratum_types::{LogId, NodeId};

use super::groups::Group;
use super::report::{AskReports, Reports};
use super::{DiskHealth, FrontendHealth, Report};
use crate::Node;

/// What a speaker is given on top of the time that it may wait for its group.
const SPEAKING_TIME: Duration = Duration::from_millis(100);
const SPEAKERS_MAX: usize = 3;
/// Enough to find two of them late.
const HEDGING_TIME: Duration = Duration::from_millis(200);

/// The reports of the nodes that answered.
type Answers = BTreeMap<NodeId, Reports>;

/// Names one of a speaker's answers.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Edition(u64);

#[derive(Serialize, Deserialize)]
struct AskGroup {
    nodes: Vec<NodeId>,
    wait: Duration,
    known: Option<Edition>,
}

impl Message for AskGroup {
    const NAME: &'static str = "cluster.group";
    const IS_ROUTINE: bool = true;
}

impl Request for AskGroup {
    type Reply = Amendment;
}

#[derive(Serialize, Deserialize)]
struct Amendment {
    edition: Edition,
    /// False if the speaker no longer has the edition that was known, and starts from nothing.
    is_to_known: bool,
    /// `None` for a node that has stopped answering.
    changed: Vec<(NodeId, Option<Reports>)>,
}

/// What the nodes last said. Keep it, and taking it again costs only what has changed.
#[derive(Default)]
pub(crate) struct Census {
    groups: BTreeMap<Group, Heard>,
}

#[derive(Default)]
struct Heard {
    answers: Answers,
    /// Where they came from, unless each node was asked directly.
    source: Option<(NodeId, Edition)>,
}

impl Census {
    /// Gives each of `nodes` `wait` to answer, and is done in a little over twice that, unless a large cluster is overloaded.
    pub async fn take(&mut self, peers: &Peers, nodes: &[NodeId], wait: Duration) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        nodes.iter().for_each(|&node| groups.entry(Group::of(node)).or_default().push(node));
        let hearings = groups.into_iter().map(|(group, nodes)| {
            let before = self.groups.remove(&group).unwrap_or_default();
            async move { (group, before.renew(peers, nodes, wait).await) }
        });
        self.groups = join_all(Vec::from_iter(hearings)).await.into_iter().collect();
    }

    /// Does without speakers, for when they may not know where their groups are.
    pub async fn take_directly(peers: &Peers, nodes: &[NodeId], wait: Duration) -> Self {
        let mut census = Self::default();
        for (node, reports) in ask_each(peers, nodes, wait).await {
            census.groups.entry(Group::of(node)).or_default().answers.insert(node, reports);
        }
        census
    }

    /// A node that did not may only be cut off from its group's speaker.
    pub fn has_answered(&self, node: NodeId) -> bool {
        self.disk_of(node).is_some()
    }

    pub fn disk_of(&self, node: NodeId) -> Option<&DiskHealth> {
        Some(&self.groups.get(&Group::of(node))?.answers.get(&node)?.disk)
    }

    pub fn frontends_of(&self, node: NodeId) -> Option<&FrontendHealth> {
        Some(&self.groups.get(&Group::of(node))?.answers.get(&node)?.frontends)
    }

    /// For each shard, the word of each node that has it.
    pub fn reports(&self) -> BTreeMap<LogId, BTreeMap<NodeId, &Report>> {
        let mut by_shard = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&node, reports) in self.groups.values().flat_map(|heard| &heard.answers) {
            for (&shard, report) in &reports.shards {
                by_shard.entry(shard).or_default().insert(node, report);
            }
        }
        by_shard
    }
}

impl Heard {
    async fn renew(mut self, peers: &Peers, nodes: Vec<NodeId>, wait: Duration) -> Self {
        if !nodes.contains(&peers.me()) {
            // To ask each directly takes many connections, just when the cluster is in trouble.
            let (speakers_max, slowdown) =
                if peers.is_cluster_large() { (SPEAKERS_MAX, peers.slowdown()) } else { (1, 1) };
            let limit = (wait + SPEAKING_TIME) * slowdown;
            let ask = |speaker| {
                let known = self.source.filter(|&(last, _)| last == speaker).map(|(_, it)| it);
                let question = AskGroup { nodes: nodes.clone(), wait, known };
                peers.call(speaker, &question, limit).map(move |it| Some((speaker, it.ok()?)))
            };
            let speakers = self.choose_speakers(peers, &nodes, speakers_max);
            let asking =
                peers.host().timeout(limit + HEDGING_TIME, peers.ask_in_turn(speakers, ask));
            if let Ok(Some((speaker, amendment))) = asking.await {
                self.amend(speaker, amendment);
                return self;
            }
        }
        Self { answers: ask_each(peers, &nodes, wait).await, source: None }
    }

    /// The first that are known to answer, since those already talk to the others as their relays.
    fn choose_speakers(&self, peers: &Peers, nodes: &[NodeId], count: usize) -> Vec<NodeId> {
        let may_answer = nodes.iter().filter(|&&node| !peers.health_if_watched(node).is_down());
        let mut speakers = Vec::from_iter(may_answer.copied());
        speakers.sort_by_key(|node| !self.answers.contains_key(node));
        speakers.truncate(count);
        speakers
    }

    fn amend(&mut self, speaker: NodeId, amendment: Amendment) {
        if !amendment.is_to_known {
            self.answers.clear();
        }
        for (node, reports) in amendment.changed {
            match reports {
                Some(reports) => self.answers.insert(node, reports),
                None => self.answers.remove(&node),
            };
        }
        self.source = Some((speaker, amendment.edition));
    }
}

impl Node {
    pub(crate) fn speak_for_group(&self) -> Handler {
        let (peers, last_spoken) = (self.peers().clone(), Arc::new(Mutex::new(None)));
        self.peers().serve(move |_, AskGroup { nodes, wait, known }, responder| {
            let (asking, last_spoken) = (peers.clone(), last_spoken.clone());
            let speaking = async move {
                let answers = ask_each(&asking, &nodes, wait).await;
                let edition = Edition(asking.host().random());
                let last = last_spoken.lock().replace((edition, answers.clone()));
                let before = last.filter(|&(last, _)| Some(last) == known).map(|(_, it)| it);
                let is_to_known = before.is_some();
                let changed = differences(&before.unwrap_or_default(), answers);
                responder.reply(&Amendment { edition, is_to_known, changed });
            };
            peers.host().spawn(speaking).detach();
        })
    }
}

async fn ask_each(peers: &Peers, nodes: &[NodeId], wait: Duration) -> Answers {
    let may_answer = nodes.iter().filter(|&&node| !peers.health_if_watched(node).is_down());
    let calls = may_answer.map(|&node| {
        let call = peers.call(node, &AskReports, wait);
        async move { Some((node, call.await.ok()?)) }
    });
    join_all(calls).await.into_iter().flatten().collect()
}

fn differences(before: &Answers, now: Answers) -> Vec<(NodeId, Option<Reports>)> {
    let lost = before.keys().filter(|node| !now.contains_key(node));
    let mut changed = Vec::from_iter(lost.map(|&node| (node, None)));
    let news = now.into_iter().filter(|(node, reports)| before.get(node) != Some(reports));
    changed.extend(news.map(|(node, reports)| (node, Some(reports))));
    changed
}
