//! The virtual log, as a stack sees it.

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::Instant;
use stratum_log::{AppendError, Chain, Unavailable, VirtualLog};
use stratum_net::{Health, Peers};
use stratum_stack::{
    DiskQuota, Failure, FailureKind, Feature, Format, Log, LogSymptoms, Members, QuotaGroups, Skip,
    Trimmed, Urgency,
};
use stratum_types::{Entries, LogId, Mark, NodeId, Position};
use tokio::sync::watch;

use crate::Node;
use crate::placement::{COPIES, majority};
use crate::recovery::GAP;

pub(super) struct ShardLog {
    pub node: Node,
    pub shard: LogId,
    pub log: VirtualLog,
    pub replicas: watch::Receiver<Vec<NodeId>>,
    pub peers: Peers,
}

#[async_trait]
impl Log for ShardLog {
    fn append(&self, entry: Bytes, urgency: Urgency, failed: Box<dyn FnOnce(Failure) + Send>) {
        let on_outcome = |outcome: Result<Position, AppendError>| {
            if let Err(error) = outcome {
                failed(append_failure(error));
            }
        };
        match urgency {
            Urgency::Normal => self.log.append(entry, on_outcome),
            Urgency::Urgent => self.log.append_urgent(entry, on_outcome),
        }
    }

    fn reserve_round(&self, last_append: Instant, overlaps: bool, is_patient: bool) -> Instant {
        self.log.reserve_round(last_append, overlaps, is_patient)
    }

    async fn read_marked(&self, from: Position, bytes_max: usize) -> Result<Entries, Trimmed> {
        self.log.read_marked(from, bytes_max).await.map_err(|_| Trimmed)
    }

    async fn read_trimmed(&self, from: Mark, bytes_max: usize) -> Option<Entries> {
        self.node.loglets().read_trimmed(self.shard, from, bytes_max, self.is_recovering()).await
    }

    fn mark_at(&self, position: Position) -> Option<Mark> {
        self.log.chain().mark_at(position)
    }

    async fn until_mark_differs(&self, mark: Mark) {
        let differs = |chain: &Chain| {
            mark.position >= chain.trimmed() && chain.mark_at(mark.position) != Some(mark)
        };
        self.log.until_chain(differs).await;
    }

    fn is_before_gap(&self, position: Position) -> bool {
        is_before_gap(position, self.log.committed())
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.log.refresh().await.map_err(unavailable)?;
        let record = self.node.read_shard(self.shard).await;
        record.map(drop).map_err(|why| FailureKind::Unavailable.because(why.to_string()))
    }

    fn is_recovering(&self) -> bool {
        self.node.is_recovering(self.shard, &self.log.chain())
    }

    async fn check_store_may_go(&self, donor: NodeId) -> Result<(), String> {
        let replica = self.node.replica(self.shard).ok_or("the replica is starting or leaving")?;
        let Ok(store) = replica.stored_state().await else { return Ok(()) };
        if store.position == Position::ZERO {
            return Ok(());
        }
        self.node.check_snapshot_may_replace(self.shard, &store, donor).await
    }

    fn committed(&self) -> Position {
        self.log.committed()
    }

    fn hurry(&self) {
        self.log.hurry();
    }

    async fn barrier(&self) -> Result<Position, Failure> {
        self.log.barrier().await.map_err(unavailable)
    }

    fn check(&self) -> Result<(), Failure> {
        self.log.outage().map_or(Ok(()), |why| Err(unavailable(why)))
    }

    fn symptoms(&self) -> LogSymptoms {
        let stall = self.node.hosted().borrow().get(&self.shard).and_then(|it| it.stall.clone());
        symptoms_of(&self.log, stall)
    }

    fn is_majority_silent(&self) -> bool {
        let chain = self.log.chain();
        let servers = &chain.live().config.servers;
        let silent =
            servers.iter().filter(|&&it| self.peers.health_if_watched(it) == Health::Silent);
        silent.count() > servers.len() / 2
    }

    async fn trim(&self, before: Position) -> Result<(), Failure> {
        self.log.trim(before).await.map_err(unavailable)
    }

    fn trimmed(&self) -> Position {
        self.log.trimmed()
    }

    fn skips(&self) -> Vec<Skip> {
        self.node.map().shards.get(&self.shard).map_or(Vec::new(), |record| record.skips.clone())
    }

