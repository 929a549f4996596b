//! The table store's gRPC door.
//!
//! Every call, unary or pipelined, goes through an `exchange`, which `checks` it and its caller's `rights`, and finds its
//! shard. Then it joins that shard's `reads`, or the stream's `writes`, or is sent `forward` to a
//! node with a replica. Its reply collects in the `outbox`. A `pipeline` feeds one exchange from a
//! stream, `service` is the gRPC methods, and `server` gathers them.
//!
//! Calls wait in a stream's `backlog`, for a thread in the `run_queue`, and, if they are large,
//! when they are `ready`. Each of those sheds when its wait stays long, and a [`Budget`] bounds
//! memory. A stream that goes unread is ended.

mod backlog;
mod checks;
mod exchange;
mod forward;
mod health;
mod outbox;
mod pipeline;
mod reads;
mod ready;
mod refreshes;
mod rights;
mod run_queue;
mod server;
mod service;
mod writes;

use std::sync::Arc;
use std::time::Duration;

pub use rights::needs;
pub use server::routes;
use stratum_door::Budget;
use stratum_host::{Counter, Host};
use stratum_stack::{Directory, Failure, FailureKind};
use stratum_table_api::pb::{self, Code};

use self::forward::Forwarder;
use self::refreshes::Refreshes;
use self::run_queue::RunQueue;
use crate::Table;

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
const PATIENCE: Duration = Duration::from_secs(3);

/// What all of a node's calls share.
struct Door {
    host: Host,
    directory: Arc<dyn Directory<Table>>,
    secret: Vec<u8>,
    forwarder: Forwarder,
    refreshes: Refreshes,
    budget: Budget,
    run_queue: RunQueue,
    calls: Counter,
    failures: Counter,
    shed: Counter,
}

impl Door {
    fn new(host: Host, directory: Arc<dyn Directory<Table>>, secret: Vec<u8>) -> Self {
        let metrics = host.metrics();
        Self {
            calls: metrics.counter("table_calls", "Gets, scans and writes let in"),
            failures: metrics.counter("table_failures", "Calls answered with a failure"),
            shed: metrics.counter("table_shed", "Calls refused as overloaded"),
            refreshes: Refreshes::start(host.clone(), directory.clone()),
            budget: Budget::default(),
            run_queue: RunQueue::default(),
            forwarder: Forwarder::new(&host),
            host,
            directory,
            secret,
        }
    }

    /// Gives up on work that changes nothing.
    async fn patiently<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, pb::Failure> {
        let late =
            |_| Code::Refused.because("the cluster did not answer in time; try another node");
        self.host.timeout(PATIENCE, work).await.map_err(late)?.map_err(translate)
    }

    /// Must come before any answer that a table does not exist, which is a read like any other.
    async fn refresh_directory(&self) -> Result<(), pb::Failure> {
        self.patiently(self.refreshes.next()).await
    }
}

fn translate(Failure { kind, message }: Failure) -> pb::Failure {
    let code = match kind {
        FailureKind::OutcomeUnknown => Code::OutcomeUnknown,
        FailureKind::Invalid => Code::Invalid,
        FailureKind::Unavailable | FailureKind::Moved => Code::Refused,
        FailureKind::Overloaded => Code::Overloaded,
        FailureKind::Expired => Code::SessionExpired,
        FailureKind::Superseded => Code::Fenced,
    };
    code.because(message)
}

fn no_such_table(name: &str) -> pb::Failure {
    Code::NoSuchTable.because(format!("there is no table {name:?}; check the name, or create it"))
}
