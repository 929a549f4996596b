//! Notes in the archive when the shard split, by its own clock.

use std::collections::BTreeSet;

use stratum_stack::{Position, Status, WallTime};
use stratum_types::LogId;

use super::Timeline;
use crate::backup::{Backup, BackupError, Job, Vault};

/// The map's copies tell of a split too, but by another shard's clock.
#[derive(Clone, Copy)]
pub(super) struct Fork {
    pub child: LogId,
    pub after: WallTime,
    /// Set once the shard has gone back to before it. No later moment in the archive has it.
    pub until: Option<WallTime>,
}

impl Fork {
    pub fn name(self, shard: LogId) -> String {
        let numbers = [self.child.0.into(), self.after.0].into_iter();
        let numbers = Vec::from_iter(numbers.chain(self.until.map(|time| time.0)));
        Vault::name(&format!("{shard}/forks"), &numbers)
    }
}

pub(super) struct NotedForks {
    children: BTreeSet<LogId>,
    /// The shard had no other children at this time.
    until: WallTime,
}

impl Backup {
    /// The `timeline` must have been read before this call.
    pub(super) async fn noted_forks(
        &self,
        job: &Job,
        timeline: &Timeline,
    ) -> Result<NotedForks, BackupError> {
        let own = self.context.barrier().await?.ownership().children();
        let mut children = BTreeSet::new();
        let until = timeline.last_reach();
        for &fork in timeline.forks.iter().filter(|fork| fork.until.is_none()) {
            if own.contains(&fork.child) {
                children.insert(fork.child);
                continue;
            }
            // The shard has gone back. Its note would refuse every moment from then on, and is still
            // needed for those of the lost history.
            job.vault.put(&Fork { until: Some(until), ..fork }.name(job.shard), &()).await?;
            let _only_older_builds_mind_it = job.vault.delete(&fork.name(job.shard)).await;
        }
        // So that a child which gets a lost one's ID has a note of another name.
        let is_free = |&time: &WallTime| timeline.forks.iter().all(|fork| fork.after != time);
        let until = (0..=until.0).rev().map(WallTime).find(is_free).unwrap_or(until);
        Ok(NotedForks { children, until })
    }

    /// Comes before the archive is told that all from before `time` lies before `position`.
    pub(super) async fn note_forks(
        &self,
        job: &Job,
        noted: &mut NotedForks,
        position: Position,
        time: WallTime,
    ) -> Result<(), BackupError> {
        let mut status = self.context.status();
        let is_there = |now: &Status| now.view().is_ok_and(|view| view.position() >= position);
        let playing = status.wait_for(is_there).await.ok();
        let children = playing.and_then(|now| Some(now.view().ok()?.ownership().children()));
        for child in children.expect("it was just seen playing") {
            if noted.children.insert(child) {
                let fork = Fork { child, after: noted.until, until: None };
                job.vault.put(&fork.name(job.shard), &()).await?;
            }
        }
        noted.until = time;
        Ok(())
    }
}
