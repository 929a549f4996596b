//! What a vault has of one shard, going by the names of its objects.

use stratum_stack::{Mark, Position};
use stratum_types::LogId;

use super::objects::{Base, Point, Shipment};
use super::run::Run;
use super::{BackupError, Vault};

pub(super) struct Catalog {
    pub shard: LogId,
    /// Oldest first.
    pub bases: Vec<Base>,
    /// By their first points.
    pub shipments: Vec<Shipment>,
}

impl Catalog {
    /// It reads in the reverse of the order of writing, so that nothing seems to be missing.
    pub async fn list(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let bases = Base::list(vault, shard).await?;
        Ok(Self { shard, bases, shipments: Shipment::list(vault, shard).await? })
    }

    /// Past every entry that the archive has, or shows in a base.
    pub fn end(&self) -> Option<Point> {
        self.points().max()
    }

    /// Where each base is, and each shipment ends.
    pub fn points(&self) -> impl Iterator<Item = Point> {
        let bases = self.bases.iter().map(|base| base.point);
        self.shipments.iter().map(|shipment| shipment.end()).chain(bases)
    }

    /// Fails unless all of `base` is there, and the log from it to `until`.
    pub async fn check_from(
        &self,
        vault: &Vault,
        base: Base,
        until: Point,
    ) -> Result<(), BackupError> {
        let run = self.run(base.point);
        if !run.contains(until) {
            return Err(BackupError::Incomplete(self.hole_after(&run)));
        }
        base.check_parts(vault, self.shard).await
    }

    pub fn run(&self, start: Point) -> Run {
        Run::joined(start, &self.shipments)
    }

    /// The log from `start` to the shipment that reaches `goal`, if it is all there.
    pub fn run_to(&self, start: Point, goal: Mark) -> Option<Run> {
        let position = goal.position;
        let needed = self.shipments.iter().copied().filter(|it| it.from.position() < position);
        let mut run = Run::joined(start, &Vec::from_iter(needed.filter(|it| it.end() > start)));
        let has_goal = run.contains(Point { mark: goal, ..start });
        let before = run.shipments.partition_point(|it| it.end().position() < position);
        run.shipments.truncate(before + 1);
        has_goal.then_some(run)
    }

    /// The latest base that is not past `first`, and from which the log is there up to `goal`, with that log.
    pub fn base_for(&self, first: Position, goal: Mark) -> Option<(Base, Run)> {
        let mut bases = self.bases.iter().rev().filter(|it| it.point.position() <= first);
        bases.find_map(|&base| Some((base, self.run_to(base.point, goal)?)))
    }

    pub fn hole_after(&self, run: &Run) -> String {
        format!("the log of {} from position {}", self.shard, run.end().position())
    }
}
