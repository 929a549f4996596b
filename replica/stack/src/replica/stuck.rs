//! An entry that panics, hangs, or meets damage again in apply. It halts this replica, and nothing
//! else.
//!
//! An operator may [`Skip`] it only if no replica has ever applied it. So a replica that has been
//! stuck at an entry stores nothing more until [`Log::confirm`](crate::Log::confirm) has ruled
//! out another skip. A marker file keeps that rule in force across restarts.

use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Gauge;
use stratum_store::StoreError;
use stratum_types::{Position, wire};

use super::progress::Point;
use super::recovery::check_not_condemned;
use super::{Event, Replica};
use crate::state::{PLAYER, cursor};
use crate::{Fault, Feature, Mark, Skip, View};

/// A command hangs if it is still running after so many checks. They are counted, and not timed, so
/// that a pause of the whole process is no hang.
const HANG_CHECKS: u32 = 5;
const HANG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// No position, in the gauge.
const NOT_STUCK: i64 = -1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckEntry {
    /// What would get a replica past it.
    pub skip: Skip,
    /// The name of the database or layer.
    pub level: String,
    /// `None` for a hang.
    pub panic: Option<String>,
    /// False if the replica may have applied it before a restart or a rebuild, and lost the result.
    pub was_never_applied: bool,
    /// Whether the skip would lose a part of a transaction that has committed. No node says so before format 9.
    #[serde(default)]
    pub is_promised: Option<bool>,
}

impl fmt::Display for StuckEntry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { skip: Skip { position, command, .. }, level, panic, .. } = self;
        match command {
            Some(command) => write!(f, "command {command} of entry {position}")?,
            None => write!(f, "entry {position}")?,
        }
        if self.is_promised == Some(true) {
            f.write_str(", a part of a transaction that has committed,")?;
        }
        let kind = if command.is_some() { "database" } else { "layer" };
        match panic {
            Some(panic) => write!(f, " panicked in the {kind} `{level}`: {panic:.200}"),
            None => write!(f, " hangs in the {kind} `{level}`"),
        }
    }
}

/// Why work on an apply thread gave no result.
pub(super) enum Failed {
    Panic(Point, String),
    Fault(Fault),
}

/// For work in which no entry can be skipped.
impl From<Failed> for Fault {
    fn from(failed: Failed) -> Self {
        match failed {
            Failed::Panic(at, panic) => {
                Self::Fatal(format!("entry {} panicked: {panic}", at.position))
            }
            Failed::Fault(fault) => fault,
        }
    }
}

#[derive(Default)]
pub(super) struct Stuck {
    /// Why the replica is halted just now.
    entry: Option<(StuckEntry, Shown)>,
    /// Every batch must be confirmed before it is stored, up to the first that passes this.
    unconfirmed: Option<Position>,
    /// What the marker file says: that this node has applied nothing from here on.
    marker: Option<Position>,
    /// Its earlier incarnations applied nothing from here on, and this one nothing from there.
    untouched_from: Option<Position>,
    stored_until: Position,
    /// The last entry that met damage in apply.
    damaged_at: Option<Position>,
}

/// Clears the gauge when the replica goes on, or goes away.
struct Shown(Gauge);

impl Drop for Shown {
    fn drop(&mut self) {
        self.0.set(NOT_STUCK);
    }
}

impl Stuck {
    pub fn clear(&mut self) {
        self.entry = None;
    }

    fn note_untouched_from(&mut self, position: Position) {
        self.untouched_from = Some(self.untouched_from.map_or(position, |it| it.min(position)));
    }
}

impl Replica {
    /// The entry that has halted this replica, if one has.
    pub fn stuck_entry(&self) -> Option<StuckEntry> {
        let entry = self.shared.stuck.lock().entry.as_ref()?.0.clone();
        let is_understood = self.shared.log.cluster_format().has(Feature::ReportsWarnOfLoss);
        Some(StuckEntry { is_promised: entry.is_promised.filter(|_| is_understood), ..entry })
    }

