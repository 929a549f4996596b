//! Filling a replica's store from outside the cluster: some rows, and then entries of another log.

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_types::{LogId, Mark, Position, wire};
use tokio::sync::MutexGuard;
use xxhash_rust::xxh3::xxh3_64;

use super::{Condition, Event, Replica, Status};
use crate::configuration::Configurations;
use crate::{
    DatasetId, DatasetState, DueConfiguration, Eras, Failure, Fault, LayerTxn, Tag, TokenFloor,
    View, WallTime,
};

/// Databases' events gather until layers reload, and nobody is to hear these.
const RELOAD_EVERY_BYTES: usize = 256 << 20;

/// Until it is finished, the store is behind the log's start. So the replica still needs a snapshot
/// if this is dropped, or the node dies.
pub struct Rebuild<'a> {
    replica: &'a Replica,
    start: Mark,
    /// What the layers have loaded, and how many bytes of entries ago.
    loaded: Option<(View, usize)>,
    /// No entry is replayed after the one that drops this.
    last_dataset: Option<DatasetId>,
    has_stopped: bool,
    _alone: MutexGuard<'a, ()>,
}

impl Replica {
    /// Empties the store of a replica whose log begins at `start`. Gives `None`, and does nothing,
    /// if the replica has got that far already.
    pub async fn rebuild(&self, start: Position) -> Result<Option<Rebuild<'_>>, Fault> {
        loop {
            let _ = self.status().wait_for(|now| settled(now, start).is_some()).await;
            let _alone = self.shared.replacing_store.lock().await;
            let Some(needs_store) = settled(&self.shared.status.borrow(), start) else {
                continue;
            };
            let is_wanted = needs_store? && self.shared.log.trimmed() == start;
            let Some(start) = self.shared.log.mark_at(start).filter(|_| is_wanted) else {
                return Ok(None);
            };
            return self.begin_rebuild(start, _alone).await.map(Some);
        }
    }

    pub(super) async fn begin_rebuild<'a>(
        &'a self,
        start: Mark,
        _alone: MutexGuard<'a, ()>,
    ) -> Result<Rebuild<'a>, Fault> {
        let store = self.shared.store.clone();
        store.enable_row_checksums();
        self.shared.peers.host().unblock(move || store.clear()).await?;
        Ok(Rebuild {
            replica: self,
            start,
            loaded: None,
            last_dataset: None,
            has_stopped: false,
            _alone,
        })
    }

    /// What this shard has of each of the `datasets` of the database with this name, as of now.
    pub async fn dataset_states(
        &self,
        database: &str,
        datasets: Vec<DatasetId>,
    ) -> Result<Vec<DatasetState>, Failure> {
        let (_, level) = self.levels.find(Tag::of(database))?;
        let (machine, view) = (level.machine.clone(), self.shared.barrier().await?.of(level.tag));
        let reading = move || -> Result<_, Fault> {
            let state = |dataset| {
                let configuration = view.configuration(dataset)?;
                Ok(DatasetState {
                    configuration,
                    is_untouched: machine.is_untouched(&view, dataset)?,
                })
            };
            datasets.into_iter().map(state).collect()
        };
        Ok(self.shared.peers.host().unblock(reading).await?)
    }

    /// Each entry is an apply batch of its own, since its time is known only once it has been
    /// applied.
    fn replay(
        &self,
        mut view: View,
        entries: &[Bytes],
        until: WallTime,
        last_dataset: Option<DatasetId>,
    ) -> Result<Option<View>, Fault> {
        for entry in entries {
            let mut txn = LayerTxn::new(view, self.levels.iter().map(|level| level.name));
            let _nobody_waits = self.apply_entry(&mut txn, entry)?;
            if txn.now() > until {
                return Ok(None);
            }
            txn.end_entry()?;
            view = self.store_batch(&mut txn)?;
            if last_dataset.is_some_and(|it| view.ownership().has_dropped(it)) {
                return Ok(None);
            }
        }
        Ok(Some(view))
    }
}

/// Whether the replica needs a store, once that is clear.
fn settled(status: &Status, start: Position) -> Option<Result<bool, Fault>> {
    match status.condition() {
        Condition::Playing(view) => (view.position() >= start).then_some(Ok(false)),
        Condition::Loading | Condition::Mismatched(_) => None,
        Condition::NeedsSnapshot { .. } => Some(Ok(true)),
        Condition::Halted(why) => Some(Err(Fault::Fatal(why.clone()))),
    }
}

