//! A node's end of `log.proto`.

mod append;
mod congestion;
mod follow;
#[cfg(test)]
mod full_chain;
mod node;
mod outage;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use stratum_access::{Keys, Need, Permit, Resource, Right};
use stratum_frontend::{
    encode_protobuf, permit_of, refuse, requests_of, stream_answers, stream_replies,
};
use stratum_host::Turns;
use stratum_log::VirtualLog;
use stratum_types::{LogId, Position};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use self::congestion::SharedWindows;
use self::follow::{Follower, UNRESERVED_READS_MAX};
pub use self::node::{AdmitToDisk, LogNode};
use crate::pb::logs_server::{Logs, LogsServer};
use crate::{AppendRequest, HOSTS_KEY, MESSAGE_BYTES_MAX, pb};

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
const PATIENCE: Duration = Duration::from_secs(3);
const TRIM_POINT_WAIT: Duration = Duration::from_secs(1);
/// How many creations and trims one client may have under way. Each is a few operations of the
/// MetaStore, which the whole cluster shares, and those for one log make each other start over.
const CHANGES_MAX: usize = 4;

pub fn service(node: impl LogNode) -> LogsServer<impl Logs> {
    LogsServer::new(Frontend::new(node))
}

/// What grants call bare logs.
pub const DATABASE: &str = "log";

/// The methods that ask the permit themselves. Any other is for administrators.
pub fn needs(path: &str) -> Option<Need> {
    let method = path.strip_prefix("/stratum.log.v1.Logs/")?;
    matches!(method, "Create" | "Locate" | "Append" | "Follow" | "GetBounds" | "Trim")
        .then_some(Need::Database(DATABASE))
}

fn check(permit: &Permit, right: Right, name: &str) -> Result<(), Status> {
    permit.check(right, Resource { database: DATABASE, name, keys: Keys::All }).map_err(refuse)
}

struct Frontend {
    node: Arc<dyn LogNode>,
    unreserved_reads: Arc<Semaphore>,
    windows: SharedWindows,
    changes: Turns,
}

type Answer<T> = Result<Response<T>, Status>;
type Answers<T> = BoxStream<'static, Result<T, Status>>;

#[tonic::async_trait]
impl Logs for Frontend {
    async fn create(&self, request: Request<pb::Name>) -> Answer<pb::Location> {
        check(permit_of(&request), Right::Admin, &request.get_ref().log)?;
        let _turn = self.turn_to_change(permit_of(&request)).await?;
        let creating = self.node.create(&request.get_ref().log);
        Ok(Response::new(self.location(self.patiently(creating).await??)))
    }

    async fn locate(&self, request: Request<pb::Name>) -> Answer<pb::Location> {
        check(permit_of(&request), Right::Read, &request.get_ref().log)?;
        Ok(Response::new(self.location(self.find(&request.get_ref().log).await?)))
    }

    type AppendStream = Answers<pb::Outcomes>;

    async fn append(
        &self,
        request: Request<Streaming<AppendRequest>>,
    ) -> Answer<Self::AppendStream> {
        let decode = |it| AppendRequest::decode(it).map_err(|it| Status::internal(it.to_string()));
        let mut later = requests_of(&request, MESSAGE_BYTES_MAX).map(move |it| decode(it?));
        let (permit, first) = (permit_of(&request), later.try_next().await?.unwrap_or_default());
        check(permit, Right::Write, &first.log)?;
        let log = self.open(&first.log).await?;
        // A first message with entries gets their refusals, which say more than a failed call does.
        if let Some(why) = log.outage().filter(|_| first.entries.is_empty()) {
            return Err(Status::unavailable(why.0));
        }
        let requests = stream::iter([Ok(first)]).chain(later).boxed();
        let gone = || Status::unavailable("the log has just left this node; locate it again");
        let (id, admit_to_disk) = (log.id(), self.node.disk_admission(log.id()).ok_or_else(gone)?);
        let host = self.node.host().for_clients();
        let window = self.windows.of(&host, &log);
        let outcomes = append::outcomes(host, log, admit_to_disk, window, requests, permit);
        let host = self.node.host().for_clients();
        Ok(stream_answers(&host, self.while_hosted(id, outcomes), encode_protobuf))
    }

