//! Which right each call takes. The node that a client calls asks; a node that it forwards to
//! takes its word.

use stratum_access::{Keys, Need, Permit, Resource, Right};
use stratum_stack::Database;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::{Code, Failure, Fence};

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
                | "Transact"
                | "LookUp"
                | "CreateGlobalIndex"
                | "DropGlobalIndex"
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
        // Each row that it finds is left out unless the caller may read that.
        Request::LookUp(look_up) => return table(permit, Right::Read, &look_up.table, Keys::Any),
        Request::Write(write) | Request::ConditionalWrite(write) => {
            fence(permit, &write.table, &write.fence)?;
            Right::Write
        }
        Request::Transact(transaction) => {
            fence(permit, request.table(), &transaction.fence)?;
            return transaction.parts.iter().try_for_each(|part| {
                let right = if part.has_changes() { Right::Write } else { Right::Read };
                table(permit, right, &part.table, Keys::One(part.partition()))
            });
        }
    };
    table(permit, right, request.table(), Keys::One(request.partition()))
}

/// A high token shuts out all who use the lock, so its name counts as a key.
fn fence(permit: &Permit, name: &str, fence: &Option<Fence>) -> Result<(), Failure> {
    fence.iter().try_for_each(|it| table(permit, Right::Write, name, Keys::One(it.lock.as_bytes())))
}

/// For when the answer refuses no call, and so is not to be logged.
#[inline]
pub(super) fn may_read(permit: &Permit, name: &str, keys: Keys) -> bool {
    permit.allows(Right::Read, Resource { database: Table::NAME, name, keys })
}

/// Likewise.
#[inline]
pub(super) fn may_write(permit: &Permit, name: &str, keys: Keys) -> bool {
    permit.allows(Right::Write, Resource { database: Table::NAME, name, keys })
}

#[inline]
pub(super) fn table(permit: &Permit, right: Right, name: &str, keys: Keys) -> Result<(), Failure> {
    let checked = permit.check(right, Resource { database: Table::NAME, name, keys });
    checked.map_err(|denied| Code::Denied.because(denied.to_string()))
}
