//! Sends a gRPC client away, so that none of its calls fails or is left in doubt.
//!
//! Some clients give up on their open calls at GOAWAY, and the others read on. So no call runs while
//! GOAWAY is on its way. Those that have begun are answered before it. Later ones are held until the
//! client has answered a ping that follows it, and so has shown that it reads on.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use h2::{Ping, PingPong};
use stratum_host::Host;
use tokio::sync::watch;
use tonic::Status;

/// How long GOAWAY is held back for open calls, since some may never end. A relay passes the client's
/// bytes on for longer.
const OPEN_CALLS_WAIT: Duration = Duration::from_millis(500);
const OPEN_CALLS_CHECK: Duration = Duration::from_millis(2);
const HOLD_MAX: Duration = OPEN_CALLS_WAIT.saturating_add(Duration::from_millis(250));

/// Of one connection.
#[derive(Default)]
pub(crate) struct Draining {
    /// Each open call that came before the drain has a clone.
    pub open: Arc<()>,
    /// Made on demand, since few connections ever drain.
    reads_on: OnceLock<watch::Sender<bool>>,
}

impl Draining {
    pub async fn until_time_for_goaway(&self, host: &Host) {
        let deadline = host.now() + OPEN_CALLS_WAIT;
        while Arc::strong_count(&self.open) > 1 && host.now() < deadline {
            host.sleep(OPEN_CALLS_CHECK).await;
        }
    }

    /// GOAWAY must be queued already.
    pub async fn release_held_calls(&self, pings: &mut PingPong) -> Result<(), h2::Error> {
        // The answer to an earlier ping proves nothing, and must be taken first.
        while pings.send_ping(Ping::opaque()).is_err() {
            poll_fn(|context| pings.poll_pong(context)).await?;
        }
        poll_fn(|context| pings.poll_pong(context)).await?;
        self.reads_on.get_or_init(Default::default).send_replace(true);
        Ok(())
    }

    /// Ends when a call that came during the drain may run, or must be refused.
    pub fn hold(&self, host: &Host) -> impl Future<Output = Result<(), Status>> + use<> {
        let (host, mut reads_on) =
            (host.clone(), self.reads_on.get_or_init(Default::default).subscribe());
        async move {
            match host.timeout(HOLD_MAX, async { reads_on.wait_for(|it| *it).await.is_ok() }).await
            {
                Ok(true) => Ok(()),
                _ => {
                    Err(Status::unavailable("this node is stopping, and did nothing; try another"))
                }
            }
        }
    }
}
