//! The handle that a frontend holds.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::FutureExt;
use stratum_access::{Account, Budget, Shutdown};
use stratum_host::Host;
use stratum_net::Peers;
use stratum_stack::{ClientId, Database, Failure, Format, Handle, Place};
use stratum_types::{ClusterId, LogId};

use crate::admission::CostlyCalls;
use crate::counters::Counters;
use crate::dataset_wide::{Delivered, Delivery};
use crate::fan_out::OnSlice;
use crate::floors::BeginAbove;
use crate::forward::{Channels, Outages, Referrals};
use crate::gateway::stream::LocalStreams;
use crate::limits::{PATIENCE, ROUND_TRIPS_A_CALL, late};
use crate::lookup::Lookup;
use crate::metering::{DatabaseMeters, Labels};
use crate::propose::Write;
use crate::run_queue::RunQueue;
use crate::transactions::Coordination;
use crate::warming::Warming;
use crate::watch::Doorbells;
use crate::{Directory, Frontends, Hosts};

/// One database, as one node serves it. It reaches every shard, whether or not that has a replica
/// here. Clones are cheap, and any thread may use one.
///
/// No call waits for ever. A [`Failure`] promises that the call changed nothing, unless its kind is
/// `OutcomeUnknown`. Its kind is never `Moved`, `Held` or `Aborted`.
pub struct Served<D: Database> {
    pub(crate) shared: Arc<Shared<D>>,
    /// Pays for what the calls hold.
    pub(crate) account: Account,
    /// Whose turn the calls take at a replica.
    pub(crate) client: ClientId,
    /// See [`Self::patience`].
    pub(crate) work_time: Duration,
    pub(crate) round_trips: u32,
    pub(crate) labels: Labels,
    /// For the calls that name no place, if that is not the home shard.
    pub(crate) instance_shard: Option<LogId>,
    /// See [`Self::if_revision`].
    pub(crate) if_revision: Option<u64>,
}

/// What all of a node's calls to one database share.
pub(crate) struct Shared<D: Database> {
    /// Its tasks run on the threads that are for clients' work.
    pub host: Host,
    pub peers: Peers,
    pub directory: Arc<dyn Directory<D>>,
    pub budget: Budget,
    pub shutdown: Shutdown,
    pub lookup: Lookup,
    pub channels: Channels,
    pub outages: Outages,
    pub referrals: Referrals,
    pub delivered: Delivered,
    pub warming: Warming,
    pub doorbells: Doorbells<D>,
    pub run_queue: RunQueue,
    pub costly_calls: CostlyCalls,
    pub counters: Counters,
    pub transactions: Coordination<D>,
    pub local_streams: LocalStreams,
    pub meters: DatabaseMeters,
    /// Whether the task that finishes other nodes' changes of settings has been started.
    pub is_settling: AtomicBool,
}

impl<D: Database> Clone for Served<D> {
    fn clone(&self) -> Self {
        let (shared, labels) = (self.shared.clone(), self.labels.clone());
        Self { shared, account: self.account.clone(), labels, ..*self }
    }
}

impl<D: Database> Served<D> {
    /// For a node, which calls it once for each database. It does the calls that other nodes forward
    /// for as long as `peers` lasts, on the tasks of `host`, and charges them to `budget`.
    pub fn start(
        host: Host,
        peers: &Peers,
        directory: Arc<dyn Directory<D>>,
        budget: Budget,
    ) -> Self {
        let shared = Arc::new(Shared {
            lookup: Lookup::start(&host, directory.clone()),
            shutdown: directory.shutdown(),
            channels: Channels::default(),
            outages: Outages::default(),
            referrals: Referrals::default(),
            delivered: Delivered::default(),
            warming: Warming::default(),
            doorbells: Doorbells::default(),
            run_queue: RunQueue::default(),
            costly_calls: CostlyCalls::default(),
            counters: Counters::new(&host, D::NAME),
            transactions: Coordination::default(),
            local_streams: LocalStreams::default(),
            meters: directory.meters().of(D::NAME, &host),
            is_settling: AtomicBool::new(false),
            peers: peers.clone(),
            host,
            directory,
            budget,
        });
        let (account, client) = (Account::UNLIMITED, ClientId::default());
        let served = Self {
            shared,
            account,
            client,
            work_time: PATIENCE,
            round_trips: ROUND_TRIPS_A_CALL,
            labels: Labels::default(),
            instance_shard: None,
            if_revision: None,
        };
        served.accept::<Write<D>>();
        served.accept::<OnSlice<Delivery>>();
        served.accept::<BeginAbove>();
        served
    }