    type FollowStream = Answers<pb::Entries>;

    async fn follow(&self, request: Request<pb::FollowRequest>) -> Answer<Self::FollowStream> {
        check(permit_of(&request), Right::Read, &request.get_ref().log)?;
        let account = permit_of(&request).account().clone();
        let pb::FollowRequest { log, from, until } = request.into_inner();
        let log = self.open(&log).await?;
        let until = until.map_or(Position::MAX, Position);
        let (id, host) = (log.id(), self.node.host().for_clients());
        let follower =
            Follower { host, log, account, unreserved_reads: self.unreserved_reads.clone() };
        let entries = self.while_hosted(id, follower.entries(Position(from), until));
        Ok(stream_replies(&self.node.host().for_clients(), entries, encode_protobuf))
    }

    async fn get_bounds(&self, request: Request<pb::Name>) -> Answer<pb::Bounds> {
        check(permit_of(&request), Right::Read, &request.get_ref().log)?;
        let log = self.open(&request.get_ref().log).await?;
        if !request.get_ref().allow_stale_first_kept {
            return self.bounds(&log).await;
        }
        // This brings the node's trim point up to date, if the MetaStore answers.
        drop(self.node.host().timeout(TRIM_POINT_WAIT, log.bounds()).await);
        let (tail, first_kept) = (self.tail(&log).await?, log.trimmed());
        Ok(Response::new(pb::Bounds { first_kept: first_kept.0, tail: tail.max(first_kept).0 }))
    }

    async fn trim(&self, request: Request<pb::TrimRequest>) -> Answer<pb::Bounds> {
        check(permit_of(&request), Right::Admin, &request.get_ref().log)?;
        let _turn = self.turn_to_change(permit_of(&request)).await?;
        let log = self.open(&request.get_ref().log).await?;
        let before = Position(request.get_ref().before);
        // A log whose chain is full may have no tail to give until it is trimmed.
        let end = if before <= log.committed() { before } else { self.tail(&log).await? };
        if before > end {
            let why = format!("cannot trim before {before}: the log ends at {end}");
            return Err(Status::invalid_argument(why));
        }
        self.patiently(log.trim(before)).await?.map_err(|why| Status::unavailable(why.0))?;
        self.bounds(&log).await
    }
}

impl Frontend {
    fn new(node: impl LogNode) -> Self {
        let unreserved_reads = Arc::new(Semaphore::new(UNRESERVED_READS_MAX));
        let (windows, changes) = (SharedWindows::default(), Turns::for_each_client(CHANGES_MAX));
        Self { node: Arc::new(node), unreserved_reads, windows, changes }
    }

    async fn turn_to_change(&self, permit: &Permit) -> Result<impl Send + use<>, Status> {
        self.patiently(self.changes.take(permit.account().payer())).await
    }

    async fn find(&self, name: &str) -> Result<LogId, Status> {
        self.patiently(self.node.find(name)).await?
    }

    /// The only way in which a call gets hold of a log, and it finds none but bare ones.
    async fn open(&self, name: &str) -> Result<VirtualLog, Status> {
        let shard = self.find(name).await?;
        self.node.open(shard).ok_or_else(|| self.elsewhere(shard))
    }

    fn location(&self, shard: LogId) -> pb::Location {
        let hosts = self.node.hosts_of(shard).into_iter();
        let hosts = hosts.map(|(node, address)| pb::Host { node: node.to_string(), address });
        pb::Location { shard: shard.to_string(), hosts: hosts.collect() }
    }

