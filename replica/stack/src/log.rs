//! All that the stack needs of a log. It is declared here so that no database depends on a real
//! one, even indirectly.

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::Instant;
use stratum_types::{Entries, Mark, NodeId, Position};

use crate::{Failure, Format, LogSymptoms, Skip};

#[async_trait]
pub trait Log: Send + Sync {
    /// Adds an entry once, after those appended here before, or calls `failed`. It never waits:
    /// success shows by reading.
    fn append(&self, entry: Bytes, urgency: Urgency, failed: Box<dyn FnOnce(Failure) + Send>);

    /// Says that this node is gathering its next entry, and returns when that should come, to share
    /// a round with other nodes' entries. `overlaps` says that its last is still under way, and
    /// `is_patient` that no writer waits for one append in order to make the next.
    fn reserve_round(&self, last_append: Instant, _overlaps: bool, _is_patient: bool) -> Instant {
        last_append
    }

    /// Waits for committed entries at `from`, and returns at least one. It may be cancelled.
    async fn read_marked(&self, from: Position, bytes_max: usize) -> Result<Entries, Trimmed>;

    /// Like [`read_marked`](Self::read_marked), without the marks.
    async fn read(&self, from: Position, bytes_max: usize) -> Result<Vec<Bytes>, Trimmed> {
        Ok(self.read_marked(from, bytes_max).await?.payloads)
    }

    /// Committed entries after `from` that are trimmed, but are still on this node's own disk.
    async fn read_trimmed(&self, _from: Mark, _bytes_max: usize) -> Option<Entries> {
        None
    }

    /// The mark of `position`, by the chain that this node knows. It is known from the trim point on.
    fn mark_at(&self, position: Position) -> Option<Mark>;

    /// Waits until [`mark_at`](Self::mark_at) gives a different mark for that position, and the
    /// position is not trimmed.
    async fn until_mark_differs(&self, mark: Mark);

    /// Whether a recovery has left a gap after `position`. The entry there may then never have been
    /// committed, and the shard may go on from a store that lacks it.
    fn is_before_gap(&self, _position: Position) -> bool {
        false
    }

    /// Brings what this node knows of the chain, and of any recovery, up to date.
    async fn refresh(&self) -> Result<(), Failure>;

    /// Whether an operator's recovery has yet to choose the store that the shard goes on from.
    fn is_recovering(&self) -> bool;

    /// Says why no snapshot from that donor may replace this node's store just now, if none may.
    async fn check_store_may_go(&self, _donor: NodeId) -> Result<(), String> {
        Ok(())
    }

    /// How far this node knows the log to be committed.
    fn committed(&self) -> Position;

    /// Says that somebody here waits for commits, which a busy log may otherwise report a few
    /// milliseconds late. Appends and barriers do this by themselves.
    fn hurry(&self) {}

    /// A position past everything that was committed before this call.
    async fn barrier(&self) -> Result<Position, Failure>;

    /// Says why an append would be refused just now, if it would.
    fn check(&self) -> Result<(), Failure>;

    fn symptoms(&self) -> LogSymptoms {
        let (committed, trimmed) = (self.committed(), self.trimmed());
        let outage = self.check().err().map(|why| why.message);
        LogSymptoms { outage, committed, trimmed, ..LogSymptoms::default() }
    }

    /// Whether most of its servers do not answer this node. Servers that are gone are gone for every
    /// node, so they do not count.
    fn is_majority_silent(&self) -> bool {
        false
    }

    async fn trim(&self, before: Position) -> Result<(), Failure>;

    /// The first position still kept, as far as this node knows.
    fn trimmed(&self) -> Position;

    fn members(&self) -> Members;

    /// The skips that operators have given, as far as this node has heard. The list only grows.
    fn skips(&self) -> Vec<Skip>;

    /// If `skips` are all that there are, rules out any other before `until`, in one atomic step.
    /// If not, returns false, and [`skips`](Self::skips) then has the rest.
    async fn confirm(&self, until: Position, skips: &[Skip]) -> Result<bool, Failure>;

    /// The format that the next entry may raise the shard to. It never falls.
    fn cluster_format(&self) -> Format {
        Format::NEWEST
    }

    /// Whether the cluster has stopped waiting for a node to come back. It is a hint.
    fn is_given_up(&self, _node: NodeId) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A client's work, which is refused under overload.
    Normal,
    /// A layer's own small entry, which is not.
    Urgent,
}

/// The entries asked for are gone; only a snapshot leads past them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trimmed;

/// Who plays a log, as far as this node knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members {
    pub replicas: Vec<NodeId>,
    /// The nodes that store its live segment, or did until it went to an outside engine.
    pub servers: Vec<NodeId>,
    /// Where appends are cheapest, and so the place for work that one replica does for all.
    /// It is a hint: for a moment, two nodes may each believe that they lead.
    pub leader: NodeId,
    /// On how many disks the log keeps an entry before it counts as saved.
    pub quorum: usize,
}
