//! Refuses a command that comes from an earlier holder of a lock than one already seen.
//! `docs/write-a-layer.md` builds this layer step by step.

mod rows;
mod sweep;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::Task;
use stratum_stack::{
    Applied, Attachment, Context, DatasetId, Entry, FailureKind, Feature, Freed, Layer, LayerTxn,
    Proposal, Roles, Rule,
};

use crate::batching::Batching;
use crate::sessions::Sessions;

/// Attached to a command: it applies only if its dataset has seen no higher token for this lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    /// If its first four bytes are a dataset's ID, it is that one's, as from [`Fence::within`].
    pub lock: Bytes,
    /// Grows from each holder of the lock to the next.
    pub token: u64,
}

impl Attachment for Fence {
    type Layer = Fencing;
    const IS_DATASET_WIDE: bool = true;

    fn into_header(self) -> Self {
        self
    }
}

/// Keeps one row for each lock, until its dataset is dropped: the highest token that it has seen.
pub struct Fencing {
    /// It works while the layer is switched off, too.
    _sweeping: Task,
}

impl Fencing {
    pub fn new(context: Context<Self>) -> Self {
        Self { _sweeping: context.host().clone().spawn(sweep::keep_sweeping(context)) }
    }
}

impl Fence {
    /// A lock of one dataset's own, which is forgotten when that is dropped. Its ID begins the name.
    pub fn within(dataset: DatasetId, lock: &[u8], token: u64) -> Self {
        Self { lock: [&dataset.0.to_be_bytes(), lock].concat().into(), token }
    }
}

impl Layer for Fencing {
    const NAME: &'static str = "fencing";
    const RULES: &'static [Rule] = &[
        Batching::SEES_EACH_COMMAND,
        Sessions::ANSWERS_RETRIES_FIRST,
        Rule::Needs(Freed::SERVICE, "it asks for the space of a dropped dataset's locks"),
    ];
    type Header = Fence;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(fence) = proposal.detach::<Self>() {
                proposal.wrap::<Self>(&fence);
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, fence: Fence, rest: Entry) -> Applied {
        let bounds_locks = txn.has(Feature::FencingLocksAreBounded);
        if bounds_locks && sweep::is_of_dropped_dataset(txn, &fence.lock) {
            return sweep::apply(txn, &fence.lock, rest);
        }
        if fence.lock.is_empty() && !txn.is_disk_full() {
            rows::find_room(txn, &fence.lock)?;
        }
        let highest = rows::highest(txn, &fence.lock)?;
        // A fence with no command only asks that the token be at least its own.
        if fence.token < highest && !rest.bytes().is_empty() {
            let why = format!("the lock has passed to token {highest}; stop, or take it again");
            return rest.reject(txn, FailureKind::Superseded.because(why));
        }
        if fence.token > highest {
            // A new lock is new data, even if its command only deletes.
            if bounds_locks && highest == 0 && !rows::find_room(txn, &fence.lock)? {
                let why =
                    "the shard is out of disk space, and takes no new lock; delete data first";
                return rest.reject(txn, FailureKind::DiskFull.because(why));
            }
            rows::set_highest(txn, &fence.lock, fence.token)?;
        }
        rest.apply(txn)
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.switchable();
    }
}

/// A fence that only its command's shard hears of.
pub struct ShardLocal(pub Fence);

impl Attachment for ShardLocal {
    type Layer = Fencing;

    fn into_header(self) -> Fence {
        self.0
    }
}
