//! Deletes this node's copies of a log that has been dropped for good.

use stratum_log::{LogletId, Offset, SegmentNumber};
use stratum_types::LogId;
use tokio::sync::oneshot;

use super::Copies;
use crate::storage::Write;

/// A log is erased by trimming away every segment that it could have. Those count as sealed, so a node
/// that has not heard of the drop gets neither a write nor a read confirmed here.
const PAST_ALL: SegmentNumber = SegmentNumber::MAX;

impl Copies {
    pub(super) fn is_erased(&self, log: LogId) -> bool {
        self.storage.first_kept(log) == PAST_ALL
    }

    /// Returns whether that is durable.
    pub async fn erase(&self, log: LogId) -> bool {
        if !self.is_erased(log) {
            let (loglet, (tell, told)) = (LogletId { log, segment: PAST_ALL }, oneshot::channel());
            let trim = Write::Trim { loglet, before: Offset::ZERO };
            self.storage.write(trim, |outcome| _ = tell.send(outcome.is_ok()));
            if told.await != Ok(true) {
                return false;
            }
        }
        // The copies stay in memory, since a seal takes a sequencer at its word on what it committed.
        if let Some(copies) = self.logs.lock().get_mut(&log) {
            copies.chain = None;
            copies.segments.values().for_each(|copy| copy.close());
            copies.keeper.note_new_chain();
        }
        true
    }
}
