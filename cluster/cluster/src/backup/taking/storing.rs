//! Writes the points that were taken to the archive. While that is down, they wait here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_layers::points::Cut;
use stratum_net::Responder;
use stratum_services::backup::{BackupError, Schedule, Vault};
use stratum_stack::{Feature, Format, TokenFloor, WallTime};
use tokio::sync::Notify;

use super::StorePoint;
use super::point::Taken;
use crate::backup::points::{Batch, Head, SavedPoint};
use crate::backup::saved_map::{Rights, SavedMap};
use crate::backup::{Backups, unless_lost};

/// About as long as logs are kept for an archive that is down. Past this, every other one is given up.
const WAITING_MAX: usize = 600;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Points may be this much further apart than two rounds of shipping, and leave no gap.
const GAP_ALLOWANCE: Duration = Duration::from_secs(10);
/// A label that is no further before the last is moved past it, so that each point has its own.
const LABEL_DISORDER_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::backup) struct Unstored {
    waiting: Mutex<Waiting>,
    hurried: Notify,
}

#[derive(Default)]
struct Waiting {
    points: Vec<Taken>,
    askers: Vec<Responder<StorePoint>>,
    complete_stored: Instant,
}

impl Unstored {
    pub(super) fn begin_term(&self, now: Instant) {
        self.waiting.lock().complete_stored = now;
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

    /// Each term that has points waiting, with the number of the last.
    fn terms(&self) -> Vec<(u64, u64)> {
        let points = &self.waiting.lock().points;
        let terms = points.chunk_by(|one, next| one.number.term == next.number.term);
        terms.map(|it| (it[0].number.term, it[it.len() - 1].number.value)).collect()
    }

    fn take(&self, term: u64, last: u64) -> Vec<Taken> {
        let is_meant = |it: &mut Taken| it.number.term == term && it.number.value <= last;
        self.waiting.lock().points.extract_if(.., is_meant).collect()
    }

    /// Since a point with no shard behind was last stored.
    pub(super) fn since_complete(&self, now: Instant) -> Duration {
        now - self.waiting.lock().complete_stored
    }
}

/// Writes the points of one term. None names an earlier term's map, so maps expire in their order.
#[derive(Default)]
struct Writer {
    term: u64,
    head: Head,
    last: Option<SavedPoint>,
    /// That of the last point, even if it is lost.
    last_number: u64,
    last_map: Option<(u64, SavedMap)>,
    /// The highest so far. The MetaStore may have gone back to before that.
    token_floor: Option<TokenFloor>,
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
        let (host, mut writer, mut complaint) = (self.node.host(), Writer::default(), None);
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

    /// Returns the last point that this node has stored.
    async fn store(
        &self,
        vault: &Vault,
        schedule: Schedule,
        unstored: &Unstored,
        writer: &mut Writer,
    ) -> Result<Option<SavedPoint>, BackupError> {
        // A folder that is no longer mounted takes writes as before.
        vault.check().await?;
        self.write(vault, unstored, writer).await?;
        for (term, last) in unstored.terms() {
            if term != writer.term {
                *writer = Writer::begin(vault, term).await?;
            }
            if let Some((number, _)) = writer.last_map
                && unless_lost(SavedMap::read(vault, number).await)?.is_none()
            {
                writer.last_map = None;
            }
            // The rights are read after these points were taken, so that they cover every dataset in them.
            let rights = self.read_rights().await?;
            writer.prepare(
                unstored.take(term, last),
                &rights,
                2 * schedule.ship_every + GAP_ALLOWANCE,
                self.node.format(),
            );
            self.write(vault, unstored, writer).await?;
        }
        Ok(writer.last.clone().filter(|last| last.number >= writer.term))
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
}

impl Writer {
    async fn begin(vault: &Vault, term: u64) -> Result<Self, BackupError> {
        let mut writer = Self { term, ..Self::default() };
        let (head, listed) = (Head::read(vault).await?, Batch::list(vault).await?);
        let numbers = head.batches.iter().chain(&listed).map(|it| it.last);
        writer.last_number = numbers.filter(|&last| last < term).max().unwrap_or(0);
        let Some(batch) = listed.into_iter().rfind(|it| it.last < term) else {
            return Ok(writer);
        };
        writer.head = writer.head.followed_by(batch);
        writer.last = unless_lost(batch.read(vault).await)?.and_then(|mut points| points.pop());
        if let Some(number) = writer.last.as_ref().map(|last| last.map) {
            writer.token_floor =
                unless_lost(SavedMap::read(vault, number).await)?.and_then(|map| map.token_floor);
        }
        Ok(writer)
    }

    fn prepare(&mut self, taken: Vec<Taken>, rights: &Rights, gap: Duration, format: Format) {
        let (mut points, mut previous) = (Vec::new(), None::<&Taken>);
        for taken in &taken {
            if previous.is_none_or(|it| {
                !Arc::ptr_eq(&it.layout, &taken.layout) || it.unborn != taken.unborn
            }) {
                self.follow_map(
                    taken.number.value,
                    taken.layout.saved(&taken.unborn, rights.clone()),
                );
            }
            let point = self.saved(taken, format);
            self.last_number = point.number;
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
        self.token_floor = self.token_floor.max(map.token_floor);
        map.token_floor = self.token_floor;
        if self.last_map.as_ref().is_none_or(|(_, last)| *last != map) {
            self.unwritten.push_back(Object::Map(number, Box::new(map.clone())));
            self.last_map = Some((number, map));
        }
    }

    /// A shard that is behind is no further behind than it was in the last point.
    fn saved(
        &self,
        Taken { number, label, layout, cuts, .. }: &Taken,
        format: Format,
    ) -> SavedPoint {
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
            number: number.value,
            label,
            map: self.last_map.as_ref().expect("it was just followed").0,
            cuts,
            previous: if format.has(Feature::PointsAreChained) { self.last_number } else { 0 },
        }
    }
}
