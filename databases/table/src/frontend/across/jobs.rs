//! What one replica does for a call that concerns a whole table. These types go between nodes: only
//! add variants.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{ClientId, Configuration, DatasetId, Fault, Handle, View};
use stratum_table_api::pb::{Code, Failure};
use stratum_types::LogId;

use super::Across;
use crate::Table;
use crate::frontend::{patiently, translate};
use crate::state::features::Features;
use crate::state::feed::{Progress, Reading, Stretch};
use crate::state::index::{self, Bounds};
use crate::state::keys::Hashes;
use crate::state::listing::{self, Listing, Room};

/// How long a job waits for a change. It is within the time for which a relay waits for the job.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Work {
    /// Whose turn it takes, as a [`ClientId`].
    pub client: u64,
    pub shard: LogId,
    pub table: DatasetId,
    pub hashes: Hashes,
    pub job: Job,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Job {
    Configure(Configuration),
    Describe,
    Scan { from: Bytes, room: Room },
    Query { column: String, bounds: Bounds, from: Bytes, room: Room },
    Changes { partition: Option<Bytes>, progress: Progress, room: Room, waits: bool },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Done {
        last_hash: u64,
        done: Done,
    },
    /// A split has taken the first hash elsewhere, or the table was dropped.
    NotHere,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Done {
    Configured,
    ReadyIndexes(Vec<String>),
    Rows(Listing),
    Changes(Stretch),
}

impl Across {
    pub(super) async fn perform(
        &self,
        replica: &Handle<Table>,
        work: &Work,
    ) -> Result<Outcome, Failure> {
        match &work.job {
            Job::Configure(configuration) => {
                let configuring = replica.configure(work.table, configuration.clone());
                let kept = patiently(&self.host, configuring).await?;
                let last_hash = *work.hashes.end().min(kept.end());
                return Ok(match kept.contains(work.hashes.start()) {
                    true => Outcome::Done { last_hash, done: Done::Configured },
                    false => Outcome::NotHere,
                });
            }
            Job::Changes { partition, waits: true, .. } => {
                // Before the view is taken, so that no change falls between the two.
                let mut waiter = self.waiters.join(replica, work.table, partition.as_deref());
                let outcome = self.read(replica, work).await?;
                if !outcome.is_idle(&work.hashes) {
                    return Ok(outcome);
                }
                if self.host.timeout(WAIT_MAX, waiter.changed()).await.is_err() {
                    return Ok(outcome);
                }
            }
            _ => {}
        }
        self.read(replica, work).await
    }

    async fn read(&self, replica: &Handle<Table>, work: &Work) -> Result<Outcome, Failure> {
        let view = patiently(&self.host, replica.read()).await?;
        let work = work.clone();
        let reading = replica.query(ClientId(work.client), view, move |view| work.read(view));
        patiently(&self.host, reading)
            .await?
            .unwrap_or_else(|fault| Err(translate(replica.report(fault))))
    }
}

impl Done {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Configured | Self::ReadyIndexes(_) => 0,
            Self::Rows(listing) => listing.bytes(),
            Self::Changes(stretch) => stretch.changes.len(),
        }
    }
}

impl Outcome {
    fn is_idle(&self, hashes: &Hashes) -> bool {
        let Self::Done { last_hash, done: Done::Changes(stretch) } = self else { return false };
        last_hash == hashes.end() && stretch.is_all && stretch.changes.is_empty()
    }
}

impl Work {
    /// A shard only ever loses hashes. So those that it has now, it had when it was configured.
    fn read(&self, view: &View) -> Result<Result<Outcome, Failure>, Fault> {
        let (owned, features) =
            (view.ownership().hashes(self.table), Features::read(view, self.table)?);
        if !owned.contains(self.hashes.start()) {
            return Ok(Ok(Outcome::NotHere));
        }
        let last_hash = *self.hashes.end().min(owned.end());
        let done = self.do_for(view, &features, &(*self.hashes.start()..=last_hash))?;
        Ok(done.map(|done| Outcome::Done { last_hash, done }))
    }

    fn do_for(
        &self,
        view: &View,
        features: &Features,
        hashes: &Hashes,
    ) -> Result<Result<Done, Failure>, Fault> {
        let (table, indexes) = (self.table, &features.indexes);
        let is_ready = |id| !features.building.contains_key(id);
        Ok(match &self.job {
            Job::Configure(_) => Ok(Done::Configured),
            Job::Describe => {
                let ready = indexes.iter().filter(|(_, id)| is_ready(id));
                Ok(Done::ReadyIndexes(ready.map(|(column, _)| column.clone()).collect()))
            }
            Job::Scan { from, room } => {
                Ok(Done::Rows(listing::rows(view, table, (hashes, None), from, *room)?))
            }
            Job::Query { column, bounds, from, room } => match indexes.get(column) {
                Some(id) if is_ready(id) => {
                    let (index, part) = ((column.as_str(), *id), (table, hashes));
                    Ok(Done::Rows(index::query(view, part, index, (bounds, from), *room)?))
                }
                Some(_) => Err(Code::Refused
                    .because(format!("the index on {column:?} is being built; retry later"))),
                None => Err(Code::Invalid
                    .because(format!("the table has no index on {column:?}; create one"))),
            },
            Job::Changes { .. } if !features.has_feed() => Err(Code::Invalid
                .because("the table has no change feed; give it one with `stratum table feed`")),
            Job::Changes { partition, progress, room, .. } => {
                let reading = Reading { table, hashes, partition: partition.as_deref() };
                let why = "the cursor is older than the feed, or than a restore or a recovery; read the rows again";
                let stretch = reading.read(view, features, progress, *room)?;
                stretch.map(Done::Changes).ok_or_else(|| Code::CursorTooOld.because(why))
            }
        })
    }
}
