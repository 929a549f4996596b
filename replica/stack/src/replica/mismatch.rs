//! What a replica does when its store's mark is not on the log's chain.
//!
//! Either the store comes from a history that the shard has left, or this node's copy of the chain
//! is out of date. Until that is settled the store does not play, serve, donate or ship, and nothing
//! is written to it.

use std::time::Duration;

use stratum_types::Mark;

use super::player::Stop;
use super::{Event, Replica, Shared, SnapshotCause};
use crate::{Fault, View};

const RECHECK_PAUSE: Duration = Duration::from_millis(100);

impl Shared {
    /// Whether the chain has another mark at that position. A store that is behind the trim point
    /// needs a snapshot whatever its history, so it is not compared.
    pub(super) fn is_mismatched(&self, mark: Mark) -> bool {
        self.log.mark_at(mark.position) != Some(mark) && mark.position >= self.log.trimmed()
    }
}

impl Replica {
    /// Has the layers load the store, unless its mark is not on the chain.
    pub(super) fn load_if_matched(&self) -> Result<View, Stop> {
        let mark = self.stored()?.mark();
        if self.shared.is_mismatched(mark) {
            Err(Stop::Mismatched(mark))
        } else {
            Ok(self.reload()?)
        }
    }

    /// Returns when the store should be loaded again, because it or the chain has changed.
    pub(super) async fn settle_mismatch(&self, mark: Mark) -> Result<(), Fault> {
        let (host, log) = (self.shared.peers.host(), &self.shared.log);
        host.mark("stack.mismatched");
        self.shared.stop(Event::Mismatched(mark));
        if !self.is_mismatch_final(mark).await {
            self.shared.stop(Event::Unloaded);
            return Ok(());
        }
        let why = format!("its store, at {mark}, is from a history that the log does not have");
        tracing::error!(shard = %self.shared.shard, "the replica must rebuild: {why}");
        host.mark("stack.store_of_another_history");
        // The store stays until a snapshot has come, and a recovery may choose it before that.
        let until_reconsidered = async {
            while mark.position < log.trimmed()
                || (self.shared.is_mismatched(mark) && !log.is_recovering())
            {
                host.sleep(RECHECK_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_rescued(SnapshotCause::BadStore(why)) => Ok(()),
            () = until_reconsidered => self.shared.rescue(|| Ok(())).await,
        }
    }

    /// Returns false once the mismatch has ended, and true once a chain that was read after this
    /// call began still shows it, with no recovery under way.
    async fn is_mismatch_final(&self, mark: Mark) -> bool {
        let log = &self.shared.log;
        while self.shared.is_mismatched(mark) {
            if !log.is_recovering() && log.refresh().await.is_ok() && !log.is_recovering() {
                return self.shared.is_mismatched(mark);
            }
            self.shared.peers.host().sleep(RECHECK_PAUSE).await;
        }
        false
    }
}
