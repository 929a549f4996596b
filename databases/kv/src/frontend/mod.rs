//! Serves the etcd v3 API, on any node.
//!
//! `grpc` checks each call's `rights`, and turns it into a method of [`Frontend`]: those of `keys`
//! (after their `checks`), `watch`, `leases`, `locks`, `elections` and `cluster`. What those need of a
//! replica they ask as `questions`: of the `local` one, or else through this node's `gateway`, of
//! another node's `upstream`. Writes and linearizable `queries` go on from there to any fit replica.
//!
//! `auth` finds who a caller is, and `users` manages those. Over HTTP/1.1 there are the `probes`,
//! and the `json_gateway` to the same methods.

mod auth;
mod checks;
mod cluster;
mod compaction;
mod elections;
mod gateway;
mod grpc;
mod isolation;
mod json_gateway;
mod keys;
mod lease_rights;
mod leases;
mod listings;
mod local;
mod locks;
mod metering;
mod pages;
mod probes;
mod queries;
mod questions;
mod records;
mod renewals;
mod repair;
mod rights;
mod source;
mod token_clock;
mod traffic;
mod upstream;
mod users;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use stratum_access::Account;
use stratum_host::{Host, Task};
use stratum_serving::Served;
use stratum_stack::{Failure, FailureKind, Handle};
use stratum_types::NodeId;
use tokio::sync::mpsc;
use tonic::{Code, Status};

pub use self::auth::Auth;
pub use self::checks::RequestLimits;
use self::gateway::Gateway;
use self::local::Local;
pub use self::rights::needs;
pub use self::traffic::{MethodCounts, Traffic};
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
    route: Route,
    /// Who has logged in for this call. Its writes bear that name, whatever the connection has shown.
    user: Option<String>,
}

enum Route {
    Direct(Local),
    Gateway(Arc<Gateway>, Served<Kv>),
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
    settings: Arc<Settings>,
    hub: Arc<Hub>,
    watch_pace: watch::Pace,
    token_clock: token_clock::TokenClock,
    renewals: mpsc::UnboundedSender<renewals::Renewal>,
    traffic: Traffic,
}

impl Frontend {
    /// Serves from this node's replica, for as long as the task is kept.
    ///
    /// # Panics
    /// If the stack has no liveness layer.
    pub fn open(served: Served<Kv>, handle: Handle<Kv>, settings: Settings) -> (Arc<Self>, Task) {
        let served = queries::answering_all(served).within(PATIENCE).metered_by_frontend();
        let ((pinned, pinning), settings) = (served.pin(handle), Arc::new(settings));
        let local = Local::new(pinned, settings.clone());
        Self::start(Route::Direct(local.clone()), settings, async move {
            let _pinning = pinning;
            local.run().await;
        })
    }

    /// Serves from whichever replica [takes its stream](Self::serve_gateways), for as long as the task
    /// is kept. Their stacks need the sessions layer.
    pub fn open_gateway(served: Served<Kv>, settings: Settings) -> (Arc<Self>, Task) {
        let (gateway, driver) = Gateway::new(&served);
        let route = Route::Gateway(gateway, served);
        Self::start(route, Arc::new(settings), async move { driver.run().await })
    }

    fn start(
        route: Route,
        settings: Arc<Settings>,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> (Arc<Self>, Task) {
        let (host, hub) = match &route {
            Route::Direct(local) => (local.host.clone(), local.hub.clone()),
            Route::Gateway(gateway, served) => (served.host().clone(), gateway.hub.clone()),
        };
        let (renewals, arrivals) = mpsc::unbounded_channel();
        let (watch_pace, token_clock, traffic) = Default::default();
        let shared =
            Arc::new(Shared { host, settings, hub, watch_pace, token_clock, renewals, traffic });
        let frontend = Arc::new(Self { shared, route, user: None });
        let own = frontend.clone();
        let task = frontend.host.spawn(async move {
            futures::join!(own.hub.run(&own.host), own.clone().keep_renewing(arrivals), work);
        });
        (frontend, task)
    }

    /// The same frontend, at a client's expense.
    pub fn for_client(&self, account: Account) -> Arc<Self> {
        self.for_caller(&account, None)
    }

    fn for_caller(&self, account: &Account, user: Option<String>) -> Arc<Self> {
        let route = match &self.route {
            Route::Direct(local) => Route::Direct(local.by(account)),
            Route::Gateway(gateway, served) => Route::Gateway(gateway.clone(), served.by(account)),
        };
        Arc::new(Self { shared: self.shared.clone(), route, user })
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    fn served(&self) -> &Served<Kv> {
        match &self.route {
            Route::Direct(local) => local.served(),
            Route::Gateway(_, served) => served,
        }
    }

    fn account(&self) -> &Account {
        self.served().account()
    }

    /// The replica that answers.
    fn member(&self) -> NodeId {
        match &self.route {
            Route::Direct(local) => local.handle.replica().node(),
            Route::Gateway(gateway, _) => gateway.member(),
        }
    }

    fn header(&self, revision: Revision) -> Option<pb::Header> {
        let member_id = cluster::member_id(self.member());
        Some(pb::Header { cluster_id: self.settings.cluster_id, member_id, revision, raft_term: 1 })
    }

    async fn propose(&self, command: Command) -> Result<Reply, Status> {
        let user = self.user.as_deref();
        match &self.route {
            Route::Direct(local) => self.traffic.proposing(local.propose(user, command)).await,
            Route::Gateway(gateway, served) => {
                self.traffic
                    .proposing(Box::pin(gateway.propose(served.account(), user, command)))
                    .await
            }
        }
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

/// Whether another replica, or this one after a failover, may do better.
fn is_passing(status: &Status) -> bool {
    status.code() == Code::Unavailable
        && [no_leader(), timed_out()].iter().any(|it| it.message() == status.message())
}

fn overloaded() -> Status {
    Status::resource_exhausted("etcdserver: too many requests")
}
