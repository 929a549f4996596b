//! Tells status which databases are closed for an import.

use std::time::Duration;

use stratum_cluster::{Instance, Node};
use stratum_host::Task;
use stratum_import::{Importable, Progress};
use stratum_stack::Handle;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// So that status is healthy soon after the import has ended.
const LOOK_EVERY_WHILE_CLOSED: Duration = Duration::from_millis(50);

pub(super) async fn keep_reporting<D: Importable>(
    node: &Node,
    instance: &Instance,
    replica: Handle<D>,
) {
    let is_closed = async || {
        let Ok(view) = replica.read_stale() else { return false };
        let progress = node.host().unblock(move || Progress::load(&view)).await;
        matches!(progress, Ok(Some(Progress { phase: Some(_), .. })))
    };
    loop {
        while !is_closed().await {
            node.host().tick(LOOK_EVERY).await;
        }
        let (reporter, name) = (node.clone(), format!("{} {:?}", D::NAME, instance.name));
        node.frontend_health().importing.insert(name.clone());
        let _reported =
            Task::stopped_by(move || _ = reporter.frontend_health().importing.remove(&name));
        while is_closed().await {
            node.host().sleep(LOOK_EVERY_WHILE_CLOSED).await;
        }
    }
}
