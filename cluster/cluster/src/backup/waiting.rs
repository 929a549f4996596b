//! Has a point taken on request: for `stratum backup wait`, and before a drop.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::MetaStore;
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::{DatasetId, Feature, WallTime};
use stratum_types::LogId;

use super::Backups;
use super::drop_notices::DropNotice;
use super::named::Closing;
use super::plan::{PLAN, PlanRecord};
use super::point_index::PointIndex;
use super::points::{Ends, PRINTED, SavedPoint};
use super::saved_map::SavedMap;
use super::taking::StorePoint;
use crate::admin::{Task, unavailable};
use crate::split::SplitStep;
use crate::{AdminError, Node};

/// For a point with long patience, and then for the archive.
const STORE_WAIT: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// A shard may have had no base for the first point, so later ones are taken too.
const NEW_POINT_AFTER: Duration = Duration::from_secs(1);
/// A backup that is held up delays a drop by no more than these.
const TABLE_DROP_WAIT: Duration = Duration::from_secs(1);
const INSTANCE_DROP_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waited {
    /// This point has all that was written before the call, and can be restored.
    Whole { number: u64, label: WallTime },
    /// The time is up, and this is what was lacking.
    Lacking(String),
}

/// A node sends this to itself, since only its [`Backups`] can open the archive.
#[derive(Serialize, Deserialize)]
struct WaitBeforeDrop(LogId);

impl Message for WaitBeforeDrop {
    const NAME: &'static str = "backup.wait_before_drop";
}

impl Request for WaitBeforeDrop {
    type Reply = ();
}

impl Backups {
    /// It fails early if the taker cannot be reached, since another node may do better.
    pub async fn wait(&self, patience: Duration) -> Result<Waited, AdminError> {
        let vault = self.running_vault().await?;
        let mut lack = "no restore point has been stored yet".to_owned();
        let waiting = async {
            loop {
                let point = self.until_whole(&vault, None, &mut lack).await?;
                let printing = note_printed(vault.clone(), point.clone());
                match self.node.host().for_clients().run(printing).await {
                    Ok(()) => {
                        return Ok(Waited::Whole { number: point.number, label: point.label });
                    }
                    Err(why) => lack = why.to_string(),
                }
                self.node.host().sleep(NEW_POINT_AFTER).await;
            }
        };
        let waited = self.node.host().timeout(patience, waiting).await;
        waited.unwrap_or(Ok(Waited::Lacking(lack)))
    }

    /// Takes points until one is whole, or has all of the `only` shard. Meanwhile `lack` says why none is.
    pub(super) async fn until_whole(
        &self,
        vault: &Vault,
        only: Option<LogId>,
        lack: &mut String,
    ) -> Result<SavedPoint, AdminError> {
        let (host, mut points, mut pause) = (self.node.host(), Vec::new(), FIRST_PAUSE);
        let mut next_due = host.now();
        loop {
            if points.is_empty() || host.now() >= next_due {
                let mut point = self.node.store_point().await?;
                point.cuts.retain(|&shard, _| only.is_none_or(|only| only == shard));
                let behind = point.behind().next();
                match behind {
                    Some(shard) => *lack = format!("{shard} does not answer in time"),
                    None => points.push(point),
                }
                next_due = host.now() + NEW_POINT_AFTER.max(5 * pause);
            }
            match self.find_whole(vault, &mut points).await {
                Ok(Some(point)) => return Ok(point),
                Ok(None) => {}
                Err(why) => *lack = why.to_string(),
            }
            host.sleep(pause).await;
            pause = (pause * 3 / 2).min(PAUSE_MAX);
        }
    }

    /// Checks the last of `points` that seems to be shipped, and forgets it and those before it.
    async fn find_whole(
        &self,
        vault: &Vault,
        points: &mut Vec<SavedPoint>,
    ) -> Result<Option<SavedPoint>, BackupError> {
        let Some(last) = points.last() else { return Ok(None) };
        let ends = Ends::read(vault, last.cuts.keys().copied().collect()).await?;
        let Some(index) = points.iter().rposition(|point| ends.have(point)) else {
            let shard =
                last.cuts.keys().find(|&&shard| !ends.has(shard, last)).expect("one is lacking");
            return Err(BackupError::Unavailable(format!("{shard} is not saved yet")));
        };
        let point = points.drain(..=index).next_back().expect("it has that one");
        self.node.host().for_clients().run(point.clone().check_listed(vault.clone())).await?;
        Ok(Some(point))
    }

