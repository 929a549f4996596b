//! Notes in the archive when the shard split, by its own clock.

use std::collections::BTreeSet;

use stratum_stack::{Condition, Position, WallTime};
use stratum_types::LogId;

use super::catalog::Fork;
use super::{Backup, BackupError, Catalog, Job};

pub(super) struct NotedForks {
    children: BTreeSet<LogId>,
    /// The shard had no other children at this time.
    until: WallTime,
}

impl Backup {
    /// The `catalog` must have been read before this call.
    pub(super) async fn noted_forks(
        &self,
        job: &Job,
        catalog: &Catalog,
    ) -> Result<NotedForks, BackupError> {
        let own = self.context.barrier().await?.ownership().children();
        let mut children = BTreeSet::new();
        for fork in &catalog.forks {
            match own.contains(&fork.child) {
                true => _ = children.insert(fork.child),
                // A recovery has undone it. Its note would refuse every moment from then on.
                false => _ = job.vault.delete(&fork.name(job.shard)).await,
            }
        }
        Ok(NotedForks { children, until: catalog.last_reach() })
    }

    /// Comes before the archive is told that all from before `time` lies before `position`.
    pub(super) async fn note_forks(
        &self,
        job: &Job,
        noted: &mut NotedForks,
        position: Position,
        time: WallTime,
    ) -> Result<(), BackupError> {
        let mut condition = self.context.condition();
        let is_there = |now: &Condition| now.view().is_ok_and(|view| view.position() >= position);
        let playing = condition.wait_for(is_there).await.ok();
        let children = playing.and_then(|now| Some(now.view().ok()?.ownership().children()));
        for child in children.expect("it was just seen playing") {
            if noted.children.insert(child) {
                job.vault.put(&Fork { child, after: noted.until }.name(job.shard), &()).await?;
            }
        }
        noted.until = time;
        Ok(())
    }
}
