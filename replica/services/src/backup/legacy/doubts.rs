//! While a shard's clocks disagree, its entries bear the earliest time that they can have. The backup
//! notes the moments whose restore may therefore have writes that came later.

use stratum_stack::{Position, WallTime};
use stratum_types::LogId;

use super::Dates;
use crate::backup::{BackupError, Job, Vault};

/// Entries up to `position` bear times `from` then on, and may be from as late as `until`.
#[derive(Clone, Copy, PartialEq)]
struct Doubt {
    from: WallTime,
    until: WallTime,
    position: Position,
}

impl Doubt {
    /// Whether it tells of more of the same spell, or of as much and no less narrowly.
    fn outdates(self, other: Self) -> bool {
        self.from == other.from && (self.position, other.until) >= (other.position, self.until)
    }

    fn name(self, shard: LogId) -> String {
        Vault::name(&format!("{shard}/doubts"), &[self.from.0, self.until.0, self.position.0])
    }
}

#[derive(Clone, Default)]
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
        let counts = |own: Doubt| self.0.iter().all(|&it| it == own || !it.outdates(own));
        self.0.iter().any(|&it| (it.from..it.until).contains(&moment) && counts(it))
    }

    /// Comes after this replica has applied the entries that are to be shipped, and before they are.
    pub async fn note(&mut self, job: &Job, dates: &Dates) -> Result<(), BackupError> {
        for (spell, position) in (dates.doubts)().await? {
            let new = Doubt { from: spell.start, until: spell.end, position };
            if self.0.iter().any(|old| old.outdates(new)) {
                continue;
            }
            job.vault.put(&new.name(job.shard), &()).await?;
            let outdated = Vec::from_iter(self.0.extract_if(.., |old| new.outdates(*old)));
            self.0.push(new);
            for old in outdated {
                let _it_no_longer_counts = job.vault.delete(&old.name(job.shard)).await;
            }
        }
        Ok(())
    }
}