    /// How far this replica is known to have applied, even if it is not playing now.
    pub async fn furthest_applied(&self) -> Position {
        let store = self.shared.store.clone();
        let reading = move || {
            // A store that has met damage counts, as it does once it is tried again.
            let player = View::new(store.snapshot(), Mark::default(), PLAYER);
            check_not_condemned(&player, true).and_then(|()| cursor::read(&player))
        };
        let stored = self.shared.peers.host().unblock(reading).await;
        stored.unwrap_or_default().position.max(self.shared.stuck.lock().stored_until)
    }

    /// What is committed after this replica's start, no earlier incarnation can have applied.
    pub(super) async fn note_tail_at_start(self) {
        self.gauge("").set(NOT_STUCK);
        loop {
            match self.shared.log.barrier().await {
                Ok(tail) => return self.shared.stuck.lock().note_untouched_from(tail),
                Err(_) => self.shared.peers.host().sleep(RETRY_PAUSE).await,
            }
        }
    }

    pub(super) async fn read_marker(&self) -> Result<(), Fault> {
        let (host, path) = (self.shared.peers.host(), self.marker_path());
        let disk = host.disk();
        let read = host.unblock(move || disk.read_whole(&path)).await.map_err(StoreError::from)?;
        if let Some(position) = read.map(|bytes| wire::decode(&bytes)).transpose()? {
            let stuck = &mut *self.shared.stuck.lock();
            (stuck.marker, stuck.unconfirmed) = (Some(position), Some(position));
            stuck.note_untouched_from(position);
        }
        Ok(())
    }

    /// Runs `work` on an apply thread. After a failure the layers must reload.
    pub(super) async fn isolate<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Failed> {
        self.isolate_batch(false, work).await
    }

    /// The same, but work that `is_ordinary` stays on the node's loop while such work has been brief.
    pub(super) async fn isolate_batch<T: Send + 'static>(
        &self,
        is_ordinary: bool,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Failed> {
        let (replica, host, progress) =
            (self.clone(), self.shared.peers.host(), &self.levels.progress);
        progress.end_entry();
        let contained = move || {
            let host = replica.shared.peers.host();
            let (began, result) = (host.now(), host.contain_panic(|| work(&replica)));
            replica.levels.progress.note_batch_time(host.now() - began);
            result
        };
        let result = match is_ordinary && progress.are_batches_brief() {
            true => host.isolate_if_slow(contained).await,
            false => host.isolate(contained).await,
        };
        match (result, progress.point()) {
            (Ok(result), _) => result.map_err(Failed::Fault),
            (Err(panic), Some(point)) => Err(Failed::Panic(point, panic)),
            (Err(panic), None) => {
                let why = format!("it panicked while saving what it had applied: {panic}");
                Err(Failed::Fault(Fault::Fatal(why)))
            }
        }
    }

    /// Awaits the apply of a batch on top of `base`, and halts the replica meanwhile if that hangs.
    pub(super) async fn watch<T>(&self, base: &View, applying: impl Future<Output = T>) -> T {
        let (mut applying, mut last, mut checks) = (pin!(applying), None, 0);
        loop {
            let host = self.shared.peers.host();
            if let Ok(result) = host.timeout(HANG_CHECK_INTERVAL, &mut applying).await {
                return result;
            }
            let point = self.levels.progress.point();
            checks = if std::mem::replace(&mut last, point) == point { checks + 1 } else { 1 };
            if let (Some(point), HANG_CHECKS) = (point, checks) {
                self.halt_at(base, point, None).await;
            }
        }
    }

    /// Notes that apply has just met damage, and says where if that entry has done so before. It was
    /// no passing error then, and no other replica had a store that is past the entry.
    pub(super) fn damage_recurs(&self) -> Option<Point> {
        let point = self.levels.progress.point()?;
        let before = self.shared.stuck.lock().damaged_at.replace(point.position);
        (before == Some(point.position)).then_some(point)
    }

