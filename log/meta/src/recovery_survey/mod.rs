//! What is left of a store that cannot go on by itself. A recovery survey asks nodes directly,
//! needs no leader and changes nothing. Its findings explain an outage, and an operator may
//! [`rebuild`] on them.

mod digests;
mod no_log;
mod rebuild;
mod surviving_state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_net::{Handler, Peers};
use stratum_types::{ClusterId, History, NodeId};

use self::digests::{BriefProbe, ReadValues, Values};
pub(crate) use self::rebuild::LEAP;
use self::surviving_state::SurvivingState;
use crate::MEMBERS_MAX;
use crate::client::{Client, Watches};
use crate::member::{MemberSlot, Occupancy, Standing};
use crate::reach::Reach;
use crate::refounding::{Awaited, Mode, Nodes, Survey, Verdict};
use crate::status::explain;

/// A copy whose versions are further behind is of an earlier rebuild, or too old to add anything. Two
/// rebuilds that know nothing of each other are this far apart for each second between them.
const WRITES_MISSED_MAX: u64 = 1_000_000;

#[derive(Serialize, Deserialize)]
struct ProbeReply {
    cluster: Option<ClusterId>,
    occupancy: Occupancy,
    has_leader: bool,
    surviving_state: Option<SurvivingState>,
    /// What its watches have heard, or it remembers. All of it was committed.
    heard: BTreeMap<String, Versioned>,
    adopted: History,
}

pub fn answer_probes(peers: &Peers, slot: Arc<MemberSlot>, watches: Arc<Watches>) -> [Handler; 2] {
    let owner = peers.owner().clone();
    let look = move || {
        let standing = slot.standing().borrow().clone();
        (!matches!(standing, Standing::Failed(_))).then(|| ProbeReply {
            cluster: owner.cluster(),
            occupancy: slot.occupancy(),
            has_leader: standing.is_current(),
            surviving_state: slot.contents().and_then(SurvivingState::of),
            heard: newest_of(&[&watches.known(), &watches.remembered.lock()]),
            adopted: slot.adopted_history(),
        })
    };
    let [brief, page] = std::array::from_fn(|_| look.clone());
    [
        peers.serve(move |_, BriefProbe, responder| {
            _ = brief().map(|it| responder.reply(&it.abridged()));
        }),
        peers.serve(move |_, wanted: ReadValues, responder| {
            _ = page().map(|it| responder.reply(&it.page(wanted)));
        }),
    ]
}

pub struct RecoverySurvey {
    peers: Peers,
    /// The members' IDs, votes and logs.
    survey: Survey,
    /// The highest that this node has heard of.
    term: u64,
    /// `None` for a node that did not answer.
    replies: BTreeMap<NodeId, Option<ProbeReply>>,
    /// Those that this node last heard of, or else its first seeds.
    presumed_members: Nodes,
    has_no_log: bool,
}

impl RecoverySurvey {
    pub(crate) async fn hold(client: &Client, others: &[NodeId], wait: Duration) -> Self {
        let peers = &client.peers;
        let survey = Survey::for_recovery(peers.clone(), client.directory.growth().clone());
        let term = client.directory.view().winner.map_or(0, |ballot| ballot.term);
        let mut recovery_survey = Self {
            peers: peers.clone(),
            survey,
            term,
            replies: BTreeMap::new(),
            presumed_members: Nodes::new(),
            has_no_log: false,
        };
        let mut nodes = client.directory.view().nodes();
        nodes.extend(client.seeds.iter().chain(others).copied().chain([peers.me()]));
        let mut values = Values::new();
        while !nodes.is_empty() {
            let probe = |node| peers.call_unless_down(node, BriefProbe, wait);
            let summon = async |&node| {
                (node, peers.host().timeout(wait, probe(node)).await.ok().and_then(Result::ok))
            };
            for (node, answer) in join_all(nodes.iter().map(summon)).await {
                let reply = match answer {
                    Some((reply, true)) => reply.filled(peers, node, &mut values).await,
                    answer => answer.map(|(reply, _)| reply),
                };
                recovery_survey.replies.insert(node, reply);
            }
            let roster = recovery_survey.best().into_iter().flat_map(|best| &best.registers.roster);
            roster.for_each(|(&node, address)| peers.suggest_address(node, address));
            nodes = recovery_survey
                .members()
                .filter(|it| !recovery_survey.replies.contains_key(it))
                .collect();
            // An empty node's seeds may be empty too. The members keep calling on one that they miss.
            if recovery_survey.best().is_none() {
                let is_new = |node: &NodeId| !recovery_survey.replies.contains_key(node);
                nodes.extend(peers.recent_callers().into_iter().filter(is_new));
            }
        }
        recovery_survey.survey_members(&client.seeds, wait).await;
        let mut members = client.directory.view().nodes();
        if members.is_empty() {
            members.extend(client.seeds.iter().take(MEMBERS_MAX));
        }
        recovery_survey.has_no_log = recovery_survey.presume_empty_log(&members).is_some();
        recovery_survey.presumed_members = members;
        recovery_survey
    }

