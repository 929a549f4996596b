//! Keeps a new instance's revisions or zxids above those of any that had its name or its port.
//!
//! A client of the old one may still hold them, for a comparison or as a fencing token. So the new one's
//! log begins from an empty store that has leapt to a [`TokenFloor`]. That floor is in the shard's record,
//! and every replica makes the same store of it, so none depends on the instance's maker.

use std::time::Duration;

use stratum_stack::{Fault, Feature, Replica, TokenFloor};
use stratum_types::{LogId, Position};

use super::making::{Beginning, START_WAIT};
use crate::admin::Task;
use crate::{AdminError, Instance, Node};

/// Past zero, so that a replica plays nothing before it has that store.
const LOG_START: Position = Position(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

impl Node {
    pub(super) async fn make_empty_instance(
        &self,
        instance: &Instance,
    ) -> Result<LogId, AdminError> {
        let floor = self.floor_for(instance).await?;
        if floor.value == 0 {
            return self.make_instance(instance, Beginning::default(), |_| async { Ok(()) }).await;
        }
        let until_served = |shard| async move {
            self.retry_for(START_WAIT, || self.delegate(shard, Task::Probe)).await.map(drop)
        };
        let beginning = Beginning { log_start: LOG_START, floor: Some(floor) };
        self.make_instance(instance, beginning, until_served).await
    }

    /// A recovery or a restore may have lost all trace of a forerunner, but its floor is above that one too.
    async fn floor_for(&self, instance: &Instance) -> Result<TokenFloor, AdminError> {
        let (last, has_forerunner) = {
            let map = self.map();
            (map.token_floor, map.dropped_instances().any(|(_, it)| map.are_rivals(instance, &it)))
        };
        match (self.format().has(Feature::RevisionsOutliveDrops), has_forerunner) {
            (true, true) => self.raise_token_floor_routinely(last, 0).await,
            (true, false) => Ok(last),
            (false, true) => Err(AdminError::Invalid(
                "a dropped instance had that name or port, and its revisions would be given out again; \
                 finish the upgrade first, or take another name and port"
                    .into(),
            )),
            (false, false) => Ok(TokenFloor::default()),
        }
    }

    /// Gives the first store to a replica that has none, while the log has all entries since.
    pub(crate) async fn supply_first_store(self, replica: Replica) {
        let shard = replica.shard();
        let Some(floor) = self.map().shards.get(&shard).and_then(|it| it.first_floor) else {
            return;
        };
        while let Err(why) = make_first_store(&replica, floor).await {
            tracing::warn!("cannot make the first store of {shard} yet: {why}");
            self.host().sleep(RETRY_PAUSE).await;
        }
    }
}

async fn make_first_store(replica: &Replica, floor: TokenFloor) -> Result<(), Fault> {
    if replica.stored_position().await.is_ok_and(|it| it == Position::ZERO)
        && let Some(empty) = replica.rebuild(LOG_START).await?
    {
        empty.finish(floor, Default::default(), false).await?;
    }
    Ok(())
}
