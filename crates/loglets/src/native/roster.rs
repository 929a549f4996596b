//! Who serves a segment, in which life, and so whose word counts.
//!
//! A disk that was put back to an older copy looks healthy, and has forgotten records, seals and
//! whole segments. Nothing on it can tell. But it takes a restart, so a segment records the life
//! of each server, and believes less of a server in any other.

use serde::{Deserialize, Serialize};
use stratum_log::LogletConfig;
use stratum_net::Peers;
use stratum_types::{Incarnation, NodeId, wire};

use super::KIND;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Roster {
    /// One of the servers. It orders records only in the life that is recorded for it.
    pub sequencer: NodeId,
    /// A server that was not there when the segment opened has no life recorded.
    pub servers: Vec<(NodeId, Option<Incarnation>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// In the recorded life. Only such a server takes appends and answers barriers.
    Trusted,
    /// Restarted, on what seems to be the same disk. It may have forgotten anything.
    Suspect,
    /// On another disk, or never recorded. What it lacks means nothing.
    Stranger,
}

impl Roster {
    pub fn of(config: &LogletConfig) -> Option<Self> {
        let lives: Vec<Option<Incarnation>> = wire::decode(&config.details).ok()?;
        let sequencer = config.sequencer.filter(|node| config.servers.contains(node))?;
        (config.kind == KIND && lives.len() == config.servers.len()).then(|| Self {
            sequencer,
            servers: config.servers.iter().copied().zip(lives).collect(),
        })
    }

    pub fn config(&self) -> LogletConfig {
        let (servers, lives): (_, Vec<_>) = self.servers.iter().copied().unzip();
        let (kind, details) = (KIND.into(), wire::encode(&lives));
        LogletConfig { kind, servers, sequencer: Some(self.sequencer), details }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.servers.iter().map(|(node, _)| *node)
    }

    /// The servers that have a life recorded.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.servers.iter().filter_map(|(node, life)| Some((*node, (*life)?)))
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes().any(|server| server == node)
    }

    pub fn recorded(&self, node: NodeId) -> Option<Incarnation> {
        self.members().find(|(member, _)| *member == node).map(|(_, life)| life)
    }

    pub fn majority(&self) -> usize {
        majority(self.servers.len())
    }

    pub fn standing(&self, node: NodeId, life: Incarnation) -> Standing {
        match self.recorded(node) {
            Some(recorded) if recorded == life => Standing::Trusted,
            Some(recorded) if recorded.disk == life.disk => Standing::Suspect,
            _ => Standing::Stranger,
        }
    }

    pub fn own_standing(&self, peers: &Peers) -> Standing {
        self.standing(peers.me(), peers.identity().incarnation)
    }

    pub fn is_sequencer(&self, node: NodeId, life: Incarnation) -> bool {
        node == self.sequencer && self.standing(node, life) == Standing::Trusted
    }

    /// Whether seals from these servers stop the segment, and show all that it committed.
    ///
    /// Any `n - majority + 1` servers include one of each majority. That one might be a suspect
    /// that has forgotten, so each suspect costs one more, up to the rollbacks tolerated. No more
    /// are needed if the sequencer is among them, since it knows what it committed.
    pub fn is_settled_by(
        &self,
        sealed: impl Iterator<Item = (NodeId, Incarnation)>,
        rollbacks_tolerated: usize,
    ) -> bool {
        let n = self.servers.len();
        // A server with no life recorded took no appends: it is as good as sealed, and empty.
        let (mut witnesses, mut suspects, mut vouched) = (n - self.members().count(), 0, false);
        for (node, life) in sealed {
            let standing = self.standing(node, life);
            witnesses += usize::from(standing != Standing::Stranger);
            suspects += usize::from(standing == Standing::Suspect);
            vouched |= self.is_sequencer(node, life);
        }
        let extra = if vouched { 0 } else { suspects.min(rollbacks_tolerated) };
        witnesses >= n.min(n - self.majority() + 1 + extra)
    }
}

pub(super) fn majority(servers: usize) -> usize {
    servers / 2 + 1
}

#[cfg(test)]
mod tests {
    use stratum_types::{BootId, DiskId};

    use super::*;

    /// One letter a server, the sequencer first: it answers `t`rusted, `s`uspect or `w`iped, or is
    /// silent (`-`), or was `a`bsent when the segment opened.
    fn settles(servers: &str, rollbacks_tolerated: usize) -> bool {
        let life = |disk, boot| Incarnation { disk: DiskId(disk), boot: BootId(boot) };
        let letters = || (1..).map(NodeId).zip(servers.chars());
        let recorded = letters().map(|(node, letter)| (node, (letter != 'a').then(|| life(0, 0))));
        let roster = Roster { sequencer: NodeId(1), servers: recorded.collect() };
        let sealed = letters().filter_map(|(node, letter)| match letter {
            't' => Some((node, life(0, 0))),
            's' => Some((node, life(0, 1))),
            'w' => Some((node, life(1, 1))),
            _ => None,
        });
        roster.is_settled_by(sealed, rollbacks_tolerated)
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
    fn each_tolerated_rollback_costs_a_server() {
        assert!(settles("--sss", 0));
        assert!(settles("-sttt", 2));
        assert!(!settles("-sstt", 2));
        assert!(settles("sssss", 2));
    }
}