    async fn survey_members(&mut self, seeds: &[NodeId], wait: Duration) {
        let (answered, silent): (Nodes, Nodes) =
            self.replies.keys().partition(|node| self.replies[node].is_some());
        self.survey.skip(silent);
        self.survey.ask(answered, wait).await;
        // A lone member's disk may be from before the store grew.
        if self.members().count() == 1 {
            let presumed = seeds.iter().copied().take(MEMBERS_MAX).chain(self.members());
            self.survey.require(Nodes::new(), presumed.collect());
        }
    }

    /// Whom the store needs in order to have a leader again.
    pub fn awaited(&self) -> Awaited {
        match self.survey.verdict(Mode::Unaided) {
            Verdict::Waits(awaited) if self.answers().all(|it| !it.has_leader) => awaited,
            _ => Awaited::default(),
        }
    }

    /// Why the store is down, naming the nodes concerned. `None` if some member has a leader, or
    /// if nobody who answered has ever held a store.
    pub fn outage(&self) -> Option<String> {
        self.best().filter(|_| self.answers().all(|it| !it.has_leader))?;
        Some(match self.awaited() {
            awaited if awaited.is_empty() => "the MetaStore has no leader yet".into(),
            awaited => format!("the MetaStore awaits {}", explain(&awaited)),
        })
    }

    /// The newest value of each register that anyone holds. Some may never have been committed, and
    /// some that were may be missing.
    pub fn registers(&self) -> BTreeMap<String, Versioned> {
        let mut registers = self.best().map(SurvivingState::values).unwrap_or_default();
        let heard = self.answers().map(|reply| &reply.heard);
        let newest = newest_of(&Vec::from_iter([&registers].into_iter().chain(heard)));
        registers.extend(newest);
        registers
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.replies.get(&node).is_some_and(Option::is_some)
    }

    /// The nodes that should be members.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.best().into_iter().flat_map(|best| best.registers.roster.keys().copied())
    }

    /// Two nodes that answered from different clusters. Only a blank node can hear from both.
    fn strangers(&self) -> Option<(NodeId, NodeId)> {
        let answers = self.replies.iter();
        let mut joined = answers.filter_map(|(&node, it)| Some((node, it.as_ref()?.cluster?)));
        let (first, cluster) = joined.next()?;
        joined.find(|(_, other)| *other != cluster).map(|(second, _)| (first, second))
    }

    fn answers(&self) -> impl Iterator<Item = &ProbeReply> {
        self.replies.values().flatten()
    }

    /// The latest of the logs that share most with the longest history.
    fn best(&self) -> Option<&SurvivingState> {
        let longest = self.answers().map(|it| &it.adopted).max_by_key(|it| it.generation())?;
        let logs = self.answers().filter_map(|it| it.surviving_state.as_ref());
        logs.max_by_key(|it| (it.history.shared_with(longest), it.last_log))
    }
}

/// The newest value of each register, and of equals the last. A copy from before a rebuild is left
/// out, since what that rebuild lost may have been made anew, at a lower version.
fn newest_of(copies: &[&BTreeMap<String, Versioned>]) -> BTreeMap<String, Versioned> {
    let top = |copy: &BTreeMap<_, Versioned>| copy.values().map(|it| it.version.0).max();
    let least = copies
        .iter()
        .filter_map(|copy| top(copy))
        .max()
        .map(|it| it.saturating_sub(WRITES_MISSED_MAX));
    let mut newest = BTreeMap::<_, Versioned>::new();
    for (key, register) in copies.iter().copied().filter(|copy| top(copy) >= least).flatten() {
        if newest.get(key).is_none_or(|held| held.version <= register.version) {
            newest.insert(key.clone(), register.clone());
        }
    }
    newest
}

#[cfg(test)]
mod tests {
    use stratum_log::Version;

    use super::*;

    fn copy(versions: &[(&str, u64)]) -> BTreeMap<String, Versioned> {
        let register = |version| Versioned { version: Version(version), ..Default::default() };
        BTreeMap::from_iter(versions.iter().map(|&(key, it)| (key.to_owned(), register(it))))
    }

    #[test]
    fn a_copy_from_before_a_rebuild_brings_nothing_back() {
        let (old, newer) = (copy(&[("kept", 1), ("lost", 1)]), copy(&[("kept", 2), ("anew", 3)]));
        assert_eq!(newest_of(&[&newer, &old]), copy(&[("kept", 2), ("lost", 1), ("anew", 3)]));
        let rebuilt = copy(&[("kept", LEAP + 1), ("anew", 1)]);
        assert_eq!(newest_of(&[&old, &rebuilt, &newer]), rebuilt);
    }

    /// A rebuild leaps by the clock, so it may leave the versions just short of any number.
    #[test]
    fn copies_of_one_history_all_count() {
        let (busy, quiet) = (("busy", 7 * LEAP + 5), ("quiet", 7 * LEAP - 5));
        assert_eq!(newest_of(&[&copy(&[busy]), &copy(&[quiet])]), copy(&[busy, quiet]));
    }
}