    async fn confirm(&self, until: Position, skips: &[Skip]) -> Result<bool, Failure> {
        let confirmed = self.node.confirm_applied(self.shard, until, skips).await;
        confirmed.map_err(|why| FailureKind::Unavailable.because(why.to_string()))
    }

    fn cluster_format(&self) -> Format {
        self.node.format()
    }

    fn is_given_up(&self, node: NodeId) -> bool {
        self.node.map().roll.lost.contains(&node)
    }

    fn members(&self) -> Members {
        let (chain, replicas) = (self.log.chain(), self.replicas.borrow().clone());
        let live = &chain.live().config;
        let sequencer = live.sequencer.filter(|sequencer| replicas.contains(sequencer));
        // A sequencer that dies is replaced. With none, leading falls to the first who answers.
        let up = replicas.iter().copied().filter(|&node| !self.peers.health(node).is_down());
        let mut in_line = sequencer.into_iter().chain(up);
        let serving = in_line.clone().find(|&it| !self.node.has_stepped_down(self.log.id(), it));
        let leader = serving.or_else(|| in_line.next()).unwrap_or(NodeId(u32::MAX));
        let servers = &chain.home().config.servers;
        Members {
            leader,
            quorum: quorum(live.servers.len(), replicas.len()),
            servers: if servers.is_empty() { &replicas } else { servers }.clone(),
            replicas,
        }
    }
}

pub(super) fn symptoms_of(log: &VirtualLog, stall: Option<String>) -> LogSymptoms {
    let status = log.status();
    LogSymptoms {
        outage: log.outage().map(|why| why.0),
        stall,
        backlog: (!status.current).then(|| status.awaiting.unwrap_or_default()),
        committed: log.committed(),
        trimmed: log.trimmed(),
    }
}

impl Node {
    /// The map may lag behind `chain`, or be ahead of it.
    pub(crate) fn is_recovering(&self, shard: LogId, chain: &Chain) -> bool {
        chain.is_doubted() || chain.has_gap() || self.map().is_recovering(shard)
    }

    /// A shard needs room on a quorum of its log servers, and on as many replicas in order to trim.
    pub(super) async fn survey_disks(
        self,
        quota: DiskQuota,
        log: VirtualLog,
        replicas: watch::Receiver<Vec<NodeId>>,
    ) {
        let groups = || {
            let (servers, replicas) =
                (log.chain().live().config.servers.clone(), replicas.borrow());
            let quorum = quorum(servers.len(), replicas.len());
            QuotaGroups { groups: vec![servers, replicas.clone()], quorum }
        };
        quota.run(self.peers(), groups).await;
    }

    /// The groups whose room no table may take: the MetaStore's members, and each instance's servers and replicas.
    pub(crate) fn coordination_groups(&self) -> Vec<Vec<NodeId>> {
        if !self.format().has(Feature::NodesGuardTheirDisks) {
            return Vec::new();
        }
        let (members, map) = (self.meta().status().members, self.map());
        let instances = map.shards.values().filter(|it| it.purpose.has_instance());
        let groups = instances.map(|it| it.placement()).flat_map(|it| [it.servers, it.replicas]);
        groups.chain([members]).collect()
    }
}

/// Unlike `Chain::has_gap`, this still holds once the gap is trimmed away.
pub(super) fn is_before_gap(position: Position, committed: Position) -> bool {
    position + GAP / 2 <= committed
}

/// An outside engine has no servers. It is trusted to be as safe as five of our own would be, so
/// what is trimmed from it must be in three stores too, if there are that many.
fn quorum(servers: usize, replicas: usize) -> usize {
    if servers == 0 { replicas.clamp(1, majority(COPIES)) } else { majority(servers) }
}

fn append_failure(error: AppendError) -> Failure {
    let kind = match error {
        AppendError::TooLarge(_) => FailureKind::Invalid,
        AppendError::Overloaded => FailureKind::Overloaded,
        AppendError::Unavailable(_) => FailureKind::Unavailable,
        AppendError::OutcomeUnknown => FailureKind::OutcomeUnknown,
    };
    kind.because(error.to_string())
}

fn unavailable(why: Unavailable) -> Failure {
    append_failure(why.into())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_log_on_an_outside_engine_is_trimmed_only_on_three_stores_word() {
        assert_eq!([1, 3, 5, 40].map(|replicas| super::quorum(0, replicas)), [1, 3, 3, 3]);
    }
}
