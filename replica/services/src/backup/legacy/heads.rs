//! A shard's `head` has one name, so a former leader's write that lands late sets it back. A shipment
//! says the same, unless the shard was idle. Such a round therefore leaves a numbered copy of the
//! head. Its name is all that it says, so nothing can replace it.

use stratum_stack::WallTime;
use stratum_types::LogId;

use crate::backup::objects::{Point, Reach};
use crate::backup::{BackupError, Job, Vault};

/// The last by number counts. By time, one from a clock that was ahead would outlast its correction.
#[derive(Clone, Copy)]
pub(super) struct HeadCopy {
    number: u64,
    pub reach: Reach,
}

impl HeadCopy {
    pub async fn last(vault: &Vault, shard: LogId) -> Result<Option<Self>, BackupError> {
        Ok(Self::list(vault, shard).await?.pop())
    }

    /// Those that a failure has left behind.
    pub async fn delete_earlier(vault: &Vault, shard: LogId) -> Result<(), BackupError> {
        for copy in Self::list(vault, shard).await?.iter().rev().skip(1) {
            vault.delete(&copy.name(shard)).await?;
        }
        Ok(())
    }

    pub async fn replace(last: Option<Self>, job: &Job, reach: Reach) -> Result<Self, BackupError> {
        let next = Self { number: last.map_or(0, |last| last.number + 1), reach };
        job.vault.put(&next.name(job.shard), &()).await?;
        if let Some(last) = last {
            let _it_is_tried_again_with_what_has_expired =
                job.vault.delete(&last.name(job.shard)).await;
        }
        Ok(next)
    }

    async fn list(vault: &Vault, shard: LogId) -> Result<Vec<Self>, BackupError> {
        let copy = |[number, until, time, ending @ ..]: [u64; 6]| Self {
            number,
            reach: Reach::new(Point::from_name(until, ending), WallTime(time)),
        };
        Ok(vault.list_padded(&format!("{shard}/heads"), 3).await?.into_iter().map(copy).collect())
    }

    fn name(self, shard: LogId) -> String {
        let numbers = [self.number, self.reach.until.0, self.reach.time.0];
        let ending = self.reach.point().name_ending();
        Vault::name_with_ending(&format!("{shard}/heads"), &numbers, &ending)
    }
}
