//! Who serves a segment, in which incarnation, and so whose word counts.
//!
//! A disk that was put back to an older copy looks healthy, and has forgotten records, seals and
//! whole segments. Nothing on it can tell. But it takes a restart, so a segment records the
//! incarnation of each server, and believes less of a server in any other, unless its machine's
//! memory proves that it lost nothing.

use serde::{Deserialize, Serialize};
use stratum_log::LogletConfig;
use stratum_net::Peers;
use stratum_types::{BootId, Incarnation, NodeId, wire};

use super::KIND;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Membership {
    /// One of the servers. It orders records only in the incarnation that is recorded for it.
    pub sequencer: NodeId,
    /// A server that was down or had a bad disk when the segment opened has no incarnation
    /// recorded.
    pub servers: Vec<(NodeId, Option<Incarnation>)>,
}

/// What a server says of itself when a segment is to be sealed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Witness {
    pub incarnation: Incarnation,
    /// The earlier boots of which it is proven to hold all that they acknowledged.
    pub intact_since: Vec<BootId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// In the recorded incarnation. Only such a server takes appends and answers barriers.
    Trusted,
    /// Restarted, and has all that the recorded incarnation acknowledged. But it may have run on
    /// another machine in between, and forgotten a seal that it gave there.
    Intact,
    /// Restarted, on what seems to be the same disk. It may have forgotten anything.
    Suspect,
    /// On a disk that is known to have gone back since. What it holds is true, but what it lacks
    /// means nothing.
    RolledBack,
    /// On another disk, or never recorded. What it lacks means nothing.
    Stranger,
}

impl Membership {
    pub fn of(config: &LogletConfig) -> Option<Self> {
        let incarnations: Vec<Option<Incarnation>> = wire::decode(&config.details).ok()?;
        let sequencer = config.sequencer.filter(|node| config.servers.contains(node))?;
        (config.kind == KIND && incarnations.len() == config.servers.len()).then(|| Self {
            sequencer,
            servers: config.servers.iter().copied().zip(incarnations).collect(),
        })
    }

    pub fn config(&self) -> LogletConfig {
        let (servers, incarnations): (_, Vec<_>) = self.servers.iter().copied().unzip();
        let (kind, details) = (KIND.into(), wire::encode(&incarnations));
        LogletConfig { kind, servers, sequencer: Some(self.sequencer), details }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.servers.iter().map(|(node, _)| *node)
    }

    /// The servers that have an incarnation recorded.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.servers.iter().filter_map(|(node, incarnation)| Some((*node, (*incarnation)?)))
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes().any(|server| server == node)
    }

    pub fn recorded(&self, node: NodeId) -> Option<Incarnation> {
        self.members().find(|(member, _)| *member == node).map(|(_, incarnation)| incarnation)
    }

    pub fn majority(&self) -> usize {
        majority(self.servers.len())
    }

    pub fn standing(&self, node: NodeId, incarnation: Incarnation) -> Standing {
        match self.recorded(node) {
            Some(recorded) if recorded == incarnation => Standing::Trusted,
            Some(recorded) if recorded.disk == incarnation.disk => Standing::Suspect,
            Some(it) if it.disk.origin() == incarnation.disk.origin() => Standing::RolledBack,
            _ => Standing::Stranger,
        }
    }

    fn standing_in_a_seal(&self, node: NodeId, witness: &Witness) -> Standing {
        let is_proven = self.recorded(node).is_some_and(|Incarnation { boot, .. }| {
            boot.lineage() == witness.incarnation.boot.lineage()
                || witness.intact_since.contains(&boot)
        });
        match self.standing(node, witness.incarnation) {
            Standing::Suspect if is_proven => Standing::Intact,
            standing => standing,
        }
    }

    pub fn own_standing(&self, peers: &Peers) -> Standing {
        self.standing(peers.me(), peers.identity().incarnation)
    }

    pub fn is_sequencer(&self, node: NodeId, incarnation: Incarnation) -> bool {
        node == self.sequencer && self.standing(node, incarnation) == Standing::Trusted
    }

    /// Whether seals from these servers stop the segment, and show all that it committed.
    ///
    /// Any `n - majority + 1` servers include one of each majority. That one might be a suspect
    /// that has forgotten, so each suspect costs one more, up to the rollbacks tolerated. No more
    /// are needed if the sequencer is among them, since it knows what it committed.
    ///
    /// A server that is known to have gone back is no witness, but it accounts for one of the
    /// rollbacks tolerated. If all have, an operator has put the whole cluster back, and it goes on.
    pub fn is_settled_by<'a>(
        &self,
        sealed: impl Iterator<Item = (NodeId, &'a Witness)>,
        rollbacks_tolerated: usize,
    ) -> bool {
        let n = self.servers.len();
        // A server with no incarnation recorded took no appends: it is as good as sealed, and
        // empty.
        let (mut witnesses, mut suspects, mut vouched) = (n - self.members().count(), 0, false);
        let mut rolled_back = 0;
        for (node, witness) in sealed {
            let standing = self.standing_in_a_seal(node, witness);
            witnesses += usize::from(standing != Standing::Stranger);
            suspects += usize::from(standing == Standing::Suspect);
            rolled_back += usize::from(standing == Standing::RolledBack);
            vouched |= self.is_sequencer(node, witness.incarnation);
        }
        if vouched || rolled_back == n {
            return witnesses >= self.witnesses_needed(0);
        }
        let extra = rolled_back + suspects.min(rollbacks_tolerated.saturating_sub(rolled_back));
        witnesses >= self.witnesses_needed(extra).max(self.witnesses_needed(0) + rolled_back)
    }

    /// Whether the servers that are not `silent` could still settle it after they all restarted.
    pub fn can_do_without(
        &self,
        silent: impl Fn(NodeId) -> bool,
        rollbacks_tolerated: usize,
    ) -> bool {
        let lost = self.members().filter(|(node, _)| silent(*node)).count();
        self.servers.len() - lost >= self.witnesses_needed(rollbacks_tolerated)
    }

    fn witnesses_needed(&self, forgetful: usize) -> usize {
        let n = self.servers.len();
        n.min(n - self.majority() + 1 + forgetful)
    }
}

