//! Serves the etcd v3 API from one replica.
//!
//! `grpc` checks each call's `rights`, and turns it into a method of [`Frontend`]: those of `keys`
//! (after their `checks`), `watch`, `leases`, `locks`, `elections` and `cluster`. `upkeep` is what
//! it does unasked.

mod checks;
mod cluster;
mod elections;
mod grpc;
mod keys;
mod leases;
mod locks;
mod rights;
mod upkeep;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use stratum_access::Account;
use stratum_host::{Counter, Host, Task};
use stratum_layers::liveness::Liveness;
use stratum_stack::{Abort, Failure, FailureKind, Fault, Handle, View};
use stratum_types::NodeId;
use tonic::Status;

pub use self::rights::needs;
use self::watch::Hub;
use crate::Refusal::TooMuchWork;
use crate::history::{Revision, Totals};
use crate::machine::{Command, Reply};
use crate::refusal::Checked;
use crate::{Kv, pb};

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often a call looks whether the work that it began has had its last step.
const STEPS_CHECK: Duration = Duration::from_millis(20);
/// A command beyond this size gives way to those within it.
const SMALL_BYTES_MAX: usize = 32 << 10;

pub type Streaming<T> = BoxStream<'static, Result<T, Status>>;

pub struct Settings {
    /// The same on every node.
    pub cluster_id: u64,
    /// History is compacted once it is this old, or at most twice that. Zero leaves it to clients.
    pub history: Duration,
    /// Where clients reach a node's frontend.
    pub url_of: Box<dyn Fn(NodeId) -> Option<String> + Send + Sync>,
}

/// The API, as one client has it.
pub struct Frontend {
    shared: Arc<Shared>,
    account: Account,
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
    /// Changes whenever the node is found unfit to serve watches, and closes with the frontend.
    cut_off: tokio::sync::watch::Receiver<()>,
    calls: Counter,
}

impl Frontend {
    /// The frontend works for as long as the task is kept.
    ///
    /// # Panics
    /// If the stack has no liveness layer.
    pub fn open(host: Host, handle: Handle<Kv>, settings: Settings) -> (Arc<Self>, Task) {
        let (cutting_off, cut_off) = tokio::sync::watch::channel(());
        let shared = Arc::new(Shared {
            liveness: handle.layer().expect("the key-value store needs the liveness layer"),
            hub: Hub::new(handle.clone()),
            cut_off,
            calls: host.metrics().counter("kv_calls", "Calls to the etcd API"),
            host,
            handle,
            settings,
        });
        let frontend = Arc::new(Self { shared, account: Account::UNLIMITED });
        (frontend.clone(), frontend.host.spawn(frontend.clone().keep_up(cutting_off)))
    }

    /// The same frontend, at a client's expense.
    pub fn for_client(&self, account: Account) -> Arc<Self> {
        Arc::new(Self { shared: self.shared.clone(), account })
    }

    fn header(&self, revision: Revision) -> Option<pb::Header> {
        let member_id = self.handle.replica().node().0.into();
        Some(pb::Header { cluster_id: self.settings.cluster_id, member_id, revision, raft_term: 1 })
    }

    async fn propose(&self, command: Command) -> Result<Reply, Status> {
        let proposing = self
            .handle
            .propose(&command)
            .by(self.account.client())
            .sent_by(self.account.client_name())
            .giving_way_above(SMALL_BYTES_MAX);
        Ok(self.patiently(proposing.into_future()).await??)
    }

    async fn patiently<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Status> {
        self.host.timeout(PATIENCE, work).await.map_err(|_| timed_out())?.map_err(translate)
    }

    /// A view that shows every write that was answered before this call.
    async fn fresh_view(&self) -> Result<View, Status> {
        self.patiently(self.handle.read()).await
    }

    fn stale_view(&self) -> Result<View, Status> {
        self.handle.read_stale().map_err(translate)
    }

    async fn query<T: Send + 'static>(
        &self,
        view: View,
        read: impl Fn(&View, &Totals) -> Checked<T> + Send + Sync + 'static,
    ) -> Result<(Revision, T), Status> {
        let totals = self.sound(Totals::load(&view))?;
        let reading =
            self.handle.query(self.account.client(), view, move |view| read(view, &totals));
        let found = self.patiently(reading).await?;
        match found {
            Ok(found) => Ok((totals.revision, found)),
            Err(Abort::Rejected(refusal)) => Err(refusal.into()),
            Err(Abort::Fault(fault)) => self.sound(Err(fault)),
        }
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
