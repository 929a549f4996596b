//! Sends a gRPC client away, so that none of its calls fails or is left in doubt.
//!
//! Some clients give up on their open calls at GOAWAY, and the others read on. So no call runs while
//! GOAWAY is on its way. Those that have begun are answered before it. Later ones are held until the
//! client has answered a ping that follows it, and so has shown that it reads on. After that, or if it
//! does not answer, no call is taken. The connection ends once the client has all that it is owed.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use h2::{Ping, PingPong};
use stratum_host::Host;
use tokio::sync::watch;
use tonic::Status;

/// How long GOAWAY is held back for open calls, since the next ones wait behind it.
const OPEN_CALLS_WAIT: Duration = Duration::from_millis(500);
const OPEN_CALLS_CHECK: Duration = Duration::from_millis(2);
/// For a client to answer a ping, or to close its side. An idle one may read nothing for long.
pub(crate) const CLIENT_WAIT: Duration = Duration::from_millis(750);

/// A call keeps this until its answer has been sent, or has turned out to be an endless stream.
pub(crate) type Owed = Arc<()>;

/// Of one connection.
#[derive(Default)]
pub(crate) struct Draining {
    /// For the calls that came before the drain, and for those that came during it.
    early: Owed,
    late: Owed,
    /// Whether the client reads on, once that is known. Made on demand, since few connections ever drain.
    reads_on: OnceLock<watch::Sender<Option<bool>>>,
}

impl Draining {
    pub fn owe(&self, is_late: bool) -> Owed {
        if is_late { self.late.clone() } else { self.early.clone() }
    }

    pub async fn until_time_for_goaway(&self, host: &Host) {
        let _ = host.timeout(OPEN_CALLS_WAIT, until_paid(host, &self.early)).await;
    }

    /// GOAWAY must be queued already. Ends when the connection may be dropped.
    pub async fn see_off(&self, host: &Host, pings: &mut PingPong) {
        let reads_on = answers_ping(host, pings).await;
        self.reads_on.get_or_init(Default::default).send_replace(Some(reads_on));
        if reads_on || is_owed(&self.early) || is_owed(&self.late) {
            until_paid(host, &self.early).await;
            until_paid(host, &self.late).await;
            answers_ping(host, pings).await;
        }
    }

    /// Ends when a call that came during the drain may run, or must be refused.
    pub fn hold(&self) -> impl Future<Output = Result<(), Status>> + use<> {
        let mut reads_on = self.reads_on.get_or_init(Default::default).subscribe();
        let is_in_time = reads_on.borrow().is_none();
        async move {
            match is_in_time
                && reads_on.wait_for(Option::is_some).await.is_ok_and(|it| *it == Some(true))
            {
                true => Ok(()),
                false => Err(stopping()),
            }
        }
    }
}

/// For a call, or the rest of a stream's calls, that a node does not take since it is stopping.
pub fn stopping() -> Status {
    Status::unavailable("this node is stopping, and did nothing; try another")
}

fn is_owed(calls: &Owed) -> bool {
    Arc::strong_count(calls) > 1
}

async fn until_paid(host: &Host, calls: &Owed) {
    while is_owed(calls) {
        host.sleep(OPEN_CALLS_CHECK).await;
    }
}

/// If so, the client has read all that was sent before.
async fn answers_ping(host: &Host, pings: &mut PingPong) -> bool {
    let pinging = async {
        // The answer to an earlier ping proves nothing, and must be taken first.
        while pings.send_ping(Ping::opaque()).is_err() {
            poll_fn(|context| pings.poll_pong(context)).await?;
        }
        poll_fn(|context| pings.poll_pong(context)).await
    };
    host.timeout(CLIENT_WAIT, pinging).await.is_ok_and(|it| it.is_ok())
}
