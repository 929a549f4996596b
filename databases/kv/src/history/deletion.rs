//! A deletion of very many keys, which has taken effect and is still being written into the
//! history.
//!
//! Until a key's change is recorded, its row stays as it was, and this hides it. Watchers of those
//! keys wait, since a revision must reach them whole.

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, Txn};

use super::{Revision, Span, Stamp, Version};

const DELETION: &[u8] = b"d";

/// There is one at a time. Every command on a key reads it, so its span is short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion {
    pub span: Span,
    /// Its revision, and the index for the next of its changes.
    pub next: Stamp,
}

impl Deletion {
    pub fn load(state: &impl Read) -> Result<Option<Self>, Fault> {
        state.get_value(DELETION)
    }

    pub fn save(&self, txn: &mut Txn) {
        txn.put_value(DELETION, self);
    }

    pub fn erase(txn: &mut Txn) {
        txn.delete(DELETION);
    }

    /// Whether it ended this version, which is still in its key's row.
    pub fn hides(&self, key: &[u8], version: &Version) -> bool {
        version.modified.revision < self.next.revision && self.span.contains(key)
    }

    /// Whether the history from `revision` on lacks changes to keys in `span`.
    pub fn holds_up(&self, span: &Span, revision: Revision) -> bool {
        revision <= self.next.revision
            && (span.contains(&self.span.from) || self.span.contains(&span.from))
    }
}
