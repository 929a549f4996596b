//! Changing a dataset's settings on every shard, and dropping it.
//!
//! 1. The new configuration is swapped into the dataset's record in the map, marked as unsettled.
//!    From here on the change only goes forward.
//! 2. Every shard is sent it. A shard keeps the newest that it has had, so any node may repeat this.
//! 3. The record is marked as settled, or for a drop it is removed, which frees the name.
//!
//! If the asking node dies after step 1, the leader of the dataset's first shard does the rest. The
//! name is freed last, so no node says that a dataset is gone while some shard still serves it.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use stratum_layers::transactions::Transactions;
use stratum_stack::{
    Configurable, Configuration, Database, Dataset, DatasetId, DueConfiguration, Era, Failure,
    FailureKind, Feature, Handle, Notes, Tag, View,
};
use stratum_types::{LogId, wire};

use crate::Served;
use crate::datasets::{check_revision, no_such_dataset};
use crate::fan_out::{Covered, OnSlice};
use crate::floors::Discard;
use crate::job::Job;
use crate::transactions::leads;

/// Calls that change nothing renew a revision only so often, or no real change could name it in time.
const RENEWAL_GAP_MS: u64 = 1000;
/// How often a node looks for changes that were cut short.
const SETTLE_INTERVAL: Duration = Duration::from_secs(2);
/// How often it looks for a shard that has gone back. That refuses some writes meanwhile.
const DUE_INTERVAL: Duration = Duration::from_millis(500);
/// No transaction whose shards serve holds a partition for longer.
const STUCK_AFTER: Duration = crate::PATIENCE.saturating_mul(2);
const STUCK_INTERVAL: Duration = Duration::from_millis(100);
/// Settings are part of the map, which every node holds.
const SETTINGS_BYTES_MAX: usize = 16 << 10;

impl<D: Configurable> Served<D> {
    /// Has this node take part in [`configure`](Self::configure) and
    /// [`drop_dataset`](Self::drop_dataset), and finish those that other nodes have left half done.
    /// Every node must call this as it starts.
    #[must_use]
    pub fn configuring(self) -> Self {
        self.accept::<OnSlice<Configuration>>();
        self.accept::<OnSlice<Discard>>();
        if !self.shared.is_settling.swap(true, Relaxed) {
            self.host().spawn(self.clone().keep_settling()).detach();
            self.host().spawn(self.clone().keep_applying_due()).detach();
        }
        self
    }

    /// Changes a dataset's settings. Returns what `edit` said, once every shard has applied its
    /// result or a later one. Changes that are made at the same time all take effect, one after
    /// another. After `OutcomeUnknown`, the change reaches either every shard or none.
    ///
    /// `edit` may be run several times, and after a lost message even on its own result. So it
    /// should say what the settings are to be: set a limit to 5, and do not add 1 to it.
    pub async fn configure<T>(
        &self,
        name: &str,
        edit: impl Fn(&mut D::Settings) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let edit = &|_: &Notes, configuration: &mut Configuration| {
            let mut settings = configuration.settings::<D>()?;
            let said = edit(&mut settings)?;
            configuration.settings = wire::encode(&settings).into();
            if configuration.settings.len() > SETTINGS_BYTES_MAX {
                let why =
                    format!("settings may take {SETTINGS_BYTES_MAX} bytes; keep more in rows");
                return Err(FailureKind::Invalid.because(why));
            }
            Ok(said)
        };
        match self.shared.directory.find(name).filter(|it| it.notes.operation.is_some()) {
            // Its indexes, say, are being built.
            Some(unfinished) if !unfinished.notes.is_loading() => {
                self.change(name, unfinished.id, edit).await
            }
            _ => self.with_dataset(name, |dataset| self.change(name, dataset.id, edit)).await,
        }
    }

    /// Drops the dataset with this name, if there is one, and it has the ID `if_id` where that is
    /// given. Says whether there was. Once this returns, no shard takes a command or answers a read
    /// for it. Until then, the shards that have heard of the drop hold its calls up.
    pub async fn drop_dataset(
        &self,
        name: &str,
        if_id: Option<DatasetId>,
    ) -> Result<bool, Failure> {
        let found = self.find_latest(name).await?.map(|dataset| dataset.id);
        let Some(id) = found.filter(|&id| if_id.is_none_or(|meant| meant == id)) else {
            return Ok(false);
        };
        let edit = |_: &Notes, configuration: &mut Configuration| {
            configuration.is_dropped = true;
            Ok(())
        };
        match self.change(name, id, &edit).await {
            Ok(()) | Err(Failure { kind: FailureKind::NoSuchDataset, .. }) => Ok(true),
            Err(failure) => Err(failure),
        }
    }

