//! Numbers the points that were taken, and writes them to the archive. While that is down, they wait here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_layers::points::Cut;
use stratum_log::{MetaStore, Swap};
use stratum_net::Responder;
use stratum_services::backup::{BackupError, Schedule, Vault};
use stratum_stack::WallTime;
use tokio::sync::Notify;

use super::StorePoint;
use super::point::Taken;
use crate::backup::points::{Batch, Head, SavedPoint};
use crate::backup::saved_map::{Rights, SavedMap};
use crate::backup::{Backups, unless_lost};
use crate::map::{from_json, to_json};

/// The last number that any taker may have used. It lies outside the plan's prefix, which every node hears.
const NUMBERS: &str = "restore-points";
const NUMBERS_RESERVED: u64 = 1000;
/// About as long as logs are kept for an archive that is down. Past this, every other one is given up.
const WAITING_MAX: usize = 600;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Points may be this much further apart than two rounds of shipping, and leave no gap.
const GAP_ALLOWANCE: Duration = Duration::from_secs(10);
/// A label that is no further before the last is moved past it, so that each point has its own.
const LABEL_DISORDER_MAX: Duration = Duration::from_secs(1);

/// It outlasts a change of the plan that keeps the place.
#[derive(Default)]
pub(in crate::backup) struct Unstored {
    waiting: Mutex<Waiting>,
    hurried: Notify,
}

#[derive(Default)]
struct Waiting {
    points: Vec<Taken>,
    askers: Vec<Responder<StorePoint>>,
    /// Another node may have stored points since this one did.
    is_new_term: bool,
    complete_stored: Instant,
}

impl Unstored {
    pub(super) fn begin_term(&self, now: Instant) {
        let waiting = &mut *self.waiting.lock();
        (waiting.is_new_term, waiting.complete_stored) = (true, now);
    }

    pub(super) fn add(&self, taken: Taken) {
        let points = &mut self.waiting.lock().points;
        if points.len() >= WAITING_MAX {
            *points = std::mem::take(points).into_iter().step_by(2).collect();
        }
        points.push(taken);
    }

    pub(super) fn store_for(&self, askers: Vec<Responder<StorePoint>>) {
        self.waiting.lock().askers.extend(askers);
        self.hurry();
    }

    pub(super) fn hurry(&self) {
        self.hurried.notify_one();
    }

    /// Since a point with no shard behind was last stored.
    pub(super) fn since_complete(&self, now: Instant) -> Duration {
        now - self.waiting.lock().complete_stored
    }
}

/// What the archive ends with, and what is to follow that.
#[derive(Default)]
struct Writer {
    /// Those that this node may still use.
    numbers: std::ops::Range<u64>,
    head: Head,
    last: Option<SavedPoint>,
    last_map: Option<(u64, SavedMap)>,
    /// A write that fails may have landed, so the very same is given again.
    unwritten: VecDeque<Object>,
}

enum Object {
    Map(u64, Box<SavedMap>),
    Points(Batch, Vec<SavedPoint>),
}

impl Backups {
    pub(super) async fn keep_storing(
        &self,
        vault: &Vault,
        schedule: Schedule,
        unstored: &Unstored,
    ) {
        let (host, mut writer, mut complaint) = (self.node.host(), None, None);
        loop {
            unstored.hurried.notified().await;
            let askers = std::mem::take(&mut unstored.waiting.lock().askers);
            let stored = self.store(vault, schedule, unstored, &mut writer).await;
            let last = stored
                .clone()
                .map_err(|why| why.to_string())
                .and_then(|it| it.ok_or("no point was taken".into()));
            askers.into_iter().for_each(|asker| asker.reply(&last));
            let Err(why) = stored else { continue };
            self.count_failure();
            if complaint.replace(why.clone()).as_ref() != Some(&why) {
                tracing::warn!("restore points are not stored: {why}");
            }
            host.sleep(RETRY_PAUSE).await;
            unstored.hurry();
        }
    }

    /// Returns the last point in the archive.
    async fn store(
        &self,
        vault: &Vault,
        schedule: Schedule,
        unstored: &Unstored,
        writer: &mut Option<Writer>,
    ) -> Result<Option<SavedPoint>, BackupError> {
        // A folder that is no longer mounted takes writes as before.
        vault.check().await?;
        if let Some(writer) = writer {
            self.write(vault, unstored, writer).await?;
        }
        if std::mem::take(&mut unstored.waiting.lock().is_new_term) {
            *writer = None;
        }
        let writer = match writer {
            Some(writer) => writer,
            None => writer.insert(Writer::resume(vault).await?),
        };
        if let Some((number, _)) = writer.last_map
            && unless_lost(SavedMap::read(vault, number).await)?.is_none()
        {
            writer.last_map = None;
        }
        let rights = self.read_rights().await?;
        if writer.numbers.end - writer.numbers.start < WAITING_MAX as u64 {
            writer.numbers = self.reserve_numbers(writer).await?;
        }
        let taken = std::mem::take(&mut unstored.waiting.lock().points);
        writer.prepare(taken, &rights, 2 * schedule.ship_every + GAP_ALLOWANCE);
        self.write(vault, unstored, writer).await.map(|()| writer.last.clone())
    }