    /// The same, for the calls of one client. They take its turns, and count against its memory.
    /// Calls that name no client count as one client's, and have no limit on their memory.
    pub fn by(&self, account: &Account) -> Self {
        let (shared, client) = (self.shared.clone(), account.client());
        Self { shared, account: account.clone(), client, labels: self.labels.clone(), ..*self }
    }

    /// The same, with calls that have `work_time` besides their round trips, in place of [`PATIENCE`].
    pub fn within(&self, work_time: Duration) -> Self {
        Self { work_time, ..self.clone() }
    }

    /// For a step of a call, which has so much time `left` in all.
    pub(crate) fn with_time_left(&self, left: Duration) -> Self {
        Self { work_time: left, round_trips: 0, ..self.clone() }
    }

    /// How long a call waits for the cluster: the work's time, and its round trips.
    pub fn patience(&self) -> Duration {
        self.work_time + self.round_trip() * self.round_trips
    }

    /// See [`Peers::usual_round_trip`].
    pub fn round_trip(&self) -> Duration {
        self.shared.peers.usual_round_trip()
    }

    /// The same, for the instance on this shard, of a database that is not sharded.
    pub fn on_shard(&self, shard: LogId) -> Self {
        Self { instance_shard: Some(shard), ..self.clone() }
    }

    /// The same, with the calls that name no place going to a shard that this hash picks for good.
    pub async fn on_lasting_shard(&self, hash: u64) -> Result<Self, Failure> {
        let find = || self.shared.directory.lasting_shard(hash);
        if find().is_none() {
            self.refresh().await?;
        }
        find().map(|shard| self.on_shard(shard)).ok_or_else(late)
    }

    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.shared.peers.owner().cluster()
    }

    /// See [`Directory::last_recovery`]. It changes at a restore too.
    pub fn last_recovery(&self) -> u64 {
        self.shared.directory.last_recovery()
    }

    pub fn account(&self) -> &Account {
        &self.account
    }

    /// The cluster's format, which only rises. Every node has it, but for those that are lost or
    /// drained. It decides what to send to other nodes, and what to give clients.
    pub fn common_format(&self) -> Format {
        self.shared.directory.common_format()
    }

    /// Says why this node is not caught up and serving, if it is not.
    pub async fn check_health(&self) -> Result<(), Failure> {
        self.patiently(self.shared.directory.check_health()).await
    }

    /// Where clients reach the replicas of a place, or of the home shard. It is for protocols that
    /// can redirect a client, and only a hint: any node serves any call.
    pub fn frontends_of(&self, place: Option<Place>) -> Frontends {
        self.known_shard_of(place).map(|shard| self.frontends_of_shard(shard)).unwrap_or_default()
    }

    /// The same, for a shard that a dataset's ranges name.
    pub fn frontends_of_shard(&self, shard: LogId) -> Frontends {
        let directory = &self.shared.directory;
        let Hosts { readers, writers } = directory.hosts(shard);
        let of = |all: Vec<_>| all.into_iter().filter_map(|it| directory.frontend_of(it)).collect();
        Frontends { readers: of(readers), writers: of(writers) }
    }

    /// Whether a client that turns from node to node would have them all forward to each other.
    pub fn is_cluster_large(&self) -> bool {
        self.shared.peers.is_cluster_large()
    }

    /// This node's replica of the home shard, in whatever condition. It is for a frontend whose
    /// protocol ties a connection to one replica: see [`view_of`](Self::view_of).
    pub fn home_replica(&self) -> Option<Handle<D>> {
        self.shared.directory.replica(self.known_shard_of(None)?)
    }

    /// The shard of the calls that name no place, once this node has heard of it.
    pub fn instance_shard(&self) -> Option<LogId> {
        self.known_shard_of(None)
    }

    /// Gives up on work that changes nothing, or may be done twice.
    pub(crate) fn patiently<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> impl Future<Output = Result<T, Failure>> {
        self.host().timeout(self.patience(), work).map(|outcome| outcome.map_err(|_| late())?)
    }
}
