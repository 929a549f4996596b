//! The metrics that etcd's own dashboards and alerts read, for `/metrics` at an instance's port.

use std::fmt::{Display, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use stratum_cluster::Node;
use stratum_host::{Counter, Host};
use stratum_kv::frontend::{Frontend, MethodCounts, Traffic};
use stratum_kv::pb;
use stratum_stack::{Priority, Replica};
use tonic::Code;

use super::http::{PROMETHEUS_TEXT, metrics_page};
use super::shared_pages::shared;

/// A gateway that hears from no replica for so long has no leader.
const STATUS_WAIT: Duration = Duration::from_secs(2);
/// An election takes about as long.
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct EtcdMetrics {
    node: Node,
    frontend: Arc<Frontend>,
    /// A gateway has none.
    replica: Option<Replica>,
    leader_changes: Counter,
}

impl EtcdMetrics {
    pub fn new(node: &Node, frontend: &Arc<Frontend>, replica: Option<Replica>) -> Self {
        let (node, frontend) = (node.clone(), frontend.clone());
        Self { node, frontend, replica, leader_changes: Counter::default() }
    }

    pub fn route(&self, threads: &Host) -> Router {
        Router::new().route("/metrics", shared(threads, get(serve))).with_state(self.clone())
    }

    /// As in etcd, the first leader counts.
    pub async fn keep_counting_leaders(&self) {
        let (Some(replica), mut last) = (&self.replica, None) else {
            return std::future::pending().await;
        };
        loop {
            let leader = replica.check_writable().ok().map(|()| replica.members().leader);
            if leader.is_some() && std::mem::replace(&mut last, leader) != leader {
                self.leader_changes.inc();
            }
            self.node.host().tick(LOOK_EVERY).await;
        }
    }

    fn add_state(&self, page: &mut Page, status: Option<pb::StatusResponse>) {
        let has_leader = status.as_ref().is_some_and(|it| it.leader != 0);
        page.gauge("etcd_server_has_leader", "1 if it can take writes", u8::from(has_leader));
        let (Some(replica), Some(status)) = (&self.replica, status) else { return };
        let header = status.header.unwrap_or_default();
        let is_leader = u8::from(status.leader == header.member_id);
        page.gauge("etcd_server_is_leader", "1 if it leads the shard", is_leader);
        let changes = self.leader_changes.get();
        page.counter("etcd_server_leader_changes_seen_total", "Leaders that it has seen", changes);
        let id = format!("server_id=\"{:x}\"", header.member_id);
        page.family("etcd_server_id", "gauge", "Its ID as a member", [(id, 1)]);
        let version = format!("server_version=\"{}\"", status.version);
        page.family("etcd_server_version", "gauge", "Which etcd it acts as", [(version, 1)]);

        let (committed, applied) = (status.raft_index, status.raft_applied_index);
        page.gauge("etcd_server_proposals_committed_total", "Entries in the log", committed);
        page.gauge("etcd_server_proposals_applied_total", "Those that it has applied", applied);
        page.gauge("etcd_debugging_mvcc_current_revision", "The latest revision", header.revision);
        for name in ["etcd_mvcc_db_total_size_in_bytes", "etcd_mvcc_db_total_size_in_use_in_bytes"]
        {
            page.gauge(name, "Of the keys and values of all versions", status.db_size);
        }
        if let Some(quota) = self.node.quota(replica.shard()) {
            let room = quota.room(Priority::Coordination, self.node.host().now());
            let help = "That size, and what the disks still take";
            page.gauge(
                "etcd_server_quota_backend_bytes",
                help,
                room.saturating_add_signed(status.db_size),
            );
        }
    }
}

async fn serve(State(metrics): State<EtcdMetrics>) -> impl IntoResponse {
    let asking = metrics.node.host().timeout(STATUS_WAIT, metrics.frontend.status(pb::Empty {}));
    let (own, status) = futures::join!(metrics_page(&metrics.node), asking);
    let mut page = Page(String::new());
    metrics.add_state(&mut page, status.ok().and_then(Result::ok));
    page.add_traffic(metrics.frontend.traffic());
    let syncs = "stratum_storage_commit_seconds";
    for line in own.lines().filter(|line| line.contains(syncs)) {
        page.add_line(line.replace(syncs, "etcd_disk_wal_fsync_duration_seconds"));
    }
    ([(header::CONTENT_TYPE, PROMETHEUS_TEXT)], page.0 + &own)
}

struct Page(String);

impl Page {
    fn add_traffic(&mut self, traffic: &Traffic) {
        let (pending, failed) = (traffic.proposals_pending.get(), traffic.proposals_failed.get());
        self.gauge("etcd_server_proposals_pending", "Writes that await their answers", pending);
        self.counter("etcd_server_proposals_failed_total", "Writes that got none", failed);
        let (received, sent) = (traffic.bytes_received.get(), traffic.bytes_sent.get());
        self.counter("etcd_network_client_grpc_received_bytes_total", "Of requests", received);
        self.counter("etcd_network_client_grpc_sent_bytes_total", "Of answers", sent);

        // Ends are read first, so that no more calls have ended than begun.
        let ended = traffic.methods().flat_map(|(path, counts)| {
            let shown = counts.ended().filter(|&(code, count)| count > 0 || is_always_shown(code));
            let labels = labels_of(path, counts);
            shown.map(move |(code, count)| {
                (format!("grpc_code=\"{}\",{labels}", name_of(code)), count)
            })
        });
        self.family("grpc_server_handled_total", "counter", "Calls that have ended", ended);
        let started = traffic.methods().map(|(path, it)| (labels_of(path, it), it.started()));
        self.family("grpc_server_started_total", "counter", "Calls that have begun", started);
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "gauge", help, [(String::new(), value)]);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, "counter", help, [(String::new(), value)]);
    }

    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        self.add_line(format_args!("# HELP {name} {help}.\n# TYPE {name} {kind}"));
        for (labels, value) in samples {
            match labels.is_empty() {
                true => self.add_line(format_args!("{name} {value}")),
                false => self.add_line(format_args!("{name}{{{labels}}} {value}")),
            }
        }
    }

    fn add_line(&mut self, line: impl Display) {
        writeln!(self.0, "{line}").expect("a String has room");
    }
}

/// A rate misses what a counter had when it first appeared.
fn is_always_shown(code: Code) -> bool {
    matches!(code, Code::Ok | Code::Unavailable | Code::ResourceExhausted)
}

fn labels_of(path: &str, counts: &MethodCounts) -> String {
    let (service, method) = path[1..].split_once('/').unwrap_or_default();
    let kind = match (counts.streams_requests, counts.streams_answers) {
        (true, _) => "bidi_stream",
        (false, true) => "server_stream",
        (false, false) => "unary",
    };
    format!("grpc_method=\"{method}\",grpc_service=\"{service}\",grpc_type=\"{kind}\"")
}

/// As Go spells it.
fn name_of(code: Code) -> String {
    match code {
        Code::Ok => "OK".into(),
        Code::Cancelled => "Canceled".into(),
        other => format!("{other:?}"),
    }
}
