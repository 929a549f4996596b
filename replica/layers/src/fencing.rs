//! Refuses a command that comes from an earlier holder of a lock than one already seen.
//! `docs/write-a-layer.md` builds this layer step by step.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Applied, Attachment, Context, Entry, FailureKind, Layer, LayerTxn, Proposal, Read, Roles, Rule,
};

use crate::batching::Batching;
use crate::sessions::Sessions;

/// Attached to a command: it applies only if this shard has seen no higher token for this lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub lock: Bytes,
    /// Grows from each holder of the lock to the next.
    pub token: u64,
}

impl Attachment for Fence {
    type Layer = Fencing;

    fn into_header(self) -> Self {
        self
    }
}

/// Keeps one row for each lock, for ever: the highest token that it has seen.
pub struct Fencing;

impl Fencing {
    pub fn new(_: Context<Self>) -> Self {
        Self
    }
}

impl Layer for Fencing {
    const NAME: &'static str = "fencing";
    const RULES: &'static [Rule] = &[Batching::SEES_EACH_COMMAND, Sessions::ANSWERS_RETRIES_FIRST];
    type Header = Fence;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(fence) = proposal.detach::<Self>() {
                proposal.wrap::<Self>(&fence);
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, fence: Fence, rest: Entry) -> Applied {
        let highest = txn.get_value(&fence.lock)?.unwrap_or(0);
        if fence.token < highest {
            let why = format!("the lock has passed to token {highest}; stop, or take it again");
            return rest.reject(txn, FailureKind::Superseded.because(why));
        }
        if fence.token > highest {
            txn.put_value(&fence.lock, &fence.token);
        }
        rest.apply(txn)
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.switchable();
    }
}
