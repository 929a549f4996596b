//! The table store's gRPC frontend.
//!
//! Every call, unary or pipelined, goes through an `exchange`, which `checks` it and its caller's
//! `rights`, and finds its shard. Then it joins that shard's `reads`, or the stream's `writes`, or
//! is sent `forward` to a node with a replica. Its reply collects in the `outbox`. A `pipeline`
//! feeds one exchange from a stream, `service` is the gRPC methods, and `server` gathers them.
//! Calls that need more than one shard go `across` them. `json` makes the same calls for HTTP.
//!
//! Calls wait in a stream's `backlog`, for a thread in the `run_queue`, and, if they are large,
//! when they are `ready`. Gets of rows on the disk wait for `warming`. Each of those sheds when its
//! wait stays long, and what they hold is charged to the caller's account.

mod across;
mod backlog;
mod batch_get;
mod checks;
mod exchange;
mod forward;
mod health;
mod json;
mod outbox;
mod pipeline;
mod reads;
mod ready;
mod refreshes;
mod rights;
mod run_queue;
mod server;
mod service;
mod warming;
mod writes;

use std::sync::Arc;
use std::time::Duration;

pub use across::{Across, Relay};
pub use rights::needs;
pub use server::{Services, open};
use stratum_access::{Account, OverBudget};
use stratum_host::{Counter, Host, Task};
use stratum_serving::Directory;
use stratum_stack::{Failure, FailureKind};
use stratum_table_api::pb::{self, Code};

use self::forward::Forwarder;
use self::refreshes::Refreshes;
use self::run_queue::RunQueue;
use self::warming::Warming;
use crate::Table;

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
const PATIENCE: Duration = Duration::from_secs(3);
/// About what it takes to decode one field of a write, check it, and encode it again.
const FIELD_TIME: Duration = Duration::from_nanos(700);
/// Clients share a thread by turns. A step longer than this would make too long a turn, so it also
/// leaves the thread idle for as long.
const UNPACED_WORK_MAX: Duration = Duration::from_millis(20);

/// What all of a node's calls share.
struct Frontend {
    host: Host,
    directory: Arc<dyn Directory<Table>>,
    secret: Vec<u8>,
    forwarder: Forwarder,
    refreshes: Refreshes,
    across: Arc<Across>,
    _settling: Task,
    run_queue: RunQueue,
    warming: Warming,
    calls: Counter,
    failures: Counter,
    shed: Counter,
    cold_gets: Counter,
}

impl Frontend {
    fn new(host: Host, directory: Arc<dyn Directory<Table>>, secret: Vec<u8>) -> Self {
        let metrics = host.metrics();
        let across =
            Across::new(host.clone(), directory.clone(), forward::relay(&host, &directory));
        Self {
            _settling: host.spawn(across.clone().keep_settling()),
            across,
            calls: metrics.counter("table_calls", "Gets, scans and writes let in"),
            failures: metrics.counter("table_failures", "Calls answered with a failure"),
            shed: metrics.counter("table_shed", "Calls refused as overloaded"),
            cold_gets: metrics.counter("table_cold_gets", "Gets whose rows were not cached"),
            refreshes: Refreshes::start(host.clone(), directory.clone()),
            run_queue: RunQueue::default(),
            warming: Warming::default(),
            forwarder: Forwarder::new(&host),
            host,
            directory,
            secret,
        }
    }

    /// Comes before a step that cannot be interrupted, with an estimate of its `work`.
    async fn pace(&self, account: &Account, work: Duration) {
        if work > UNPACED_WORK_MAX {
            account.pace(&self.host, work).await;
        }
    }

    /// Must come before any answer that a table does not exist, which is a read like any other.
    async fn refresh_directory(&self) -> Result<(), pb::Failure> {
        patiently(&self.host, self.refreshes.next()).await
    }
}

/// Gives up on work that changes nothing, or may be done twice.
async fn patiently<T>(
    host: &Host,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, pb::Failure> {
    let late = |_| Code::Refused.because("the cluster did not answer in time; try another node");
    host.timeout(PATIENCE, work).await.map_err(late)?.map_err(translate)
}

fn translate(Failure { kind, message }: Failure) -> pb::Failure {
    let code = match kind {
        FailureKind::OutcomeUnknown => Code::OutcomeUnknown,
        FailureKind::Invalid | FailureKind::OverBudget => Code::Invalid,
        FailureKind::Unavailable
        | FailureKind::Moved
        | FailureKind::NoSuchDataset
        | FailureKind::DiskFull => Code::Refused,
        FailureKind::Overloaded | FailureKind::Postponed => Code::Overloaded,
        FailureKind::Expired => Code::SessionExpired,
        FailureKind::Superseded => Code::Fenced,
        FailureKind::Denied | FailureKind::OverQuota => Code::Denied,
    };
    code.because(message)
}

fn over_budget(why: OverBudget) -> pb::Failure {
    Code::Overloaded.because(why.to_string())
}

fn no_such_table(name: &str) -> pb::Failure {
    Code::NoSuchTable.because(format!("there is no table {name:?}; check the name, or create it"))
}
