//! Ends a large deletion, or a lease, that lost its timer in the first format.

use std::time::Duration;

use stratum_stack::{Feature, View};

use super::local::Local;
use crate::machine::{Command, may_be_stuck};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Local {
    /// Nothing that begins in the second format loses its timer, so one look or one command in that
    /// format settles it. To resume what is not stuck does no harm.
    pub(super) async fn resume_what_is_stuck(&self) {
        let look = |view: &View| Ok((view.has(Feature::KvDeletionIsOwnJob), may_be_stuck(view)?));
        loop {
            let is_settled = match self.pinned.read_stale(look).await {
                // Only this replica's own entries are sure to be in the format that it names.
                Ok((_, true))
                    if self.handle.replica().format().has(Feature::KvDeletionIsOwnJob) =>
                {
                    self.pinned.propose(&Command::Resume).await.is_ok()
                }
                seen => matches!(seen, Ok((true, false))),
            };
            if is_settled {
                return;
            }
            self.host.sleep(RETRY_PAUSE).await;
        }
    }
}
