//! How far a backup of moments has come.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_services::backup::legacy::{Reach, Timeline};
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::WallTime;
use stratum_types::LogId;

use super::map_copies::MapCopy;
use super::moments::clear_of_splits;
use super::promises;
use crate::AdminError;
use crate::backup::plan::Saved;
use crate::backup::{Backups, Plan};

const READS_AT_ONCE: usize = 32;

impl Backups {
    pub(in crate::backup) async fn moments_saved(
        &self,
        vault: &Vault,
    ) -> Result<Saved, AdminError> {
        // Read first, so that the shards below include all that this copy has.
        let map = MapCopy::latest(vault).await?;
        let reach = |shard: LogId| {
            let vault = vault.clone();
            async move {
                let latest = Reach::latest(&vault, shard).await?;
                Ok::<_, BackupError>((shard, latest.map(|reach| reach.time)))
            }
        };
        let reaches = stream::iter(self.shards_with_rows().await?).map(reach);
        let shards = reaches.buffered(READS_AT_ONCE).try_collect().await?;
        Ok(Saved { map: map.map(|copy| copy.until), shards })
    }

    pub(super) async fn has_moments_until(&self, vault: &Vault, time: WallTime) -> bool {
        let is_reached =
            |it: Saved| it.shards.values().chain([&it.map]).all(|&saved| saved >= Some(time));
        self.moments_saved(vault).await.is_ok_and(is_reached)
    }

    /// Lists the archive, fails unless all that the moment needs is there, and notes it as printed.
    pub(in crate::backup) async fn promise_moment(
        &self,
        vault: &Vault,
        plan: &Plan,
        time: WallTime,
    ) -> Result<(), AdminError> {
        let checking = check_listed(vault.clone(), self.shards_with_rows().await?, time);
        let ends = self.node.host().for_clients().run(checking).await?;
        Ok(promises::add(vault, time, &ends, plan.schedule.keep).await?)
    }
}

/// One shard at a time, since a listing may be long.
async fn check_listed(
    vault: Vault,
    shards: Vec<LogId>,
    time: WallTime,
) -> Result<promises::Ends, BackupError> {
    if !MapCopy::is_saved_for(&vault, time).await? {
        return Err(BackupError::Incomplete("the map of that moment".into()));
    }
    let mut ends = BTreeMap::new();
    for &shard in &shards {
        let timeline = Timeline::read(&vault, shard).await?;
        if clear_of_splits(vec![time..=time], &timeline, |it| shards.contains(&it)).is_empty() {
            return Err(BackupError::Refused(format!("{shard} was splitting then")));
        }
        timeline.recipe(time)?.check_listed(&vault).await?;
        ends.insert(shard, timeline.reach_for(time)?);
    }
    Ok(ends)
}
