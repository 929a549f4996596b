//! How a backup goes over from moments to points, with no hole between them.

use std::time::Duration;

use stratum_services::backup::legacy::{close_head, delete_notes};
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::{Feature, WallTime};

use super::map_copies::{FOLDER, HEAD, MARGIN, MapCopy};
use super::{looks, promises};
use crate::Purpose;
use crate::backup::{Backups, Plan, unless_lost};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Backups {
    /// Ends the writing of moments, once they reach past a whole point.
    pub(in crate::backup) async fn hand_over_to_points(&self, vault: &Vault, plan: &Plan) {
        let host = self.node.host();
        self.node.until_map(|map| map.format.has(Feature::RestorePoints)).await;
        let point = loop {
            self.until_taker(true).await;
            match self.until_whole(vault, None, &mut String::new()).await {
                Ok(point) => break point,
                Err(_) => host.sleep(RETRY_PAUSE).await,
            }
        };
        // Wrong clocks may keep the moments from ever reaching that label.
        let given_up = host.now() + 6 * plan.schedule.ship_every + 2 * MARGIN;
        while host.now() < given_up && !self.has_moments_until(vault, point.label + MARGIN).await {
            host.sleep(RETRY_PAUSE.min(plan.schedule.ship_every)).await;
        }
        while self.change_plan(|it| it.has_points |= it.plan.as_ref() == Some(plan)).await.is_err()
        {
            host.sleep(RETRY_PAUSE).await;
        }
    }

    /// It does so twice, since a shard's last head may have been on its way.
    pub(in crate::backup) async fn close_moments(&self, vault: &Vault, plan: &Plan) {
        for pause in [Duration::ZERO, 2 * plan.schedule.ship_every] {
            self.node.host().sleep(pause).await;
            self.until_taker(true).await;
            while close(vault).await.is_err() {
                self.node.host().sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// An earlier release knows no points, and would take the last moment for the latest. This makes it ask
/// for a newer release.
async fn close(vault: &Vault) -> Result<(), BackupError> {
    vault.check().await?;
    let Some(last) = unless_lost(MapCopy::latest(vault).await)?.flatten() else {
        let newest: u64 = unless_lost(vault.get(HEAD).await)?.unwrap_or(0);
        return vault.put_in(Feature::RestorePoints.since(), HEAD, &newest).await;
    };
    let home = last.map.shards.into_iter().find(|(_, it)| it.purpose == Purpose::HOME);
    let Some((home, _)) = home else { return Ok(()) };
    unless_lost(close_head(vault, home).await).map(drop)
}

pub(in crate::backup) async fn has_moments(vault: &Vault) -> Result<bool, BackupError> {
    Ok(!vault.list::<1>(FOLDER).await?.is_empty())
}

/// About when the map was last copied, unless that copy is lost.
pub(in crate::backup) async fn last_moment(vault: &Vault) -> Result<Option<WallTime>, BackupError> {
    Ok(unless_lost(MapCopy::latest(vault).await)?.flatten().map(|copy| copy.until))
}

/// Deletes all that only moments need, but for bases and shipments.
pub(in crate::backup) async fn delete_moments(vault: &Vault) -> Result<(), BackupError> {
    let last = unless_lost(MapCopy::latest(vault).await)?.flatten();
    for shard in last.into_iter().flat_map(|copy| copy.map.shards.into_keys()) {
        delete_notes(vault, shard).await?;
    }
    for folder in [promises::MOMENTS, promises::ENDS, looks::FOLDER, FOLDER] {
        vault.delete_below(folder, usize::MAX).await?;
    }
    close(vault).await
}
