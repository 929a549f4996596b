//! What the map records of the restore that founded a cluster.

use serde::{Deserialize, Serialize};
use stratum_services::backup::BackupId;
use stratum_stack::{TokenFloor, WallTime};

use super::Map;

/// The founding itself writes it, so no node knows of the cluster and not of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreRecord {
    pub request: RestoreRequest,
    /// It is chosen once, so that any two builders of a shard make the same store.
    pub floor: Option<TokenFloor>,
    /// From then on the cluster has a history of its own, which no repeat may touch.
    pub has_ended: bool,
}

/// What a repeat must have in common with the first attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreRequest {
    pub backup: BackupId,
    pub time: WallTime,
    pub floor: u64,
    /// A digest of a point's marks. Those of shards that are behind may move on with the backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub marks: Option<u64>,
}

impl Map {
    /// The moment that is being restored, until that has ended.
    pub fn restoring_to(&self) -> Option<WallTime> {
        self.restore.filter(|it| !it.has_ended).map(|it| it.request.time)
    }

    /// Until a restore has ended, the map may lack tables and instances of the backup.
    pub fn check_is_whole(&self) -> Result<(), String> {
        let why = "the restore has not ended; unless it still runs, give `stratum restore` again";
        self.restoring_to().map_or(Ok(()), |_| Err(why.into()))
    }
}