    /// Does nothing if the apply thread has moved on from `point`.
    pub(super) async fn halt_at(&self, base: &View, point: Point, panic: Option<String>) {
        let (position, level) = (point.position, &self.levels[point.level]);
        let command = point.commands.checked_sub(1).filter(|_| level.is_database);
        let base = base.clone();
        let era = self.shared.peers.host().unblock(move || base.era().unwrap_or_default()).await;
        let skip = Skip { era, position, command };
        let is_untouched = {
            let stuck = &mut *self.shared.stuck.lock();
            if self.levels.progress.point() != Some(point) {
                return;
            }
            stuck.unconfirmed = stuck.unconfirmed.max(Some(position));
            stuck.untouched_from.is_some_and(|from| position >= from.max(stuck.stored_until))
        };
        // If the whole entry is left out, the part stays held, and is finished by a later one.
        let (level, is_promised) = (level.name, Some(point.is_promised && command.is_some()));
        let mut entry =
            StuckEntry { skip, level: level.into(), panic, was_never_applied: false, is_promised };
        let why = format!("{entry}; see docs/runbook.md#a-stuck-entry");
        tracing::error!(shard = %self.shared.shard, "the replica has stopped: {why}");
        self.shared.stop(Event::Halted(why));
        entry.was_never_applied = is_untouched && self.write_marker(position).await;
        let gauge = self.gauge(level);
        let mut stuck = self.shared.stuck.lock();
        stuck.clear();
        gauge.set(position.0 as i64);
        stuck.entry = Some((entry, Shown(gauge)));
    }

    /// Says whether the marker is now at `position`. It never moves back, since an operator may be
    /// acting on it.
    async fn write_marker(&self, position: Position) -> bool {
        let marker = self.shared.stuck.lock().marker;
        if marker >= Some(position) {
            return marker == Some(position);
        }
        self.shared.stuck.lock().marker = Some(position);
        let (host, path) = (self.shared.peers.host(), self.marker_path());
        let disk = host.disk();
        host.unblock(move || disk.replace_whole(&path, &wire::encode(&position))).await.is_ok()
    }

    pub(super) async fn until_skips_differ(&self, from: &[Skip]) {
        while self.shared.log.skips() == from {
            self.shared.peers.host().sleep(RETRY_PAUSE).await;
        }
    }

    /// For the apply thread, with a batch that ends at `until`. If not, it must be confirmed first.
    pub(super) fn may_store(&self, until: Position) -> bool {
        let stuck = &mut *self.shared.stuck.lock();
        let may = stuck.unconfirmed.is_none();
        if may {
            stuck.stored_until = stuck.stored_until.max(until);
        }
        may
    }

    /// Says whether a batch that ends at `until`, and was applied with `skips`, may be stored.
    pub(super) async fn confirm(&self, until: Position, skips: &[Skip]) -> Result<bool, Fault> {
        let host = self.shared.peers.host();
        loop {
            match self.shared.log.confirm(until, skips).await {
                Ok(true) => break,
                Ok(false) => return Ok(false),
                Err(_) => host.sleep(RETRY_PAUSE).await,
            }
        }
        if self.shared.stuck.lock().marker.take_if(|marker| *marker < until).is_some() {
            let (disk, path) = (host.disk(), self.marker_path());
            let removing = move || match disk.remove(&path) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
                _ => disk.sync_dir(Path::new("")),
            };
            host.unblock(removing).await.map_err(StoreError::from)?;
        }
        let stuck = &mut *self.shared.stuck.lock();
        stuck.unconfirmed.take_if(|position| *position < until);
        stuck.stored_until = stuck.stored_until.max(until);
        Ok(true)
    }

    fn marker_path(&self) -> PathBuf {
        format!("stuck-{}", self.shared.shard).into()
    }

    fn gauge(&self, level: &str) -> Gauge {
        let help = "The position of an entry that panicked or hangs in apply, or -1";
        self.shared.metrics.labelled("layer", level).gauge("stuck_entry", help)
    }
}
