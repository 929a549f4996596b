//! A node that is cut off hears of no change of rights, and could still answer serializable reads.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tonic::Status;

use super::{Frontend, PATIENCE};

/// How long it goes by the rights that it last knew.
const RIGHTS_KEPT_FOR: Duration = Duration::from_secs(30);

impl Frontend {
    pub(super) async fn keep_checking_isolation(&self) {
        let replica = self.handle.replica();
        loop {
            replica.until_cut_off().await;
            let since = self.host.now();
            while self.host.timeout(PATIENCE, replica.until_cut_off()).await.is_ok() {
                self.is_long_cut_off.store(self.host.now() - since >= RIGHTS_KEPT_FOR, Relaxed);
            }
            self.is_long_cut_off.store(false, Relaxed);
        }
    }

    /// For a caller whose rights or password could have been taken away.
    pub(super) async fn check_not_long_cut_off(&self) -> Result<(), Status> {
        if self.is_long_cut_off.load(Relaxed) {
            Box::pin(self.fresh_view()).await?;
        }
        Ok(())
    }
}
