//! One step of a watch, on one replica: the next changes, and then the next part of the listing.
//!
//! A watcher that is still being sent the listing is sent changes only to the keys that it has, and
//! more keys only once it has every change, both from one view. So what it has is always exactly a
//! part of one instant's state, and no view need outlive a step.

use std::ops::ControlFlow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{
    Abort, BriefReader, Failure, FailureKind, Fault, Handle, LoggedWrite, View, WallTime,
};
use stratum_types::ClusterId;

use super::cursor::Progress;
use super::{Cause, Change, Scope, Watchable};
use crate::Served;
use crate::job::Job;
use crate::limits::over_budget;

/// How long a job waits for a change.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(2);
/// Or an idle watch would spin, if the history is next to nothing.
const WAIT_MIN: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadStretch {
    pub scope: Scope,
    pub progress: Progress,
    pub room: Room,
    /// Whether to wait for a change if there is nothing to send.
    pub waits: bool,
}

/// How much a stretch may have. A listed key counts as a write.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Room {
    pub writes: usize,
    pub bytes: usize,
    /// If so, the last key or the only write may take it past its bytes, and the job never waits.
    pub is_large: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stretch {
    pub changes: Vec<Change>,
    /// It is for the job's hashes up to this one. The shard has given the rest away.
    pub last_hash: u64,
    pub progress: Progress,
    /// There was nothing more to read.
    pub is_all: bool,
    /// There was, and it had no room for the bytes.
    pub is_full: bool,
    /// How long the job may wait for a change. Others' writes go on meanwhile, and the history
    /// must still reach back to its `progress` afterwards.
    #[serde(skip)]
    wait_max: Duration,
}

fn too_old() -> Failure {
    FailureKind::Expired.because(
        "the cursor is older than the history, or than a restore or a recovery, or is another \
         cluster's; watch again without it",
    )
}

impl<D: Watchable> Job<D> for ReadStretch {
    const NAME: &'static str = "serving.watch";
    type Output = Stretch;

    fn is_large(&self) -> bool {
        true
    }

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Stretch, Failure> {
        if self.room.is_large {
            return Box::pin(self.read_large(served, replica)).await;
        }
        let read_from = |view| self.read_small(served, replica, view);
        // Before the view is taken, so that no change falls between the two.
        let waiter = self.waits.then(|| served.wait_for_change(replica, &self.scope.prefix));
        let (waiter, Scope { dataset, hashes, .. }) = (waiter.transpose()?, &self.scope);
        // A watch's first stretch never waits for a change, and must have all that was answered.
        let view = match self.waits {
            true => replica.read().await?,
            false => served.read_past_holds(replica, *dataset, hashes.clone()).await?,
        };
        let position = view.position();
        let stretch = read_from(view).await?;
        let is_idle = stretch.is_all
            && stretch.changes.is_empty()
            && stretch.last_hash == *self.scope.hashes.end();
        let Some(waiter) = waiter.filter(|_| is_idle) else { return Ok(stretch) };
        // Any later view will do, so a change costs its watchers no round trip. With no change, one is read
        // all the same, or the cursor would be as old as the wait when it is sent.
        let changed = served.host().timeout(stretch.wait_max, waiter.changed()).await;
        let later = changed.unwrap_or_else(|_| replica.read_again(position).ok());
        match later.filter(|view| view.position() >= position) {
            Some(view) => read_from(view).await,
            None => Ok(stretch),
        }
    }
}

impl ReadStretch {
    /// Thousands of these may run at once, so they read only what is at hand. If that will not do,
    /// this finds out no more than whether there is anything to read.
    async fn read_small<D: Watchable>(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
        view: View,
    ) -> Result<Stretch, Failure> {
        let cluster = served.cluster();
        let attempt =
            BriefReader::new(view.clone()).read_at_once(|view| self.answer::<D>(view, cluster));
        if let Ok(answer) = attempt {
            return answer.map_err(|fault| replica.fail_query(fault))?;
        }
        let job = Self { room: Room { bytes: 0, ..self.room }, ..self.clone() };
        Box::pin(served.run_read(replica, view, move |view| job.answer::<D>(view, cluster))).await?
    }

    /// Only a few of a client's run at once, each on another thread from the start.
    async fn read_large<D: Watchable>(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
    ) -> Result<Stretch, Failure> {
        let (job, account, view) = (self.clone(), served.account.clone(), replica.read().await?);
        let cluster = served.cluster();
        let charged = move |view: &View| {
            let answer = job.answer::<D>(view, cluster);
            let bytes = answer.iter().flatten().map(Stretch::bytes).sum();
            account.try_hold(bytes).map(|charge| (answer, charge))
        };
        let view = replica.hold(view);
        let found = replica.query_at_length(served.client, view, charged).await?;
        found.map_err(over_budget)?.0.map_err(|fault| replica.fail_query(fault))?
    }

    fn answer<D: Watchable>(
        &self,
        view: &View,
        cluster: Option<ClusterId>,
    ) -> Result<Result<Stretch, Failure>, Fault> {
        match self.read::<D>(view, cluster) {
            Ok(stretch) => Ok(Ok(stretch)),
            Err(Abort::Rejected(why)) => Ok(Err(why)),
            Err(Abort::Fault(fault)) => Err(fault),
        }
    }

