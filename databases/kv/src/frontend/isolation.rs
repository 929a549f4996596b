//! A node that is cut off hears of no changes. It sends its watchers away, and could still answer
//! serializable reads by rights that have been taken away.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;
use tonic::Status;

use super::local::{Local, ReadTotals};
use super::{Frontend, PATIENCE, Route};

/// How long it goes by the rights that it last knew.
const RIGHTS_KEPT_FOR: Duration = Duration::from_secs(30);

impl Local {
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
}

impl Frontend {
    /// For a caller whose rights or password could have been taken away.
    pub(super) async fn check_not_long_cut_off(&self) -> Result<(), Status> {
        let may_be_so = match &self.route {
            Route::Direct(local) => local.is_long_cut_off.load(Relaxed),
            Route::Gateway(gateway, _) => gateway.time_unconfirmed() >= RIGHTS_KEPT_FOR,
        };
        if may_be_so {
            Box::pin(self.ask(ReadTotals::Fresh)).await?;
        }
        Ok(())
    }

    /// Changes whenever watchers should go to another node, and closes with the frontend.
    pub(super) fn cut_offs(&self) -> watch::Receiver<()> {
        match &self.route {
            Route::Direct(local) => local.pinned.cut_offs(),
            Route::Gateway(gateway, _) => gateway.cut_offs(),
        }
    }

    /// Ends when those who renew leases should go to another node.
    pub(super) async fn until_cut_off(&self) {
        match &self.route {
            Route::Direct(local) => local.handle.replica().until_cut_off().await,
            Route::Gateway(gateway, _) => _ = gateway.cut_offs().changed().await,
        }
    }

    /// Ends when this node's replica is about to go. A gateway's clients do not notice that.
    pub(super) fn until_leaving(&self) -> impl Future<Output = ()> + Send + use<> {
        let replica = match &self.route {
            Route::Direct(local) => Some(local.handle.replica().clone()),
            Route::Gateway(..) => None,
        };
        async move {
            match replica {
                Some(replica) => replica.until_leaving().await,
                None => std::future::pending().await,
            }
        }
    }
}
