//! Which right each call takes. The node that a client calls asks; a node that it forwards to
//! takes its word.

use stratum_access::{Keys, Need, Permit, Resource, Right};
use stratum_stack::Database;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::{Code, Failure};

use crate::Table;

/// The methods that ask the permit themselves, or tell nothing. Any other is for administrators.
pub fn needs(path: &str) -> Option<Need> {
    let (service, method) = path.strip_prefix('/')?.split_once('/')?;
    match service {
        "stratum.table.v1.TableStore" => matches!(
            method,
            "CreateTable"
                | "OpenSession"
                | "Routes"
                | "Get"
                | "Scan"
                | "Write"
                | "ConditionalWrite"
                | "Pipeline"
                | "ListTables"
                | "DescribeTable"
                | "DropTable"
                | "CreateIndex"
                | "DropIndex"
                | "ConfigureFeed"
                | "BatchGet"
                | "ScanTable"
                | "QueryIndex"
                | "Watch"
        )
        .then_some(Need::Database(Table::NAME)),
        "grpc.health.v1.Health"
        | "grpc.reflection.v1.ServerReflection"
        | "grpc.reflection.v1alpha.ServerReflection" => Some(Need::Certificate),
        _ => None,
    }
}

/// The request must have passed `checks`, which keep a write to one partition.
#[inline]
pub(super) fn call(permit: &Permit, request: &Request) -> Result<(), Failure> {
    let right = match request {
        Request::Get(_) | Request::Scan(_) => Right::Read,
        Request::Write(write) | Request::ConditionalWrite(write) => {
            // A high token shuts out all who use the lock, so its name counts as a key.
            if let Some(fence) = &write.fence {
                table(permit, Right::Write, &write.table, Keys::One(fence.lock.as_bytes()))?;
            }
            Right::Write
        }
    };
    table(permit, right, request.table(), Keys::One(request.partition()))
}

/// For when the answer refuses no call, and so is not to be logged.
#[inline]
pub(super) fn may_read(permit: &Permit, name: &str, keys: Keys) -> bool {
    permit.allows(Right::Read, Resource { database: Table::NAME, name, keys })
}

#[inline]
pub(super) fn table(permit: &Permit, right: Right, name: &str, keys: Keys) -> Result<(), Failure> {
    let checked = permit.check(right, Resource { database: Table::NAME, name, keys });
    checked.map_err(|denied| Code::Denied.because(denied.to_string()))
}
