//! A node that is cut off hears of no change of rights, and could still answer serializable reads.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tonic::Status;

use super::{Frontend, PATIENCE};

/// How long it goes by the rights that it last knew.
const RIGHTS_KEPT_FOR: Duration = Duration::from_secs(30);
/// A cut that lasts is found again within half of this.
const HEALED_AFTER: Duration = Duration::from_millis(500);

impl Frontend {
    pub(super) async fn keep_checking_isolation(&self) {
        let replica = self.handle.replica();
        let until_found_again = || async {
            if self.host.timeout(HEALED_AFTER, replica.until_cut_off()).await.is_err() {
                self.is_cut_off.send_replace(false);
                replica.until_cut_off().await;
            }
        };
        loop {
            replica.until_cut_off().await;
            let since = self.host.now();
            self.is_cut_off.send_replace(true);
            while self.host.timeout(PATIENCE, until_found_again()).await.is_ok() {
                self.is_cut_off.send_replace(true);
                self.is_long_cut_off.store(self.host.now() - since >= RIGHTS_KEPT_FOR, Relaxed);
            }
            self.is_long_cut_off.store(false, Relaxed);
        }
    }

    /// Ends when it is next found to be cut off.
    pub(super) async fn next_cut_off(&self) {
        let mut is_cut_off = self.is_cut_off.subscribe();
        while is_cut_off.changed().await.is_ok() && !*is_cut_off.borrow() {}
    }

    /// For a caller whose rights or password could have been taken away.
    pub(super) async fn check_not_long_cut_off(&self) -> Result<(), Status> {
        if self.is_long_cut_off.load(Relaxed) {
            Box::pin(self.fresh_view()).await?;
        }
        Ok(())
    }
}
