//! The table store's gRPC frontend.
//!
//! Every call, unary or pipelined, goes through an `exchange`, which `checks` it and its caller's
//! `rights`, and hands it to the serving path as one of the `reads` or `writes`. Its reply collects
//! in the `outbox`. A `pipeline` feeds one exchange from a stream, `service` is the gRPC methods,
//! and `server` gathers them. Calls that need more than one shard go `across` them. `json` makes
//! the same calls for HTTP.

mod across;
mod batch_get;
mod checks;
mod exchange;
mod forward;
mod health;
mod json;
mod outbox;
mod pipeline;
mod reads;
mod refreshes;
mod rights;
mod server;
mod service;
mod writes;

use std::sync::Arc;
use std::time::Duration;

pub use across::{Across, Relay};
pub use rights::needs;
pub use server::{Services, open};
use stratum_access::OverBudget;
use stratum_host::{Counter, Host, Task};
use stratum_serving::{Directory, PATIENCE, Served};
use stratum_stack::{Dataset, Failure, FailureKind};
use stratum_table_api::pb::{self, Code};

use self::reads::Read;
use crate::Table;

/// About what it takes to decode one field of a write, check it, and encode it again.
const FIELD_TIME: Duration = Duration::from_nanos(700);

/// What all of a node's calls share.
struct Frontend {
    host: Host,
    directory: Arc<dyn Directory<Table>>,
    secret: Vec<u8>,
    served: Served<Table>,
    across: Arc<Across>,
    _settling: Task,
    failures: Counter,
    shed: Counter,
}

impl Frontend {
    fn new(served: Served<Table>, directory: Arc<dyn Directory<Table>>, secret: Vec<u8>) -> Self {
        let host = served.host().clone();
        let metrics = host.metrics();
        let across =
            Across::new(host.clone(), directory.clone(), forward::relay(&host, &directory));
        Self {
            _settling: host.spawn(across.clone().keep_settling()),
            across,
            failures: metrics.counter("table_failures", "Calls answered with a failure"),
            shed: metrics.counter("table_shed", "Calls refused as overloaded"),
            served: served.answering::<Read>(),
            host,
            directory,
            secret,
        }
    }
}

async fn find(served: &Served<Table>, name: &str) -> Result<Arc<Dataset>, pb::Failure> {
    served.find(name).await.map_err(translate)?.ok_or_else(|| no_such_table(name))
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
    };
    code.because(message)
}

fn over_budget(why: OverBudget) -> pb::Failure {
    Code::Overloaded.because(why.to_string())
}

fn no_such_table(name: &str) -> pb::Failure {
    Code::NoSuchTable.because(format!("there is no table {name:?}; check the name, or create it"))
}
