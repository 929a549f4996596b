//! Finds what it takes to restore a shard to a mark, and deletes what no mark needs any more.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stratum_stack::{Mark, Position};
use stratum_types::LogId;

use super::catalog::Catalog;
use super::objects::{Base, End, Origin, Point};
use super::restore::{Limit, Start};
use super::{BackupError, Recipe, Vault};

const DELETES_AT_ONCE: usize = 8;

/// Lists each shard once, when it is first asked about.
pub struct Catalogs {
    vault: Vault,
    listed: Mutex<BTreeMap<LogId, Arc<Listed>>>,
}

struct Listed {
    end: Result<Option<End>, BackupError>,
    origin: Result<Option<Origin>, BackupError>,
    catalog: Catalog,
}

impl Catalogs {
    pub fn new(vault: Vault) -> Self {
        Self { vault, listed: Mutex::default() }
    }

    async fn of(&self, shard: LogId) -> Result<Arc<Listed>, BackupError> {
        if let Some(listed) = self.listed.lock().get(&shard) {
            return Ok(listed.clone());
        }
        // Damage to one of these matters only to those who need it.
        let end = unless_unavailable(End::read(&self.vault, shard).await)?;
        let catalog = Catalog::list(&self.vault, shard).await?;
        let origin = unless_unavailable(Origin::read(&self.vault, shard).await)?;
        let listed = Arc::new(Listed { end, origin, catalog });
        Ok(self.listed.lock().entry(shard).or_insert(listed).clone())
    }

    /// It fails as incomplete if the log is not there up to `goal`, or has nothing to start from.
    pub async fn recipe(&self, shard: LogId, goal: Mark) -> Result<Recipe, BackupError> {
        self.recipe_through(shard, goal.position, goal).await
    }

    /// The same, for a replay that applies every entry from `first` on.
    pub async fn recipe_through(
        &self,
        shard: LogId,
        first: Position,
        goal: Mark,
    ) -> Result<Recipe, BackupError> {
        let (listed, limit) = (self.of(shard).await?, Limit::Position(goal.position));
        if let Some((base, run)) = listed.catalog.base_for(first.min(goal.position), goal) {
            return Ok(Recipe { shard, start: Start::Base(base), run, limit, is_behind: false });
        }
        let from = |origin: Origin| Some((origin, listed.catalog.run_to(origin.point(), goal)?));
        let Some((origin, run)) = listed.origin.clone()?.and_then(from) else {
            return Err(BackupError::Incomplete(listed.lack(first.min(goal.position))));
        };
        let start = match origin.fork {
            None => Start::Empty,
            Some((parent, after)) => {
                let recipe = Box::pin(self.recipe(parent, after)).await?;
                Start::Fork(Box::new(recipe))
            }
        };
        Ok(Recipe { shard, start, run, limit, is_behind: false })
    }

    /// The shard's parent, and its mark just after the fork, if the archive tells.
    pub async fn fork_of(&self, shard: LogId) -> Result<Option<(LogId, Mark)>, BackupError> {
        Ok(self.of(shard).await?.origin.iter().flatten().find_map(|origin| origin.fork))
    }

    /// The furthest mark before `mark` to which the shard can be restored.
    pub async fn furthest_before(&self, shard: LogId, mark: Mark) -> Result<Mark, BackupError> {
        let listed = self.of(shard).await?;
        let origin = listed.origin.iter().flatten().map(|origin| origin.point());
        let is_earlier =
            |it: &Point| it.position() < mark.position && it.mark.segment <= mark.segment;
        let mut earlier = Vec::from_iter(listed.catalog.points().chain(origin).filter(is_earlier));
        earlier.sort_unstable();
        for point in earlier.into_iter().rev() {
            match self.recipe(shard, point.mark).await {
                Err(BackupError::Incomplete(_)) => {}
                found => return found.map(|_| point.mark),
            }
        }
        Err(BackupError::Incomplete(listed.lack(mark.position)))
    }

    /// Whether the log is there with no hole between two marks, so that all between can be restored
    /// if the first can.
    pub async fn joins(&self, shard: LogId, first: Mark, last: Mark) -> Result<bool, BackupError> {
        let (listed, start) = (self.of(shard).await?, self.recipe(shard, first).await?.run.start);
        Ok(listed.catalog.run_to(start, last).is_some())
    }

