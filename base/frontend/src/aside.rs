//! Work for a stream, which nothing polls while its client takes no replies.

use futures::future::BoxFuture;
use stratum_access::{Account, Charge, OverBudget};
use stratum_host::Host;
use tokio::sync::oneshot;

/// Runs `work` in a task, so that it ends, gives back any turn that it took, and has its result
/// charged, whether or not this is polled again. Dropping this stops it. A result that there is no
/// room for is dropped, so the work must change nothing.
pub fn run_aside<T: Send + 'static>(
    host: &Host,
    account: &Account,
    work: impl Future<Output = T> + Send + 'static,
    bytes_of: fn(&T) -> usize,
) -> impl Future<Output = Result<(T, Charge), OverBudget>> {
    // Boxed, or each future that it passes through would keep room for it.
    run_boxed(host, account, Box::pin(work), bytes_of)
}

async fn run_boxed<T: Send + 'static>(
    host: &Host,
    account: &Account,
    work: BoxFuture<'static, T>,
    bytes_of: fn(&T) -> usize,
) -> Result<(T, Charge), OverBudget> {
    let (payer, (done, result)) = (account.clone(), oneshot::channel());
    let _working = host.spawn(account.schedule(host, async move {
        let found = work.await;
        let _ = done.send(payer.try_hold(bytes_of(&found)).map(|charge| (found, charge)));
    }));
    match result.await {
        Ok(result) => result,
        // The task was dropped, which happens only as the node ends.
        Err(_) => std::future::pending().await,
    }
}
