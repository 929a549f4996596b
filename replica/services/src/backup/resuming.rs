//! Decides whether a new leader goes on from the archive's end, or begins anew with a base.
//!
//! After a recovery, or more rollbacks than are tolerated, the archive may end in a history that the
//! shard has left. The shard's entries must never follow on from that one.

use bytes::Bytes;
use stratum_stack::{Feature, Mark, Position};

use super::catalog::Catalog;
use super::legacy::Timeline;
use super::objects::{Origin, Point};
use super::vault::is_there;
use super::{Backup, BackupError, Job};

impl Backup {
    /// `timeline` is there for a legacy backup.
    pub(super) async fn starting_point(
        &self,
        job: &Job,
        catalog: &Catalog,
        timeline: Option<&Timeline>,
    ) -> Result<Point, BackupError> {
        let mut own = self.context.barrier().await?.mark();
        let Some(end) = catalog.end() else {
            return Ok(self
                .note_origin(job)
                .await?
                .map_or(self.first_point(0, own), Origin::point));
        };
        let head = timeline.and_then(|it| it.head.as_ref().ok());
        let last_span = head.map_or(end.span, |it| it.point().span.max(end.span));
        if end.position() < self.context.log().trimmed() {
            // The span stays, since this may be a former leader whose catalog is out of date.
            return Ok(self.first_point(last_span, own));
        }
        if end.position() <= own.position
            && self.has_history_of(job, catalog, timeline, end).await?
        {
            return Ok(end);
        }
        tracing::warn!("the backup of {} may be of another history; starting anew", job.shard);
        // An earlier build may still ship to this archive, and knows no spans. Only a hole in the
        // positions keeps it from joining the two.
        let may_have_earlier_build = |own: Mark| !own.is_salted() && end.name_ending() == [0; 3];
        if may_have_earlier_build(own) && own.position < end.position() {
            return Err(BackupError::Refused(
                "the shard has lost entries that are in the backup, as when its disks go back in \
                 time; keep that backup for them, and start one in an empty place"
                    .into(),
            ));
        }
        let adjoins = |own| self.first_point(0, own).position() <= end.position();
        while may_have_earlier_build(own) && adjoins(own) {
            self.context.propose_nothing().await?;
            own = self.context.barrier().await?.mark();
        }
        Ok(self.first_point(if may_have_earlier_build(own) { 0 } else { last_span + 1 }, own))
    }

    /// A new shard is shipped from its first entry, so that it can be restored before it has a base.
    async fn note_origin(&self, job: &Job) -> Result<Option<Origin>, BackupError> {
        if !self.context.format().has(Feature::RestorePoints) {
            return Ok(None);
        }
        let (log, origin) = (self.context.log(), (job.origin)().await?);
        let is_kept = |it: &Origin| {
            log.trimmed() == it.start.position && log.mark_at(it.start.position) == Some(it.start)
        };
        let Some(origin) = origin.filter(is_kept) else { return Ok(None) };
        job.vault.put(&Origin::name(job.shard), &origin).await.map(|()| Some(origin))
    }

    /// An unsalted log begins one entry early, so that the next leader has one to compare.
    fn first_point(&self, span: u64, own: Mark) -> Point {
        let early = just_before(own.position).max(self.context.log().trimmed());
        Point { span, mark: if own.is_salted() { own } else { Mark::unsalted(early) } }
    }

    /// This replica must have played up to `end`, and its log must not be trimmed past that.
    async fn has_history_of(
        &self,
        job: &Job,
        catalog: &Catalog,
        timeline: Option<&Timeline>,
        end: Point,
    ) -> Result<bool, BackupError> {
        let (log, position) = (self.context.log(), end.position());
        if log.mark_at(position) != Some(end.mark) {
            return Ok(false);
        }
        if end.mark.is_salted() || position == Position::ZERO {
            return Ok(true);
        }
        // Unsalted marks are equal in any two histories, so it takes other evidence.
        if position > log.trimmed() {
            return self.has_last_entry_of(job, catalog, end).await;
        }
        // Another history would have entries from after the archive last heard of this one. The
        // audit shows that this replica's store is not the lost history's.
        let dated = job.dates.as_ref().zip(timeline);
        let is_older =
            dated.is_some_and(|(dates, it)| (dates.latest_before)(position) <= it.last_reach());
        Ok(is_older && self.context.has_examiner() && self.context.examine().await.is_ok())
    }

    /// Entries carry their time and their proposer's numbers, so one stands for all before it.
    async fn has_last_entry_of(
        &self,
        job: &Job,
        catalog: &Catalog,
        end: Point,
    ) -> Result<bool, BackupError> {
        let last = catalog.shipments.iter().rfind(|it| it.from < end && it.end() == end);
        let Some(last) = last else { return Ok(false) };
        let own = self.read_log(just_before(end.position()), 1).await?;
        match job.vault.get::<Vec<Bytes>>(&last.name(job.shard)).await {
            Ok(entries) => Ok(entries.last() == own.payloads.first()),
            Err(why) => is_there(Err(why)),
        }
    }
}

pub(super) fn just_before(position: Position) -> Position {
    Position(position.0.saturating_sub(1))
}
