//! Compacts old history unasked, as etcd's periodic compactor does.

use super::local::Local;
use crate::history::Totals;
use crate::machine::Command;

impl Local {
    /// How long history lasts is a node's setting, so a timer in the log cannot decide it. Every
    /// frontend does this by itself, and one that finds it done already proposes nothing.
    pub(super) async fn keep_compacting(&self) {
        let totals = || self.pinned.read_stale(Totals::load);
        while !self.settings.history.is_zero() {
            let then = totals().await;
            self.host.sleep(self.settings.history).await;
            if let (Ok(then), Ok(now)) = (then, totals().await)
                && then.revision > now.compacted.max(1)
                && let Err(why) = self.propose(None, Command::Compact(then.revision)).await
                // Another frontend has just done it.
                && why.code() != tonic::Code::OutOfRange
            {
                tracing::warn!("the key-value store's history is not compacted: {}", why.message());
            }
        }
    }
}
