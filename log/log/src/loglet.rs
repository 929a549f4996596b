//! The contract of one segment's log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use stratum_host::Instant;
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::{Awaited, Offset, Record, Unavailable};

/// One node's handle on one segment's log.
///
/// Only [`seal`](Self::seal), and reading after it, must survive failures. Anything else may stop
/// working for good, so long as the loglet says so in its [`condition`](Self::condition).
#[async_trait]
pub trait Loglet: Send + Sync {
    /// Hands records over, without waiting. One handle's records enter once each and in order, and
    /// only a seal can lose any: then it loses all the later ones too. Read to learn which entered.
    fn append(&self, records: Vec<Record>);

    /// Says that this node is gathering its next append, and returns when that should come, to share
    /// a round with other nodes' appends. `overlaps` says that its last is still under way, and
    /// `is_patient` that no writer waits for one append in order to make the next.
    fn reserve_round(&self, last_append: Instant, _overlaps: bool, _is_patient: bool) -> Instant {
        last_append
    }

    /// How far this node knows the records to be committed: durable, and inside every end that
    /// `seal` can return. It keeps up with the loglet by itself.
    fn committed(&self) -> watch::Receiver<Offset>;

    /// Says that somebody on this node waits for commits. Otherwise a busy loglet may save work by
    /// reporting them a few milliseconds late. It holds for a fraction of a second, and is cheap.
    fn hurry(&self) {}

    /// Whether this node has received records that it does not know to be committed.
    fn has_uncommitted(&self) -> bool {
        false
    }

    /// One or more records from the start of `range`, about `bytes_max` of them at most. The
    /// range must be committed, or lie inside the end that the chain records.
    async fn read(
        &self,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable>;

    /// Proves that no seal had finished when the call began, and returns a bound on all that was
    /// committed by then. Unless the loglet is sealed, it will commit that far.
    async fn check_tail(&self) -> Result<Offset, Unavailable>;

    /// Lets go of the records below `before`, which are committed.
    fn trim(&self, before: Offset);

    /// Fails if a seal begun now could not be finished. Changes nothing.
    async fn check_sealable(&self, without: Option<&BTreeSet<NodeId>>) -> Result<(), Unavailable>;

    /// Stops the loglet for good, and returns an end: all that is or will be committed lies below
    /// it, and all that lies below it is durable. Anyone may call this at any time, and two callers
    /// may be given different ends. The one that gets into the chain is the truth.
    ///
    /// Given `without`, it [resumes](crate::Change::without): those servers may stay silent.
    async fn seal(&self, without: Option<&BTreeSet<NodeId>>) -> Result<Offset, Unavailable>;

    /// Whom a seal begun now would wait for. Changes nothing.
    async fn awaited(&self) -> Awaited {
        Awaited::default()
    }

    /// For when `seal` waits for something that will never come back. The end may fall short.
    /// Given `without`, it fails if any other server is silent.
    async fn seal_accepting_loss(
        &self,
        _without: Option<&BTreeSet<NodeId>>,
    ) -> Result<Offset, Unavailable> {
        self.seal(None).await
    }

    fn condition(&self) -> watch::Receiver<Condition>;
}

/// How a loglet looks from this node. It decides when to act, never what is true.
///
/// Many nodes see the same trouble at once. Each is given a different `turn`, which is how long
/// to leave it to the others, so that usually only one acts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    #[default]
    Sound,
    /// It works, but a new segment would do better.
    Impaired { why: String, turn: Duration },
    /// It will commit nothing more, and needs replacing.
    Halted { why: String, turn: Duration },
    /// This node can neither use it nor replace it.
    OutOfReach(Unavailable),
}
