//! Serves the etcd v3 API from one replica.
//!
//! `grpc` checks each call's `rights`, and turns it into a method of [`Frontend`]: those of `keys`
//! (after their `checks`), `watch`, `leases`, `locks`, `elections` and `cluster`. Their reads are
//! `queries`. Writes and linearizable reads go to any fit replica, and the rest need this one.
//!
//! `auth` finds who a caller is, and `users` manages those. Over HTTP/1.1 there are the `probes`,
//! and the `gateway` to the same methods in JSON.

mod auth;
mod checks;
mod cluster;
mod compaction;
mod elections;
mod gateway;
mod grpc;
mod isolation;
mod keys;
mod lease_rights;
mod leases;
mod listings;
mod locks;
mod metering;
mod pages;
mod probes;
mod queries;
mod repair;
mod rights;
mod source;
mod token_clock;
mod users;
mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::join4;
use futures::stream::BoxStream;
use stratum_access::Account;
use stratum_host::{Counter, Host, Task};
use stratum_layers::liveness::Liveness;
use stratum_serving::{Pinned, Served};
use stratum_stack::{Failure, FailureKind, Fault, Handle, View};
use stratum_types::NodeId;
use tonic::Status;

pub use self::auth::Auth;
pub use self::checks::RequestLimits;
use self::listings::Listings;
pub use self::rights::needs;
use self::watch::Hub;
use crate::Refusal::TooMuchWork;
use crate::history::Revision;
use crate::machine::{Command, Reply};
use crate::{Kv, pb};

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
const PATIENCE: Duration = Duration::from_secs(5);

pub type Streaming<T> = BoxStream<'static, Result<T, Status>>;

pub struct Settings {
    /// The same on every node.
    pub cluster_id: u64,
    /// History is compacted once it is this old, or at most twice that. Zero leaves it to clients.
    pub history: Duration,
    /// How many leases there may be. One client may have a quarter of them.
    pub leases_max: u64,
    pub requests: RequestLimits,
    /// Where clients reach a node's frontend.
    pub url_of: Box<dyn Fn(NodeId) -> Option<String> + Send + Sync>,
    /// Whether puts are being refused for want of disk space.
    pub is_out_of_space: Box<dyn Fn() -> bool + Send + Sync>,
    /// Without it, there can be no users.
    pub auth: Option<Auth>,
}

/// The API, as one client has it.
pub struct Frontend {
    shared: Arc<Shared>,
    /// For this client's calls.
    pinned: Pinned<Kv>,
}

impl std::ops::Deref for Frontend {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

/// What all of a node's calls share.
pub struct Shared {
    host: Host,
    handle: Handle<Kv>,
    liveness: Arc<Liveness>,
    settings: Settings,
    hub: Hub,
    key_orders: watch::KeyOrders,
    listings: Listings,
    token_clock: token_clock::TokenClock,
    /// It outlasts the cut by some seconds.
    is_long_cut_off: AtomicBool,
    calls: Counter,
}

impl Frontend {
    /// The frontend works for as long as the task is kept.
    ///
    /// # Panics
    /// If the stack has no liveness layer.
    pub fn open(served: Served<Kv>, handle: Handle<Kv>, settings: Settings) -> (Arc<Self>, Task) {
        let served = queries::answering_all(served).within(PATIENCE).metered_by_frontend();
        let (host, (pinned, pinning)) = (served.host().clone(), served.pin(handle.clone()));
        let shared = Arc::new(Shared {
            liveness: handle.layer().expect("the key-value store needs the liveness layer"),
            hub: watch::Rules::start_hub(&handle),
            key_orders: Default::default(),
            listings: Listings::default(),
            token_clock: Default::default(),
            is_long_cut_off: AtomicBool::default(),
            calls: host.metrics().counter("kv_calls", "Calls to the etcd API"),
            host,
            handle,
            settings,
        });
        let frontend = Arc::new(Self { shared, pinned });
        let own = frontend.clone();
        let task = frontend.host.spawn(async move {
            let _pinning = pinning;
            join4(
                own.hub.run(&own.host),
                own.keep_compacting(),
                own.resume_what_is_stuck(),
                own.keep_checking_isolation(),
            )
            .await;
        });
        (frontend, task)
    }

    /// The same frontend, at a client's expense.
    pub fn for_client(&self, account: Account) -> Arc<Self> {
        Arc::new(Self { shared: self.shared.clone(), pinned: self.pinned.by(&account) })
    }

    fn served(&self) -> &Served<Kv> {
        self.pinned.served()
    }

    fn account(&self) -> &Account {
        self.served().account()
    }

    fn header(&self, revision: Revision) -> Option<pb::Header> {
        let member_id = self.handle.replica().node().0.into();
        Some(pb::Header { cluster_id: self.settings.cluster_id, member_id, revision, raft_term: 1 })
    }

    async fn propose(&self, command: Command) -> Result<Reply, Status> {
        Ok(self.served().propose(command).await.map_err(translate)??)
    }

    /// A view that shows every write that was answered before this call.
    async fn fresh_view(&self) -> Result<View, Status> {
        self.served().view_of(&self.handle).await.map_err(translate)
    }

    fn stale_view(&self) -> Result<View, Status> {
        self.handle.read_stale().map_err(translate)
    }

    /// Has the replica rebuild if a read met a fault.
    fn sound<T>(&self, read: Result<T, Fault>) -> Result<T, Status> {
        read.map_err(|fault| translate(self.handle.report(fault)))
    }
}

fn translate(Failure { kind, message }: Failure) -> Status {
    match kind {
        FailureKind::OutcomeUnknown => timed_out(),
        FailureKind::Unavailable => no_leader(),
        FailureKind::Overloaded => overloaded(),
        FailureKind::DiskFull => {
            Status::resource_exhausted("etcdserver: mvcc: database space exceeded")
        }
        FailureKind::OverBudget => TooMuchWork.into(),
        FailureKind::Denied => Status::permission_denied(message),
        FailureKind::OverQuota => Status::resource_exhausted(message),
        _ => Status::internal(message),
    }
}

/// A write that gets this may have taken effect, or may yet.
fn timed_out() -> Status {
    Status::unavailable("etcdserver: request timed out")
}

fn no_leader() -> Status {
    Status::unavailable("etcdserver: no leader")
}

fn overloaded() -> Status {
    Status::resource_exhausted("etcdserver: too many requests")
}
