//! The contract of the one place that needs consensus.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::{NodeId, sequence_number};
use tokio::sync::watch;

/// The most that a register's key and value may hold together.
pub const REGISTER_BYTES_MAX: usize = 1 << 20;

sequence_number! {
    /// Grows with every write to a register. Zero is a register that was never written.
    Version
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned {
    pub version: Version,
    pub value: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Swap {
    Done(Versioned),
    /// The register is no longer at the expected version, and holds this. That may be the work of
    /// an earlier attempt at this very swap.
    Lost(Versioned),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the MetaStore is unavailable: {0}")]
pub struct MetaError(pub String);

/// Named, versioned registers. It is off the data path: a healthy log never waits for it.
///
/// Calls ride out an election by themselves, and give up after a second or two.
#[async_trait]
pub trait MetaStore: Send + Sync {
    /// Linearizable.
    async fn read(&self, key: &str) -> Result<Versioned, MetaError>;

    /// Durably writes `value` if the register is still at `expected`. After an error the write
    /// may have happened, or may yet.
    async fn swap(&self, key: &str, expected: Version, value: Bytes) -> Result<Swap, MetaError>;

    /// The same, for a write that the watches of `nodes` should show as soon as possible.
    async fn swap_and_tell(
        &self,
        key: &str,
        expected: Version,
        value: Bytes,
        _nodes: &[NodeId],
    ) -> Result<Swap, MetaError> {
        self.swap(key, expected, value).await
    }

    /// The newest value that this node has heard of, starting from the unwritten one. It may lag
    /// and skip versions, but never goes back, and includes what this node's calls returned.
    fn watch(&self, key: &str) -> watch::Receiver<Versioned>;

    /// The node whose death would hold the MetaStore up for an election, as far as is known.
    fn leader(&self) -> Option<NodeId>;
}