    /// It fails as `NoSuchDataset` if the dataset with this ID is dropped first, or meanwhile.
    pub(crate) async fn change<T>(
        &self,
        name: &str,
        id: DatasetId,
        edit: &impl Fn(&Notes, &mut Configuration) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.channel::<OnSlice<Configuration>>()?;
        let take_turn = || self.take_turn(&self.shared.costly_calls.changes_to_map);
        // After a swap that seemed lost, an earlier attempt at it may have won.
        let mut has_swapped = false;
        let changing = async {
            let (mut turn, mut first_seen) = (take_turn().await?, None);
            loop {
                let dataset = self.find_latest(name).await?.filter(|dataset| dataset.id == id);
                let dataset = dataset.ok_or_else(|| no_such_dataset::<D>(name))?;
                let mut new = dataset.notes.configuration.clone();
                if new.is_dropped {
                    has_swapped = true;
                    self.settle(name, &dataset, new).await?;
                    return Err(no_such_dataset::<D>(name));
                }
                let said = edit(&dataset.notes, &mut new)?;
                let now = self.host().wall_time().0;
                if new == dataset.notes.configuration {
                    // Any renewal since this call began has voided the tries that came before it.
                    if first_seen.is_some_and(|revision| revision != new.revision) {
                        return self.settle(name, &dataset, new).await.map(|()| said);
                    }
                    let gap_left = RENEWAL_GAP_MS.saturating_sub(new.revision.abs_diff(now));
                    if first_seen.replace(new.revision).is_none() && gap_left > 0 {
                        drop(turn);
                        self.host().sleep(Duration::from_millis(gap_left)).await;
                        turn = take_turn().await?;
                        continue;
                    }
                } else if self.if_revision.is_some() {
                    // It is read after `dataset`, and the swap fails if that has changed since.
                    check_revision(self.if_revision, self.revision(name).await?)?;
                }
                // After `stratum recover` the map may be behind its shards. Time gets it ahead.
                new.revision = (new.revision + 1).max(now);
                has_swapped = true;
                if self.note_unsettled(name, &dataset, new.clone()).await? {
                    self.host().mark("serving.change_noted");
                    return self.settle(name, &dataset, new).await.map(|()| said);
                }
                self.host().mark("serving.change_overtaken");
            }
        };
        let outcome = changing.await;
        outcome.map_err(|why| match why.kind {
            FailureKind::NoSuchDataset | FailureKind::Superseded => why,
            _ if !has_swapped => why,
            _ => FailureKind::OutcomeUnknown
                .because(format!("the change is not confirmed yet: {why}")),
        })
    }

    /// Step 1. Returns false if the record has changed since `dataset` was read.
    async fn note_unsettled(
        &self,
        name: &str,
        dataset: &Dataset,
        configuration: Configuration,
    ) -> Result<bool, Failure> {
        let notes = unsettled(dataset, configuration);
        self.patiently(self.shared.directory.annotate(name, dataset.id, &dataset.notes, &notes))
            .await
    }

    /// Steps 2 and 3. If a newer change has been noted meanwhile, it stays unsettled.
    async fn settle(
        &self,
        name: &str,
        dataset: &Dataset,
        configuration: Configuration,
    ) -> Result<(), Failure> {
        let mut floor = 0;
        if configuration.is_dropped && self.common_format().has(Feature::VersionsOutliveDrops) {
            let gather = |highest: u64| {
                floor = floor.max(highest);
                Ok(())
            };
            self.fan_out(dataset, &Discard(configuration.clone()), gather).await?;
        } else {
            self.fan_out(dataset, &configuration, |()| Ok(())).await?;
        }
        self.host().mark("serving.change_sent");
        let directory = &self.shared.directory;
        if configuration.is_dropped {
            return self.patiently(directory.remove(name, dataset.id, floor)).await;
        }
        let unsettled = unsettled(dataset, configuration);
        let settled = Notes { is_unsettled: false, ..unsettled.clone() };
        self.patiently(directory.annotate(name, dataset.id, &unsettled, &settled)).await.map(drop)
    }

    /// Whatever fails here is tried again in the next round.
    async fn keep_settling(self) {
        loop {
            self.host().tick(SETTLE_INTERVAL).await;
            for (name, dataset) in self.shared.directory.list() {
                let Notes { configuration, is_unsettled, .. } = &dataset.notes;
                if *is_unsettled && self.led_replica(dataset.shard_of(0)).is_some() {
                    self.host().mark("serving.change_finished_by_another");
                    if let Err(why) = self.settle(&name, &dataset, configuration.clone()).await {
                        tracing::warn!(
                            "a change or drop of {} {name:?} is unfinished: {why}",
                            D::NAME
                        );
                    }
                } else if !is_unsettled && let Some(held) = self.held_after_loss(&dataset).await {
                    let _ =
                        self.note_unsettled(&name, &dataset, held.max(configuration.clone())).await;
                }
            }
        }
    }