    /// Fails if the latest that was shipped is no longer all there. Returns whether any has been.
    pub async fn check_end(&self, shard: LogId) -> Result<bool, BackupError> {
        let Some(end) = self.of(shard).await?.end.clone()? else { return Ok(false) };
        self.recipe(shard, end.mark()).await.map(|_| true)
    }
}

impl Listed {
    fn lack(&self, position: Position) -> String {
        let starts = self.origin.iter().flatten().map(|origin| origin.point());
        let starts = starts.chain(self.catalog.bases.iter().map(|base| base.point));
        match starts.rev().find(|start| start.position() <= position) {
            Some(start) => self.catalog.hole_after(&self.catalog.run(start)),
            None if self.catalog.bases.is_empty() => {
                format!("every snapshot of {}", self.catalog.shard)
            }
            None => format!("a snapshot of {} from before then", self.catalog.shard),
        }
    }
}

fn unless_unavailable<T>(
    read: Result<T, BackupError>,
) -> Result<Result<T, BackupError>, BackupError> {
    match read {
        Err(why @ BackupError::Unavailable(_)) => Err(why),
        other => Ok(other),
    }
}

/// Deletes what it takes to restore each shard to before its mark in `oldest`. A child shard that is
/// still built from its parent keeps what that needs. `testing/models/src/archive.rs` checks this.
pub async fn prune(vault: &Vault, oldest: BTreeMap<LogId, Mark>) -> Result<(), BackupError> {
    let mut goals = BTreeMap::<LogId, Vec<Mark>>::new();
    let mut open = Vec::from_iter(oldest);
    while let Some((shard, goal)) = open.pop() {
        goals.entry(shard).or_default().push(goal);
        // An origin is deleted once a base has taken its place, so most shards are not listed here.
        if let Some((parent, after)) = Origin::read(vault, shard).await?.and_then(|it| it.fork)
            && sound_base_for(vault, &Catalog::list(vault, shard).await?, goal).await?.is_none()
        {
            open.push((parent, after));
        }
    }
    let mut outcome = Ok(());
    // A child has a higher ID, and gives up its origin before its parent gives up the fork.
    for (shard, goals) in goals.into_iter().rev() {
        outcome = outcome.and(prune_shard(vault, shard, &goals).await);
    }
    outcome
}

async fn sound_base_for(
    vault: &Vault,
    catalog: &Catalog,
    goal: Mark,
) -> Result<Option<Base>, BackupError> {
    let Some((base, _)) = catalog.base_for(goal.position, goal) else { return Ok(None) };
    let is_sound = super::vault::is_there(base.check_parts(vault, catalog.shard).await)?;
    Ok(is_sound.then_some(base))
}

async fn prune_shard(vault: &Vault, shard: LogId, goals: &[Mark]) -> Result<(), BackupError> {
    // The log's listing is long, so it is read only when a base or the origin may go.
    let (bases, origin) = (Base::list(vault, shard).await?, Origin::read(vault, shard).await?);
    let is_old = |base: &&Base| goals.iter().all(|goal| base.point.position() <= goal.position);
    if bases.iter().filter(is_old).count() + usize::from(origin.is_some()) < 2 {
        return Ok(());
    }
    let (catalog, mut needed) = (Catalog::list(vault, shard).await?, Vec::new());
    for &goal in goals {
        needed.push(sound_base_for(vault, &catalog, goal).await?);
    }
    let Some(kept) = needed.into_iter().min().flatten() else { return Ok(()) };
    let parts = Base::list_parts(vault, shard).await?.into_iter().filter(|&(base, _)| base < kept);
    let shipments = catalog.shipments.iter().filter(|it| it.end() < kept.point);
    let contents = parts.map(|(base, part)| base.part_name(shard, part));
    let contents = contents.chain(shipments.map(|it| it.name(shard))).collect();
    // What a restore starts from goes first, so that none is offered without its contents.
    let starts = catalog.bases.iter().filter(|&&base| base < kept).map(|base| base.name(shard));
    let starts = starts.chain(origin.map(|_| Origin::name(shard))).collect();
    for names in [starts, contents] {
        delete_all(vault, names).await?;
    }
    Ok(())
}

pub async fn delete_all(vault: &Vault, names: Vec<String>) -> Result<(), BackupError> {
    let delete = |name: String| async move { vault.delete(&name).await }.boxed();
    stream::iter(Vec::from_iter(names.into_iter().map(delete)))
        .buffer_unordered(DELETES_AT_ONCE)
        .try_collect()
        .await
}
