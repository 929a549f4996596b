//! For a command that copies a part of a backup into a running cluster. It rebuilds the part's shards on
//! its own machine, so that the nodes need neither room nor time for all else that those shards had.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_log::MetaStore;
use stratum_services::backup::{BackupError, BackupId};
use stratum_stack::{Database, Dataset, DatasetState, Fault, HashRange, Offline, TokenFloor};
use stratum_types::LogId;

use super::plan::{PLAN, PlanRecord};
use super::{Backups, RestorePoint};
use crate::AdminError;
use crate::admin::{check_requested_floor, unavailable};

/// What a cluster must know of a backup before it takes a part of that.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    backup: BackupId,
    last_floor: TokenFloor,
    requested_floor: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Leap {
    /// Above every token that either cluster has given out. The next recovery's is above this.
    pub floor: u64,
    /// Tokens of another cluster's locks cannot be compared with this one's.
    pub is_own_backup: bool,
}

impl RestorePoint {
    pub fn origin(&self, requested_floor: Option<u64>) -> Origin {
        let last_floor = self.map.token_floor.unwrap_or_default();
        Origin {
            backup: self.vault.id(),
            last_floor,
            requested_floor: requested_floor.unwrap_or(0),
        }
    }

    pub fn shards(&self) -> BTreeSet<LogId> {
        self.recipes.keys().copied().collect()
    }

    /// Those that [`dataset`](Self::dataset) needs.
    pub fn shards_of<D: Database>(&self, name: &str) -> BTreeSet<LogId> {
        self.candidates.shards_of(D::NAME, name)
    }

    /// Gives `replica` the state that the shard had at this moment. It checks each object that it reads.
    pub async fn rebuild(&self, shard: LogId, replica: &Offline) -> Result<(), BackupError> {
        let recipe = self.recipes.get(&shard).ok_or_else(|| near_a_split(shard))?;
        recipe.replay_into(&self.vault, &mut replica.rebuild().await?).await
    }

    /// The dataset that clients could use under this name, if there was one.
    pub fn dataset<D: Database>(
        &self,
        name: &str,
        rebuilt: &BTreeMap<LogId, Offline>,
    ) -> Result<Option<Dataset>, BackupError> {
        let state_on = |shard, id| {
            let view = rebuilt[&shard].view_of(D::NAME)?;
            let (configuration, is_untouched) =
                (view.configuration(id)?, D::is_untouched(&view, id)?);
            Ok::<_, Fault>(DatasetState { configuration, is_untouched })
        };
        let found = self.candidates.choose((D::NAME, name), self.time, state_on)?;
        let is_served = |it: &Dataset| !it.is_closed() && !it.notes.configuration.is_dropped;
        let Some(dataset) = found.filter(is_served) else { return Ok(None) };
        for &HashRange { first_hash, last_hash, shard } in &dataset.ranges {
            let owned = rebuilt[&shard].view_of(D::NAME)?.ownership().hashes(dataset.id);
            if !owned.contains(&first_hash) || !owned.contains(&last_hash) {
                return Err(near_a_split(shard));
            }
        }
        Ok(Some(dataset))
    }
}

impl Backups {
    /// Chooses and records the floor for the tokens of a part that is about to be restored.
    pub async fn leap(&self, origin: Origin) -> Result<Leap, AdminError> {
        check_requested_floor(origin.requested_floor)?;
        self.node.refresh_own_map().await?;
        let plan = PlanRecord::decode(&self.node.meta().read(PLAN).await.map_err(unavailable)?)?;
        let floor = self.node.raise_token_floor(origin.last_floor, origin.requested_floor).await?;
        Ok(Leap {
            floor: floor.value,
            is_own_backup: plan.is_some_and(|it| it.id == origin.backup),
        })
    }
}

fn near_a_split(shard: LogId) -> BackupError {
    BackupError::Refused(format!(
        "{shard} and the map disagree about its rows at that moment, as they may near a split; name \
         a moment a little further off"
    ))
}
