//! The table store's gRPC frontend.
//!
//! Every call, unary or pipelined, goes through an `exchange`, which `checks` it and its caller's
//! `rights`, and hands it to the serving path as one of the `reads`, `writes` or `transactions`. Its reply collects
//! in the `outbox`. A `pipeline` feeds one exchange from a stream, `service` is the gRPC methods,
//! and `server` gathers them. `tables` has the calls that concern a whole table, and `watch` is one
//! more. `global` has all that a global index adds to those. `json` makes the same calls for HTTP.
//! `claims` keeps a caller's own request IDs apart, and `restoring` fills a table from a backup.

mod batch_get;
mod checks;
mod claims;
mod exchange;
mod global;
mod json;
mod kinds;
mod metering;
mod outbox;
mod pipeline;
mod plain_get;
mod plain_look_up;
mod plain_put;
mod reads;
mod restoring;
mod rights;
mod server;
mod service;
mod tables;
mod transactions;
mod watch;
mod writes;

use std::sync::Arc;
use std::time::Duration;

pub use restoring::Restorer;
pub use rights::needs;
pub use server::{Services, call_alone, open, open_without_port};
use stratum_host::{Counter, Host};
use stratum_serving::Served;
use stratum_stack::{Dataset, Failure, FailureKind};
use stratum_table_api::pb::{self, Code};
pub use tables::Tables;

use self::global::writes::Terms;
use self::reads::Read;
use crate::Table;

/// About what it takes to decode one field of a write, check it, and encode it again.
const FIELD_TIME: Duration = Duration::from_nanos(700);

/// What all of a node's calls share.
struct Frontend {
    host: Host,
    secret: Vec<u8>,
    served: Served<Table>,
    tables: Tables,
    failures: Counter,
    shed: Counter,
}

impl Frontend {
    fn new(served: Served<Table>, secret: Vec<u8>) -> Self {
        let (host, served) = (served.host().clone(), served.metered_by_frontend());
        let metrics = host.metrics();
        Self {
            tables: Tables::new(served.clone()),
            failures: metrics.counter("table_failures", "Calls answered with a failure"),
            shed: metrics.counter("table_shed", "Calls refused as overloaded"),
            served: served.answering::<Read>().transacting(),
            host,
            secret,
        }
    }
}

async fn find(served: &Served<Table>, name: &str) -> Result<Arc<Dataset>, pb::Failure> {
    served.find(name).await.map_err(translate)?.ok_or_else(|| no_such_table(name))
}

fn translate(Failure { kind, message }: Failure) -> pb::Failure {
    let code = match kind {
        FailureKind::OutcomeUnknown => Code::OutcomeUnknown,
        FailureKind::Invalid | FailureKind::OverBudget => Code::Invalid,
        FailureKind::Overloaded | FailureKind::Postponed => Code::Overloaded,
        FailureKind::Expired => Code::SessionExpired,
        FailureKind::Superseded => Code::Fenced,
        FailureKind::Denied | FailureKind::OverQuota => Code::Denied,
        // A call for a table that was dropped is among these, since another may have its name.
        _ => Code::Refused,
    };
    code.because(message)
}

fn no_such_table(name: &str) -> pb::Failure {
    Code::NoSuchTable.because(format!("there is no table {name:?}; check the name, or create it"))
}