    fn elsewhere(&self, shard: LogId) -> Status {
        let hosts = self.location(shard).hosts.into_iter().map(|host| host.address);
        let (me, hosts) = (self.node.id(), Vec::from_iter(hosts).join(","));
        let mut status =
            Status::failed_precondition(format!("the log is not open on {me}; ask one of {hosts}"));
        if let Ok(hosts) = hosts.parse() {
            status.metadata_mut().insert(HOSTS_KEY, hosts);
        }
        status
    }

    async fn tail(&self, log: &VirtualLog) -> Result<Position, Status> {
        self.patiently(log.barrier()).await?.map_err(|why| Status::unavailable(why.0))
    }

    async fn bounds(&self, log: &VirtualLog) -> Answer<pb::Bounds> {
        let kept = self.patiently(log.bounds()).await?.map_err(|why| Status::unavailable(why.0))?;
        Ok(Response::new(pb::Bounds { first_kept: kept.start.0, tail: kept.end.0 }))
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T, Status> {
        let late = |_| Status::unavailable("the cluster did not answer in time; try another node");
        self.node.host().timeout(PATIENCE, work).await.map_err(late)
    }

    /// Breaks off a stream when its log moves away, so that no client keeps the log open here.
    fn while_hosted<T: Message + 'static>(
        &self,
        shard: LogId,
        answers: impl Stream<Item = Result<T, Status>> + Send + 'static,
    ) -> Answers<T> {
        let (node, mut answers) = (self.node.clone(), Box::pin(answers));
        let mut gone = Box::pin(async move { node.until_not_hosting(shard).await });
        let mut has_ended = false;
        let guarded = stream::poll_fn(move |context| {
            if has_ended {
                return None.into();
            }
            has_ended = gone.as_mut().poll(context).is_ready();
            if has_ended {
                return Some(Err(Status::unavailable("the log has moved to other nodes"))).into();
            }
            answers.poll_next_unpin(context)
        });
        guarded.boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::future::join_all;
    use stratum_access::Budget;
    use stratum_host::Host;
    use stratum_host::sim::Sim;
    use stratum_types::NodeId;

    use super::*;

    /// Its MetaStore never answers.
    struct Stalled(Host);

    #[tonic::async_trait]
    impl LogNode for Stalled {
        fn id(&self) -> NodeId {
            NodeId(1)
        }

        fn host(&self) -> &Host {
            &self.0
        }

        async fn create(&self, name: &str) -> Result<LogId, Status> {
            self.find(name).await
        }

        async fn find(&self, _: &str) -> Result<LogId, Status> {
            self.0.mark("test.asked");
            pending().await
        }

        fn open(&self, _: LogId) -> Option<VirtualLog> {
            None
        }

        fn disk_admission(&self, _: LogId) -> Option<AdmitToDisk> {
            None
        }

        fn hosts_of(&self, _: LogId) -> Vec<(NodeId, String)> {
            Vec::new()
        }

        async fn until_not_hosting(&self, _: LogId) {}
    }

    fn by<T: Default>(budget: &Budget, client: &str) -> Request<T> {
        let mut request = Request::new(T::default());
        request.extensions_mut().insert(Permit::UNLIMITED.charging(budget.open_account(client)));
        request
    }

    #[test]
    fn each_client_has_only_a_few_creations_and_trims_under_way() {
        let (sim, budget) = (Sim::new(0), Budget::default());
        sim.run(async {
            let frontend = Frontend::new(Stalled(sim.host()));
            let creations = join_all((0..20).map(|_| frontend.create(by(&budget, "one"))));
            let trims = join_all((0..20).map(|_| frontend.trim(by(&budget, "another"))));
            let all = futures::future::join(creations, trims);
            assert!(sim.host().timeout(PATIENCE / 2, all).await.is_err());
            assert_eq!(sim.marked("test.asked"), 2 * CHANGES_MAX as u64);
        });
    }
}
