//! While a shard's clocks disagree, its entries bear the earliest time that they can have. The backup
//! notes the moments whose restore may therefore have writes that came later.

use stratum_stack::{Position, WallTime};
use stratum_types::LogId;

use super::{BackupError, Job, Vault};

/// Entries up to `position` bear times `from` then on, and may be from as late as `until`.
#[derive(Clone, Copy)]
struct Doubt {
    from: WallTime,
    until: WallTime,
    position: Position,
}

impl Doubt {
    fn name(self, shard: LogId) -> String {
        Vault::name(&format!("{shard}/doubts"), &[self.from.0, self.until.0, self.position.0])
    }
}

#[derive(Default)]
pub(super) struct NotedDoubts(Vec<Doubt>);

impl NotedDoubts {
    pub async fn list(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let doubt = |[from, until, position]: [u64; 3]| Doubt {
            from: WallTime(from),
            until: WallTime(until),
            position: Position(position),
        };
        Ok(Self(vault.list(&format!("{shard}/doubts")).await?.into_iter().map(doubt).collect()))
    }

    pub fn cover(&self, moment: WallTime) -> bool {
        self.0.iter().any(|it| (it.from..it.until).contains(&moment))
    }

    /// Comes after this replica has applied the entries that are to be shipped, and before they are.
    pub async fn note(&mut self, job: &Job) -> Result<(), BackupError> {
        for (spell, position) in (job.doubts)().await? {
            let new = Doubt { from: spell.start, until: spell.end, position };
            let old = self.0.iter().rfind(|it| it.from == new.from).copied();
            if old.is_some_and(|old| old.position == new.position) {
                continue;
            }
            job.vault.put(&new.name(job.shard), &()).await?;
            self.0.push(new);
            if let Some(old) = old.filter(|old| old.until <= new.until) {
                let _it_is_still_true = job.vault.delete(&old.name(job.shard)).await;
            }
        }
        Ok(())
    }
}