    fn read<D: Watchable>(
        &self,
        view: &View,
        cluster: Option<ClusterId>,
    ) -> Result<Stretch, Abort<Failure>> {
        let scope = self.owned_part::<D>(view).map_err(Abort::Rejected)?;
        let (era, versions) = (view.era()?, D::versions(view, &scope)?);
        // No other cluster may take the cursor.
        let era = cluster.map_or(era, |cluster| era.in_cluster(cluster));
        let (known_era, after) = self.progress.after.unwrap_or((era, *versions.end()));
        // One that has no keys yet has missed no change, however long it has waited for its turn.
        let after = if self.progress.is_before_listing() { *versions.end() } else { after };
        if known_era != era || !versions.contains(&after) {
            return Err(Abort::Rejected(too_old()));
        }
        let (mut room, mut changes) = (self.room, Vec::new());
        let stopped = match after < *versions.end() {
            true if room.is_left() => {
                self.add_writes::<D>(view, &scope, after, &mut room, &mut changes)?
            }
            is_behind => is_behind.then_some(after),
        };
        let (version, mut list_from) =
            (stopped.unwrap_or(*versions.end()), self.progress.list_from.clone());
        if let Some(from) = list_from.take_if(|_| stopped.is_none() && room.is_left()) {
            let (first, until) = scope.bounds();
            D::list(view, (&first[..]).max(&from), until.as_deref(), |key, value| {
                let bytes = weight(&key, Some(&value));
                if !room.is_left() || (!room.is_large && bytes > room.bytes) {
                    list_from = Some(key);
                    return ControlFlow::Break(());
                }
                room.take(bytes);
                let (value, time) = (Some(value), WallTime::default());
                changes.push(Change {
                    key,
                    value,
                    cause: Cause::Listed,
                    version,
                    time,
                    transaction: None,
                });
                ControlFlow::Continue(())
            })?;
        }
        let is_all = stopped.is_none() && list_from.is_none();
        let progress = Progress { after: Some((era, version)), list_from };
        let is_full = !is_all && room.writes > 0;
        let wait_max =
            D::retention(view, &scope)?.map_or(WAIT_MAX, |it| (it / 4).clamp(WAIT_MIN, WAIT_MAX));
        Ok(Stretch { changes, last_hash: *scope.hashes.end(), progress, is_all, is_full, wait_max })
    }

    /// A shard keeps the keys that it has given away for a while, and they grow stale.
    fn owned_part<D: Watchable>(&self, view: &View) -> Result<Scope, Failure> {
        let (first, last) = self.scope.hashes.clone().into_inner();
        let owned = view.ownership().hashes(self.scope.dataset);
        match D::SHARDING.is_sharded() {
            false => Ok(self.scope.clone()),
            true if owned.contains(&first) => {
                Ok(Scope { hashes: first..=last.min(*owned.end()), ..self.scope.clone() })
            }
            true => Err(FailureKind::Moved.because("the shard no longer has these keys")),
        }
    }

    /// Returns the last version that it looked at, if there was no room for the next.
    fn add_writes<D: Watchable>(
        &self,
        view: &View,
        scope: &Scope,
        after: u64,
        room: &mut Room,
        out: &mut Vec<Change>,
    ) -> Result<Option<u64>, Fault> {
        let (mut reached, mut is_full) = (after, false);
        let list_from = self.progress.list_from.as_deref();
        let is_wanted =
            |key: &[u8]| key.starts_with(&scope.prefix) && list_from.is_none_or(|from| key < from);
        D::writes_after(
            view,
            scope,
            after,
            |version, LoggedWrite { time, is_by_timer, changes, transaction }| {
                let bytes = changes.iter().map(|(key, value)| weight(key, value.as_deref())).sum();
                // A large write goes alone, so that no batch is larger than one write may be.
                let may_go_alone = room.is_large && out.is_empty();
                is_full = !room.is_left() || (bytes > room.bytes && !may_go_alone);
                if is_full {
                    return ControlFlow::Break(());
                }
                room.take(bytes);
                reached = version;
                let cause = if is_by_timer { Cause::Timer } else { Cause::Command };
                let wanted = changes.into_iter().filter(|(key, _)| is_wanted(key));
                out.extend(wanted.map(|(key, value)| Change {
                    key,
                    value,
                    cause,
                    version,
                    time,
                    transaction,
                }));
                ControlFlow::Continue(())
            },
        )?;
        Ok(is_full.then_some(reached))
    }
}

impl Room {
    fn is_left(self) -> bool {
        self.writes > 0 && self.bytes > 0
    }

    fn take(&mut self, bytes: usize) {
        (self.writes, self.bytes) = (self.writes - 1, self.bytes.saturating_sub(bytes));
    }
}

impl Stretch {
    pub fn bytes(&self) -> usize {
        self.changes.iter().map(|it| weight(&it.key, it.value.as_deref())).sum()
    }
}

/// About what a change takes in memory.
fn weight(key: &[u8], value: Option<&[u8]>) -> usize {
    size_of::<Change>() + key.len() + value.map_or(0, <[u8]>::len)
}
