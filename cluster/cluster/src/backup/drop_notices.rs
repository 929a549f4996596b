//! Tells the archive of a drop before it is made.
//!
//! A restore into another cluster has only the archive to go by, whose points show a drop a round late. A
//! notice has it wait for those, or ask. It is the empty object `drops/DATASET-SHARD-TIME`, with one ID zero.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::{BackupError, Vault, delete_all};
use stratum_stack::{DatasetId, WallTime};
use stratum_types::LogId;

use super::Backups;
use super::saved_map::SavedMap;
use crate::Node;

const FOLDER: &str = "drops";
/// An archive that is down delays a drop by no more than this. The notice then follows.
const NOTICE_WAIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// As long as a log is kept for an archive that is down.
const RETRY_TIME_MAX: Duration = Duration::from_secs(600);

/// A node sends this to itself, since only its [`Backups`] can open the archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum DropNotice {
    Dataset(DatasetId),
    Instance(LogId),
}

impl Message for DropNotice {
    const NAME: &'static str = "backup.drop_notice";
}

impl Request for DropNotice {
    type Reply = ();
}

impl DropNotice {
    pub(super) async fn is_in(self, vault: &Vault) -> Result<bool, BackupError> {
        Ok(vault.list::<3>(FOLDER).await?.iter().any(|name| name.starts_with(&self.ids())))
    }

    /// Whether a dataset, or an instance, that came after this one and after `newest` has been dropped.
    pub(super) async fn has_successor_in(
        self,
        vault: &Vault,
        newest: &SavedMap,
    ) -> Result<bool, BackupError> {
        let is_unseen = |&[dataset, shard, _]: &[u64; 3]| match self {
            Self::Dataset(_) => dataset > newest.last_dataset_id.into(),
            Self::Instance(own) => {
                let mut seen = newest.shards.keys().chain(&newest.dropped_shards);
                shard > own.0.into() && seen.all(|it| u64::from(it.0) != shard)
            }
        };
        Ok(vault.list(FOLDER).await?.iter().any(is_unseen))
    }

    /// Points have shown those drops since.
    pub(super) async fn delete_before(vault: &Vault, time: WallTime) -> Result<(), BackupError> {
        let old = vault.list(FOLDER).await?.into_iter().filter(|&[_, _, at]| at < time.0);
        delete_all(vault, old.map(|name| Vault::name(FOLDER, &name)).collect()).await
    }

    async fn write(self, vault: &Vault, time: WallTime) -> Result<(), BackupError> {
        let [dataset, shard] = self.ids();
        // A folder that is no longer mounted takes writes as before.
        vault.check().await?;
        vault.put(&Vault::name(FOLDER, &[dataset, shard, time.0]), &()).await
    }

    fn ids(self) -> [u64; 2] {
        match self {
            Self::Dataset(id) => [id.0.into(), 0],
            Self::Instance(shard) => [0, shard.0.into()],
        }
    }
}

impl Backups {
    pub(super) fn serve_drop_notices(&self, vault: &Vault) -> Handler {
        let (host, vault) = (self.node.host().clone(), vault.clone());
        self.node.peers().serve(move |_, notice: DropNotice, responder| {
            let (timer, vault, time) = (host.clone(), vault.clone(), host.wall_time());
            let writing = async move {
                let give_up = timer.now() + RETRY_TIME_MAX;
                while notice.write(&vault, time).await.is_err() && timer.now() < give_up {
                    timer.sleep(RETRY_PAUSE).await;
                }
                responder.reply(&());
            };
            host.spawn(writing).detach();
        })
    }
}

impl Node {
    pub(super) async fn give_notice(&self, notice: DropNotice) {
        if self.takes_points() && self.peers().call(self.id(), &notice, NOTICE_WAIT).await.is_err()
        {
            tracing::warn!(
                "the archive has not taken the notice of a drop; run `stratum backup wait` before \
                 a restore into another cluster"
            );
        }
    }
}
