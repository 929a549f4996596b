//! Where loglets come from.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::{LogId, NodeId};

use crate::{Chain, Loglet, LogletId, SegmentNumber, Unavailable};

/// All that a node needs in order to open a loglet. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogletConfig {
    /// Such as `native`, `local` or `etcd://host:port`.
    pub kind: String,
    /// The nodes that store the records. None do, for a loglet on an outside engine.
    pub servers: Vec<NodeId>,
    /// The node that orders the records.
    pub sequencer: Option<NodeId>,
    /// Whatever else this kind of loglet needs.
    pub details: Bytes,
}

/// What the next segment should have. The rest stays as it is, or is chosen to suit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub kind: Option<String>,
    /// For a log on an outside engine, who is to keep what it held before it went there.
    pub servers: Option<Vec<NodeId>>,
    pub sequencer: Option<NodeId>,
    /// Goes on without the servers that a seal is waiting for. Whatever only they hold is lost,
    /// even if it was acknowledged. Only an operator may ask for this.
    pub accept_loss: bool,
    /// Kept in the chain, for people.
    pub reason: String,
    /// Gives the next segment a salt, even if the live one has none. Builds before format 3 cannot
    /// read the chain after that.
    pub salted: bool,
    /// Ends a wait. Those of these nodes that are silent count as lost disks, and any minority of the
    /// disks may be lost. That loses nothing, unless older copies that nothing shows make it a majority.
    /// With `accept_loss`, only these may be silent.
    pub without: Option<BTreeSet<NodeId>>,
    /// Only this segment may be sealed, so a change that arrives late undoes no later one. Builds
    /// before format 4 cannot read it.
    pub replaces: Option<SegmentNumber>,
}

impl Change {
    /// Asks for a new segment, and nothing more.
    pub fn because(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), ..Self::default() }
    }

    /// Asks for a new segment, though these nodes are silent.
    pub fn resuming(without: BTreeSet<NodeId>, reason: impl Into<String>) -> Self {
        Self { without: Some(without), ..Self::because(reason) }
    }

    pub(crate) fn is_met_by(&self, chain: &Chain) -> bool {
        let (config, home) = (&chain.live().config, &chain.home().config);
        self.kind.as_ref().is_none_or(|kind| *kind == config.kind)
            && self.servers.as_ref().is_none_or(|servers| *servers == home.servers)
            && self.sequencer.is_none_or(|node| Some(node) == config.sequencer)
            && (!self.salted || chain.is_salted())
    }
}

/// Every kind of loglet that a node knows, for all of its logs.
#[async_trait]
pub trait LogletProvider: Send + Sync {
    /// Fails only if `config` makes no sense to this version of the program.
    fn open(&self, id: LogletId, config: &LogletConfig) -> Result<Arc<dyn Loglet>, Unavailable>;

    /// Proposes a loglet that would work now in place of `current`. If it needs a new sequencer,
    /// it tries not to pick `shunned`. Changes nothing that any log can see.
    async fn plan(
        &self,
        log: LogId,
        current: &LogletConfig,
        change: &Change,
        shunned: Option<NodeId>,
    ) -> Result<LogletConfig, Unavailable>;

    /// Is told of each newer chain, so that it can restore the copies of what the chain keeps and
    /// free the rest. It fails for good if this node holds committed entries that the chain lacks.
    fn adopt(&self, log: LogId, chain: Arc<Chain>) -> Result<(), Unavailable>;

    /// What this node must still do, in words, before it plays its full part in the log.
    fn backlog(&self, log: LogId) -> Option<String>;
}
