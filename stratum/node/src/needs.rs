//! Which paths are open to callers who do not administer the cluster. A path that is not listed
//! here is closed to them, so that one added later is no side frontend.

use stratum_access::{Need, Needs, Right};
use stratum_stack::Database;
use stratum_table::Table;

use super::config::Port;

pub(super) fn on(port: Port) -> Needs {
    match port {
        Port::Http => http,
        Port::Table => table,
        Port::Etcd => stratum_kv::frontend::needs,
        _ => |_| None,
    }
}

/// List only paths that change nothing, whatever the method, or that ask the permit themselves.
fn http(path: &str) -> Option<Need> {
    match path.split('/').collect::<Vec<_>>()[1..] {
        ["healthz" | "readyz" | ""] | ["console", _] => Some(Need::Certificate),
        ["v1", "sessions" | "tree" | "instances"] => Some(Need::Certificate),
        ["v1", "tables", ..] | ["v1", "transactions"] => Some(Need::Database(Table::NAME)),
        ["v1", "top" | "traffic"] | ["v1", "traffic", _] => Some(Need::Cluster(Right::Read)),
        ["metrics"] | ["v1", "status" | "history"] | ["v1", "shards", _, "chain" | "figures"] => {
            Some(Need::Cluster(Right::Read))
        }
        _ => None,
    }
}

fn table(path: &str) -> Option<Need> {
    stratum_table::frontend::needs(path).or_else(|| stratum_log_service::frontend::needs(path))
}