impl Rebuild<'_> {
    /// Takes rows as [`View::everything`] gave them. They all come before any entry.
    pub async fn put_rows(&mut self, rows: Vec<(Bytes, Bytes)>) -> Result<(), Fault> {
        self.unblock(move |replica| {
            let mut changes = rows.iter().map(|(key, value)| (&key[..], Some(&value[..])));
            Ok(replica.shared.store.write(&mut changes)?)
        })
        .await
    }

    /// Has the replay stop after the entry that drops `dataset`. That may have writes to it too, and only
    /// later entries sweep its rows out.
    pub fn stop_at_drop_of(&mut self, dataset: DatasetId) {
        self.last_dataset = Some(dataset);
    }

    /// Applies those of `entries` that the store lacks; the first of them was at `from`. Returns
    /// false once it has stopped: at a drop, or at an entry from after `until`, which leaves no trace.
    pub async fn replay(
        &mut self,
        from: Position,
        entries: Vec<Bytes>,
        until: WallTime,
    ) -> Result<bool, Fault> {
        if self.has_stopped {
            return Ok(false);
        }
        let (view, earlier) = match self.loaded.take() {
            Some((view, bytes)) if bytes < RELOAD_EVERY_BYTES => (view, bytes),
            _ => (self.unblock(Replica::reload).await?, 0),
        };
        let (at, bytes) = (view.position(), entries.iter().map(Bytes::len).sum::<usize>());
        if !(from..=from + entries.len() as u64).contains(&at) {
            return Err(Fault::Fatal(format!(
                "the entries from {from} do not follow on from {at}"
            )));
        }
        let last_dataset = self.last_dataset;
        if last_dataset.is_some_and(|it| view.ownership().has_dropped(it)) {
            return Err(Fault::Fatal(format!("the rows at {at} are from after the drop")));
        }
        let replaying = move |replica: &Replica| {
            replica.replay(view, &entries[(at - from) as usize..], until, last_dataset)
        };
        let replayed = self.replica.isolate(replaying).await?;
        self.loaded = replayed.map(|view| (view, earlier + bytes));
        self.has_stopped = self.loaded.is_none();
        Ok(!self.has_stopped)
    }

    /// Turns the store, which must stand at the fork of `child`, into that shard's. Its log begins at `start`.
    pub async fn fork(&mut self, child: LogId, start: Mark) -> Result<(), Fault> {
        self.loaded = None;
        self.unblock(move |replica| {
            let view = replica.reload()?;
            if view.ownership().dependant() != Some(child) {
                return Err(Fault::Fatal(format!("{child} did not fork at {}", view.position())));
            }
            let mut txn = LayerTxn::new(view, std::iter::empty());
            replica.hand_down(&mut txn, start)?;
            Ok(replica.shared.store.write(&mut txn.changes())?)
        })
        .await
    }

    /// For a store that may be behind the map, after its last entry.
    pub async fn note_due(&mut self, due: Vec<DueConfiguration>) -> Result<(), Fault> {
        self.loaded = None;
        self.unblock(move |replica| {
            let mut txn = LayerTxn::new(replica.reload()?, std::iter::empty());
            Configurations::note_due(&mut txn, &due)?;
            Ok(replica.shared.store.write(&mut txn.changes())?)
        })
        .await
    }

    /// Makes the store durable, and has the replica play on from the start of its own log. The
    /// counters of `datasets`, which are listed by database, leap to `floor`.
    pub async fn finish(
        self,
        floor: TokenFloor,
        datasets: BTreeMap<String, Vec<DatasetId>>,
        is_behind_others: bool,
    ) -> Result<(), Fault> {
        let start = self.start;
        self.unblock(move |replica| {
            let mut txn = LayerTxn::new(replica.reload()?, std::iter::empty());
            txn.is_behind_others = is_behind_others;
            replica.raise_counters(&mut txn, start, floor, &datasets)?;
            // A repeated restore may have two builders, whose stores must be the same.
            let eras = Eras::after([], xxh3_64(&wire::encode(&(start, floor))));
            replica.begin_era_at(start, &eras, txn.changes()).map_err(Fault::from)
        })
        .await?;
        self.replica.shared.tell(Event::Rescued);
        Ok(())
    }

    async fn unblock<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> T {
        let replica = self.replica.clone();
        self.replica.shared.peers.host().unblock(move || work(&replica)).await
    }
}