    /// Has the shards that this node leads apply what is [due](DueConfiguration) there. That needs neither
    /// the map nor a dataset's other shards. Whatever fails is tried again in the next round.
    async fn keep_applying_due(self) {
        loop {
            self.host().tick(DUE_INTERVAL).await;
            let mut outdated = self.shared.directory.replicas();
            outdated.retain(|it| it.read_stale().is_ok_and(|view| view.ownership().is_outdated()));
            outdated.retain(leads);
            join_all(Vec::from_iter(outdated.iter().map(|it| self.apply_due(it)))).await;
        }
    }

    async fn apply_due(&self, replica: &Handle<D>) -> Result<(), Failure> {
        let all = self.read_view(replica, replica.read_stale()?, View::due_configurations).await?;
        let own = all.into_iter().filter(|due| due.database == Tag::of(D::NAME));
        let apply = |DueConfiguration { dataset, configuration, .. }| {
            self.host().mark("serving.due_configuration_sent");
            self.patiently(replica.configure(dataset, configuration))
        };
        join_all(Vec::from_iter(own.map(apply))).await.into_iter().try_for_each(|it| it.map(drop))
    }

    /// An accepted loss may take a shard or the map back to before a change. If a shard that this
    /// node leads has had such a loss, and differs from the map, this gives its configuration.
    async fn held_after_loss(&self, dataset: &Dataset) -> Option<Configuration> {
        let id = dataset.id;
        let read = move |view: &View| {
            (view.era()? != Era::default()).then(|| view.configuration(id)).transpose()
        };
        for range in dataset.ranges.iter() {
            if let Some(replica) = self.led_replica(range.shard)
                && let Ok(view) = replica.read_stale()
                && let Ok(Some(held)) = self.read_view(&replica, view, read).await
                && held != dataset.notes.configuration
            {
                return Some(held);
            }
        }
        None
    }
}

fn unsettled(dataset: &Dataset, configuration: Configuration) -> Notes {
    Notes { configuration, is_unsettled: true, operation: dataset.notes.operation.clone() }
}

impl<D: Database> Served<D> {
    pub(crate) fn led_replica(&self, shard: LogId) -> Option<Handle<D>> {
        self.shared.directory.replica(shard).filter(leads)
    }
}

/// What a frontend has made of the last settings that it met, so that it need not decode them for each call.
#[derive(Default)]
pub struct FromSettings<T>(Option<((DatasetId, u64), T)>);

impl<T> FromSettings<T> {
    /// There is nothing for a dataset whose settings have never been changed.
    #[inline]
    pub fn get(&mut self, dataset: &Dataset, make: impl FnOnce(&Dataset) -> T) -> Option<&T> {
        let key = (dataset.id, Some(dataset.notes.configuration.revision).filter(|&it| it > 0)?);
        self.0.take_if(|(last, _)| *last != key);
        Some(&self.0.get_or_insert_with(|| (key, make(dataset))).1)
    }
}

/// It may be done any number of times, so it does not count as a write.
impl<D: Configurable> Job<D> for OnSlice<Configuration> {
    const NAME: &'static str = "serving.configure";
    type Output = Covered<()>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Covered<()>, Failure> {
        let dataset = self.slice.dataset;
        let is_stuck = || {
            let layer = replica.layer::<Transactions>().filter(|_| !self.job.is_dropped);
            layer.is_some_and(|it| it.longest_hold_in(dataset) >= STUCK_AFTER)
        };
        let until_stuck = async |wanted| {
            while is_stuck() != wanted {
                served.host().sleep(STUCK_INTERVAL).await;
            }
        };
        let read = move |view: &View| view.configuration(dataset);
        // Each try keeps new transactions out, which cannot end a hold that waits for another shard.
        let kept = loop {
            let mut configuring = pin!(replica.configure(dataset, self.job.clone()));
            tokio::select! {
                biased;
                () = until_stuck(true) => {}
                kept = &mut configuring => break kept?,
            }
            if served.read_view(replica, replica.read_stale()?, read).await? >= self.job {
                break configuring.await?;
            }
            served.host().mark("serving.change_awaits_stuck_hold");
            until_stuck(false).await;
        };
        served.host().mark("serving.shard_configured");
        Ok(Covered { last_hash: self.part_within(kept)?.last_hash, output: () })
    }
}
