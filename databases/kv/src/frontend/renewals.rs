//! Lets the renewals of many clients share one round trip to the expiry leader.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tonic::Status;

use super::leases::{Renew, Renewed};
use super::{Frontend, no_leader};
use crate::history::LeaseId;

/// A stream that has more at once goes alone, at its client's expense.
const SHARED_LEASES_MAX: usize = 16;
const CALLERS_MAX: usize = 256;
/// While renewals overlap, the next batch gathers for so long for each caller of the last.
const PAUSE_PER_CALLER: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(20);

pub(super) struct Renewal {
    ids: Vec<LeaseId>,
    done: oneshot::Sender<Result<Renewed, Status>>,
}

impl Frontend {
    pub(super) async fn renew_together(&self, ids: Vec<LeaseId>) -> Result<Renewed, Status> {
        if ids.len() > SHARED_LEASES_MAX {
            return self.ask(Renew(ids)).await;
        }
        let (done, renewed) = oneshot::channel();
        let _ = self.renewals.send(Renewal { ids, done });
        renewed.await.unwrap_or_else(|_| Err(no_leader()))
    }

    /// A lone renewal waits for nothing.
    pub(super) async fn keep_renewing(
        self: Arc<Self>,
        mut arrivals: mpsc::UnboundedReceiver<Renewal>,
    ) {
        let mut batch = Vec::new();
        while arrivals.recv_many(&mut batch, CALLERS_MAX).await > 0 {
            let (callers, (ending, ended)) = (batch.len(), oneshot::channel::<()>());
            let renewing = self.clone().renew_batch(std::mem::take(&mut batch));
            self.host.spawn(async move { (renewing.await, drop(ending)).0 }).detach();
            if arrivals.len() < CALLERS_MAX {
                let pause = self.host.sleep((PAUSE_PER_CALLER * callers as u32).min(PAUSE_MAX));
                let _ = self.host.timeout(PAUSE_MAX, ended).await;
                if callers > 1 || !arrivals.is_empty() {
                    pause.await;
                }
            }
        }
    }

    async fn renew_batch(self: Arc<Self>, batch: Vec<Renewal>) {
        let ids = batch.iter().flat_map(|it| &it.ids).copied().collect();
        let mut outcome = self.ask(Renew(ids)).await;
        for Renewal { ids, done } in batch.into_iter().rev() {
            let own = outcome.as_mut().map_err(|why| why.clone()).map(|all| Renewed {
                revision: all.revision,
                ttls: all.ttls.split_off(all.ttls.len() - ids.len()),
            });
            let _ = done.send(own);
        }
    }
}