pub(super) fn majority(servers: usize) -> usize {
    servers / 2 + 1
}

#[cfg(test)]
mod tests {
    use stratum_types::DiskId;

    use super::*;

    /// One letter a server, the sequencer first: it answers `t`rusted, `i`ntact, `s`uspect,
    /// `r`olled back or `w`iped, or is silent (`-`), or was `a`bsent when the segment opened.
    fn settles(servers: &str, rollbacks_tolerated: usize) -> bool {
        let incarnation = |disk, boot| Incarnation { disk: DiskId(disk), boot: BootId(boot) };
        let letters = || (1..).map(NodeId).zip(servers.chars());
        let recorded =
            letters().map(|(node, letter)| (node, (letter != 'a').then(|| incarnation(0, 0))));
        let membership = Membership { sequencer: NodeId(1), servers: recorded.collect() };
        let witness =
            |incarnation, since| Witness { incarnation, intact_since: vec![BootId(since)] };
        let sealed = Vec::from_iter(letters().filter_map(|(node, letter)| match letter {
            't' => Some((node, witness(incarnation(0, 0), 9))),
            'i' => Some((node, witness(incarnation(0, 1), 0))),
            's' => Some((node, witness(incarnation(0, 2), 1))),
            'r' => Some((node, witness(incarnation(DiskId(0).after_rollback(0).0, 1), 9))),
            'w' => Some((node, witness(incarnation(1, 1), 0))),
            _ => None,
        }));
        membership.is_settled_by(sealed.iter().map(|(node, it)| (*node, it)), rollbacks_tolerated)
    }

    #[test]
    fn a_majority_settles_a_segment_unless_some_of_it_may_have_forgotten() {
        for enough in ["--ttt", "-sttt", "-ssss", "ts--s", "-aat-", "aaaaa", "s", "sss"] {
            assert!(settles(enough, 1), "{enough}");
        }
        for too_few in ["---tt", "--stt", "--wtt", "-wstt", "tt---", "s-t-t", "-aas-", "w", "-ss"] {
            assert!(!settles(too_few, 1), "{too_few}");
        }
    }

    #[test]
    fn an_intact_server_needs_no_extra_witness_but_cannot_vouch() {
        assert!(settles("--itt", 1) && settles("iii--", 1) && settles("-it", 1));
        assert!(!settles("is-t-", 1) && !settles("---it", 1));
    }

    #[test]
    fn a_server_that_is_known_to_have_gone_back_is_no_witness() {
        for enough in ["-rsss", "srrss", "trr--", "srs", "raas-", "rrrrr", "r"] {
            assert!(settles(enough, 1), "{enough}");
        }
        for too_few in ["-rrii", "rrrii", "-rraa", "-rt", "rrrr-"] {
            assert!(!settles(too_few, 1), "{too_few}");
        }
        assert!(!settles("--rtt", 0) && !settles("-rsss", 2));
    }

    #[test]
    fn each_tolerated_rollback_costs_a_server() {
        assert!(settles("--sss", 0));
        assert!(settles("-sttt", 2));
        assert!(!settles("-sstt", 2));
        assert!(settles("sssss", 2));
    }
}