    async fn write(
        &self,
        vault: &Vault,
        unstored: &Unstored,
        writer: &mut Writer,
    ) -> Result<(), BackupError> {
        while let Some(object) = writer.unwritten.front() {
            match object {
                Object::Map(number, map) => map.write(vault, *number).await?,
                Object::Points(batch, points) => {
                    batch.write(vault, points).await?;
                    writer.head = writer.head.followed_by(*batch);
                    writer.head.write(vault).await?;
                    if batch.complete > 0 {
                        unstored.waiting.lock().complete_stored = self.node.host().now();
                    }
                    self.node.host().mark("backup.points_stored");
                }
            }
            writer.unwritten.pop_front();
        }
        Ok(())
    }

    /// Those that are left stay in use, unless another taker has had some since. The MetaStore may have
    /// gone back, so they are also past the archive's.
    async fn reserve_numbers(&self, writer: &Writer) -> Result<std::ops::Range<u64>, BackupError> {
        let unavailable = |why: stratum_log::MetaError| BackupError::Unavailable(why.to_string());
        let mut register = self.node.meta().read(NUMBERS).await.map_err(unavailable)?;
        loop {
            let stored = writer.head.last().map_or(0, |batch| batch.last + NUMBERS_RESERVED);
            let used = from_json::<u64>(&register.value).unwrap_or(0);
            let is_own = used + 1 == writer.numbers.end;
            let used = if is_own || used + NUMBERS_RESERVED >= stored { used } else { stored };
            let last = used + NUMBERS_RESERVED;
            match self
                .node
                .meta()
                .swap(NUMBERS, register.version, to_json(&last))
                .await
                .map_err(unavailable)?
            {
                Swap::Done(_) => {
                    return Ok(if is_own { writer.numbers.start } else { used + 1 }..last + 1);
                }
                Swap::Lost(newer) => register = newer,
            }
        }
    }
}

impl Writer {
    async fn resume(vault: &Vault) -> Result<Self, BackupError> {
        let mut writer = Self::default();
        let Some(batch) = Batch::list(vault).await?.pop() else { return Ok(writer) };
        writer.head = writer.head.followed_by(batch);
        writer.last = unless_lost(batch.read(vault).await)?.and_then(|mut points| points.pop());
        if let Some(number) = writer.last.as_ref().map(|last| last.map) {
            writer.last_map =
                unless_lost(SavedMap::read(vault, number).await)?.map(|map| (number, map));
        }
        Ok(writer)
    }

    fn prepare(&mut self, taken: Vec<Taken>, rights: &Rights, gap: Duration) {
        let (mut points, mut previous) = (Vec::new(), None::<&Taken>);
        for taken in &taken {
            let number = self.numbers.next().expect("enough were reserved");
            if previous.is_none_or(|it| {
                !Arc::ptr_eq(&it.layout, &taken.layout) || it.unborn != taken.unborn
            }) {
                self.follow_map(number, taken.layout.saved(&taken.unborn, rights.clone()));
            }
            let point = self.number(number, taken);
            (self.last, previous) = (Some(point.clone()), Some(taken));
            points.push(point);
        }
        for points in
            points.chunk_by(|one, next| one.label < next.label && next.label - one.label <= gap)
        {
            self.unwritten.push_back(Object::Points(Batch::of(points, gap), points.to_vec()));
        }
    }

    fn follow_map(&mut self, number: u64, mut map: SavedMap) {
        // The MetaStore may have gone back to before the highest floor.
        map.token_floor =
            map.token_floor.max(self.last_map.as_ref().and_then(|(_, last)| last.token_floor));
        if self.last_map.as_ref().is_none_or(|(_, last)| *last != map) {
            self.unwritten.push_back(Object::Map(number, Box::new(map.clone())));
            self.last_map = Some((number, map));
        }
    }

    /// A shard that is behind is no further behind than it was in the last point.
    fn number(&self, number: u64, Taken { label, layout, cuts, .. }: &Taken) -> SavedPoint {
        let last_label = self.last.as_ref().map_or(WallTime(0), |last| last.label);
        let label = if last_label - *label <= LABEL_DISORDER_MAX {
            WallTime(label.0.max(last_label.0 + 1))
        } else {
            *label
        };
        let mut cuts = cuts.clone();
        for (shard, cut) in &mut cuts {
            let earlier = self.last.as_ref().and_then(|last| *last.cuts.get(shard)?);
            if cut.is_none_or(|it| it.is_behind) && layout.split_of(*shard).is_none() {
                *cut = cut
                    .iter()
                    .chain(&earlier)
                    .map(|it| it.mark)
                    .max()
                    .map(|mark| Cut { mark, is_behind: true });
            }
        }
        SavedPoint {
            number,
            label,
            map: self.last_map.as_ref().expect("it was just followed").0,
            cuts,
        }
    }
}
