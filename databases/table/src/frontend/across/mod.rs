//! Calls that may concern more than one shard: a table's `settings`, `pages` of a whole table or of
//! an index, and a `watch` with its `cursor`.
//!
//! Each is made of `jobs`. A job names a range of hashes, and goes to the shard with the first of
//! them, which does as much of the range as it owns and says how much that was. So the map is only
//! a hint here too, and a split in the middle of a call costs one more job.

mod cursor;
mod jobs;
mod pages;
mod settings;
mod waiters;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use stratum_access::{Account, Charge};
use stratum_host::Host;
use stratum_serving::Directory;
use stratum_stack::{Dataset, DatasetId, HashRange};
use stratum_table_api::limits::PAGE_BYTES_MAX;
use stratum_table_api::pb::{Code, Failure};
use stratum_types::{LogId, wire};

use self::jobs::{Done, Job, Outcome, Work};
use self::waiters::Waiters;
use super::exchange::is_fit;
use super::forward::client_elsewhere;
use super::refreshes::Refreshes;
use super::{PATIENCE, checks, no_such_table, over_budget, patiently};
use crate::Table;
use crate::state::keys::Hashes;

const REROUTE_PAUSE: Duration = Duration::from_millis(20);
const SHARE_BYTES_MIN: usize = 64 << 10;

/// Has a node with a replica of the shard [`serve`](Across::serve) some work.
pub type Relay =
    Box<dyn Fn(LogId, Bytes) -> BoxFuture<'static, Result<Bytes, Failure>> + Send + Sync>;

/// It has no sockets of its own, so that it runs in simulations too.
#[derive(Clone)]
pub struct Across {
    host: Host,
    directory: Arc<dyn Directory<Table>>,
    refreshes: Arc<Refreshes>,
    relay: Arc<Relay>,
    waiters: Arc<Waiters>,
    /// Pays for the pages and changes that a call gathers.
    account: Account,
}

/// A table, as this node knew it when a call began.
#[derive(Clone)]
struct Found {
    name: Arc<str>,
    dataset: Arc<Dataset>,
}

/// Why a call stopped early.
enum Stop {
    /// The table is not as it was found: it was dropped, say, and another may have its name.
    Gone,
    Failed(Failure),
}

impl From<Failure> for Stop {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl Across {
    pub fn new(host: Host, directory: Arc<dyn Directory<Table>>, relay: Relay) -> Arc<Self> {
        let refreshes = Arc::new(Refreshes::start(host.clone(), directory.clone()));
        let (relay, waiters, account) = (Arc::new(relay), Arc::default(), Account::UNLIMITED);
        Arc::new(Self { host, directory, refreshes, relay, waiters, account })
    }

    /// The same, for the calls of one client.
    pub(super) fn charging(&self, account: &Account) -> Arc<Self> {
        Arc::new(Self { account: account.clone(), ..self.clone() })
    }

    /// The other end of a [`Relay`].
    pub async fn serve(&self, work: &[u8]) -> Result<Bytes, Failure> {
        let work: Work = wire::decode(work).map_err(garbled)?;
        let unfit = || Code::Refused.because("a node's replica is down or behind; retry shortly");
        let replica = self.directory.replica(work.shard).filter(is_fit).ok_or_else(unfit)?;
        Ok(wire::encode(&self.perform(&replica, &work).await?))
    }

    fn hold(&self, bytes: usize) -> Result<Charge, Failure> {
        self.account.try_hold(bytes).map_err(over_budget)
    }

    async fn refresh(&self) -> Result<(), Failure> {
        patiently(&self.host, self.refreshes.next()).await
    }

    fn known(&self, name: &str) -> Option<Found> {
        Some(Found { name: name.into(), dataset: self.directory.find(name)? })
    }

    async fn find(&self, name: &str) -> Result<Found, Failure> {
        checks::table_name(name)?;
        if let Some(found) = self.known(name) {
            return Ok(found);
        }
        self.refresh().await?;
        self.known(name).ok_or_else(|| no_such_table(name))
    }

    /// Starts over if the table turns out to have been dropped.
    async fn with_table<T, Calling>(
        &self,
        name: &str,
        call: impl Fn(Found) -> Calling,
    ) -> Result<T, Failure>
    where
        Calling: Future<Output = Result<T, Stop>>,
    {
        loop {
            match call(self.find(name).await?).await {
                Ok(answer) => return Ok(answer),
                Err(Stop::Failed(failure)) => return Err(failure),
                Err(Stop::Gone) => {}
            }
        }
    }

    /// Has a job done for the first of `hashes`, and returns the last one that it was done for.
    async fn ask(&self, table: &Found, hashes: Hashes, job: Job) -> Result<(u64, Done), Stop> {
        let (id, deadline) = (table.dataset.id, self.host.now() + PATIENCE);
        let (first, last) = hashes.into_inner();
        loop {
            // A shard knows only what it has given away, and not where its range ended before that.
            let HashRange { shard, last_hash, .. } = self.range_of(&table.name, id, first)?;
            let (client, hashes) = (self.account.client(), first..=last.min(last_hash));
            let mut work = Work { client: client.0, shard, table: id, hashes, job: job.clone() };
            let outcome = match self.directory.replica(work.shard).filter(is_fit) {
                Some(replica) => self.perform(&replica, &work).await?,
                None => {
                    work.client = client_elsewhere(self.directory.own_frontend(), client);
                    let reply = (self.relay)(work.shard, wire::encode(&work)).await?;
                    wire::decode(&reply).map_err(garbled)?
                }
            };
            match outcome {
                Outcome::Done { last_hash, done } => {
                    self.account.check_room_for(done.bytes()).map_err(over_budget)?;
                    return Ok((last_hash, done));
                }
                Outcome::NotHere if self.host.now() >= deadline => {
                    let why = "the table is being split or dropped; retry shortly";
                    return Err(Code::Refused.because(why).into());
                }
                Outcome::NotHere => self.host.mark("table.job_rerouted"),
            }
            self.host.sleep(REROUTE_PAUSE).await;
            self.refresh().await?;
        }
    }

    fn range_of(&self, name: &str, id: DatasetId, hash: u64) -> Result<HashRange, Stop> {
        let dataset = self.directory.find(name).filter(|dataset| dataset.id == id);
        Ok(dataset.ok_or(Stop::Gone)?.range_of(hash))
    }

    /// Has a job done for every hash of a table.
    async fn ask_all(&self, table: &Found, job: &Job) -> Result<Vec<Done>, Stop> {
        let of_range = async |mut first: u64, last: u64| {
            let mut all = Vec::new();
            loop {
                let (reached, done) = self.ask(table, first..=last, job.clone()).await?;
                // It may have to wait for a slow shard's.
                let charge = self.hold(done.bytes())?;
                all.push((done, charge));
                if reached >= last {
                    return Ok::<_, Stop>(all);
                }
                first = reached + 1;
            }
        };
        let ranges = table.dataset.ranges.iter();
        let asking =
            Vec::from_iter(ranges.map(|range| of_range(range.first_hash, range.last_hash)));
        Ok(try_join_all(asking).await?.into_iter().flatten().map(|(done, _)| done).collect())
    }
}

/// For each of `shares` jobs that run at once.
fn share_bytes(shares: usize) -> usize {
    (2 * PAGE_BYTES_MAX / shares.max(2)).max(SHARE_BYTES_MIN)
}

fn garbled(why: impl std::fmt::Display) -> Failure {
    Code::Refused.because(format!("two nodes do not understand each other ({why}); upgrade them"))
}