    async fn running_vault(&self) -> Result<Vault, AdminError> {
        self.node.refresh_own_map().await?;
        let register = self.node.meta().read(PLAN).await.map_err(unavailable)?;
        let off = || AdminError::Invalid("backups are off; use `stratum backup start`".into());
        Ok(self.vault_of(PlanRecord::decode(&register)?.as_ref())?.ok_or_else(off)?.0)
    }

    pub(super) fn serve_drops(&self, vault: &Vault) -> Handler {
        let (backups, vault) = (self.clone(), vault.clone());
        self.node.peers().serve(move |_, WaitBeforeDrop(shard), responder| {
            let (saving, vault) = (backups.clone(), vault.clone());
            let reply = async move {
                saving.wait_before_drop(&vault, shard).await;
                responder.reply(&());
            };
            backups.node.host().spawn(reply).detach();
        })
    }

    async fn wait_before_drop(&self, vault: &Vault, shard: LogId) {
        let mut lack = "its shard does not answer".to_owned();
        let saving = async {
            while let Err(why) = self.close_and_save(vault, shard, &mut lack).await {
                lack = why.to_string();
                self.node.host().sleep(NEW_POINT_AFTER / 4).await;
            }
        };
        if self.node.host().timeout(INSTANCE_DROP_WAIT, saving).await.is_err() {
            tracing::warn!(
                "{shard} is dropped, though its last writes may not be in the backup: {lack}"
            );
        }
    }

    async fn close_and_save(
        &self,
        vault: &Vault,
        shard: LogId,
        lack: &mut String,
    ) -> Result<(), AdminError> {
        if !self.node.map().shards.get(&shard).is_some_and(|it| it.is_closing) {
            return self.until_whole(vault, Some(shard), lack).await.map(drop);
        }
        self.node.delegate(shard, Task::Split(SplitStep::Close)).await?;
        let point = self.until_whole(vault, Some(shard), lack).await?;
        Ok(Closing::write(vault, shard, &point).await?)
    }
}

/// A label is printed only if it leads to its own point.
async fn note_printed(vault: Vault, point: SavedPoint) -> Result<(), BackupError> {
    let index = PointIndex::read(&vault).await?;
    if index.labelled(point.label).await?.is_none_or(|first| first.number != point.number) {
        return Err(BackupError::Incomplete(format!("point {}", point.number)));
    }
    SavedMap::read(&vault, point.map).await?;
    vault.put(PRINTED, &point.number).await
}

impl Node {
    async fn store_point(&self) -> Result<SavedPoint, AdminError> {
        let taker =
            self.meta().leader().ok_or_else(|| unavailable("the MetaStore has no leader"))?;
        let stored = self.peers().call(taker, &StorePoint { is_for_drop: false }, STORE_WAIT).await;
        stored
            .map_err(|why| unavailable(format!("no restore point is being taken: {why}")))?
            .map_err(unavailable)
    }

    /// As far as this node has heard.
    pub(super) fn takes_points(&self) -> bool {
        let record = PlanRecord::decode(&self.meta().watch(PLAN).borrow());
        self.format().has(Feature::RestorePoints)
            && record.is_ok_and(|it| it.is_some_and(|it| it.plan.is_some()))
    }

    /// So that the cluster can be restored to just before a table's drop, and the table is in some point
    /// however briefly it lived. Its own restore goes on from there to the drop.
    pub(crate) async fn take_point_before_drop(&self, dataset: DatasetId) {
        let asking = async {
            while self.takes_points() {
                // A new leader of the MetaStore takes a moment to become the taker.
                if let Some(taker) = self.meta().leader() {
                    let request = StorePoint { is_for_drop: true };
                    if self.peers().call(taker, &request, TABLE_DROP_WAIT).await.is_ok() {
                        break;
                    }
                }
                self.host().sleep(FIRST_PAUSE).await;
            }
        };
        let (_otherwise_an_earlier_point_does, ()) = futures::join!(
            self.host().timeout(TABLE_DROP_WAIT, asking),
            self.give_notice(DropNotice::Dataset(dataset))
        );
    }

    /// The same for an instance. Nothing ships its log afterwards, so this also waits for that.
    pub(crate) async fn save_before_drop(&self, shard: LogId) {
        if self.takes_points() {
            let (_it_has_warned, ()) = futures::join!(
                self.peers().call(self.id(), &WaitBeforeDrop(shard), 2 * INSTANCE_DROP_WAIT),
                self.give_notice(DropNotice::Instance(shard))
            );
        }
    }
}
