//! The moments that `backup wait` has printed, which are by the shards' own time.
//!
//! While the clocks disagree, a later entry can bear an earlier time than such a moment. So each is
//! kept with where every shard's log ended, and its restore goes no further.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_services::backup::legacy::{Reach, Timeline};
use stratum_services::backup::{BackupError, Recipe, Vault};
use stratum_stack::WallTime;
use stratum_types::LogId;

pub(super) const MOMENTS: &str = "moments";
pub(super) const ENDS: &str = "ends";

pub(super) type Ends = BTreeMap<LogId, Reach>;

pub(super) async fn list(vault: &Vault) -> Result<Vec<WallTime>, BackupError> {
    Ok(vault.list(MOMENTS).await?.into_iter().map(|[time]| WallTime(time)).collect())
}

/// It is empty for a moment that was not printed, or was by a release before format 7.
pub(super) async fn ends(vault: &Vault, time: WallTime) -> Result<Ends, BackupError> {
    Ok(vault.try_get(&Vault::name(ENDS, &[time.0])).await?.unwrap_or_default())
}

pub(super) fn recipe(
    timeline: &Timeline,
    time: WallTime,
    end: Option<&Reach>,
) -> Result<Recipe, BackupError> {
    end.map_or_else(|| timeline.recipe(time), |&end| timeline.recipe_up_to(end))
}

pub(super) async fn add(
    vault: &Vault,
    time: WallTime,
    ends: &Ends,
    keep: Duration,
) -> Result<(), BackupError> {
    let expired = list(vault).await?.into_iter().filter(|&it| time - it > keep);
    // Two for each new one, so that a bucket which refuses deletes holds nothing up.
    for expired in Vec::from_iter(expired.take(2)) {
        if vault.delete(&Vault::name(MOMENTS, &[expired.0])).await.is_ok() {
            let _ = vault.delete(&Vault::name(ENDS, &[expired.0])).await;
        }
    }
    vault.put(&Vault::name(ENDS, &[time.0]), ends).await?;
    vault.put(&Vault::name(MOMENTS, &[time.0]), &()).await
}
