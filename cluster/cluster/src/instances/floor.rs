//! Keeps a new instance's revisions or zxids above those of any that had its name or its port.
//!
//! A client of the old one may still hold them, for a comparison or as a fencing token. So the new one
//! begins as a restored one does, with a leap to the [`TokenFloor`].

use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_stack::{Feature, TokenFloor};
use stratum_types::{LogId, Position};

use crate::admin::unavailable;
use crate::{AdminError, Instance, Node};

/// Past zero, so that the replicas wait for a store.
const LOG_START: Position = Position(1);

#[derive(Serialize, Deserialize)]
struct BeginAbove {
    shard: LogId,
    floor: TokenFloor,
}

impl Message for BeginAbove {
    const NAME: &'static str = "cluster.begin_instance_above";
}

impl Request for BeginAbove {
    type Reply = Result<(), AdminError>;
}

impl Node {
    pub(super) async fn make_empty_instance(
        &self,
        instance: &Instance,
    ) -> Result<LogId, AdminError> {
        let floor = self.floor_for(instance).await?;
        if floor.value == 0 {
            return self.make_instance(instance, Position::ZERO, |_| async { Ok(()) }).await;
        }
        let fill =
            |shard| async move { self.fill_shard(shard, &BeginAbove { shard, floor }).await };
        self.make_instance(instance, LOG_START, fill).await
    }

    /// A recovery or a restore may have lost all trace of a forerunner, but its floor is above that one too.
    async fn floor_for(&self, instance: &Instance) -> Result<TokenFloor, AdminError> {
        let (last, has_forerunner) = {
            let map = self.map();
            (map.token_floor, map.dropped_instances().any(|(_, it)| map.are_rivals(instance, &it)))
        };
        match (self.format().has(Feature::RevisionsOutliveDrops), has_forerunner) {
            (true, true) => {
                self.check_has_tokens_to_spare(last)?;
                self.raise_token_floor(last, 0, None).await
            }
            (true, false) => Ok(last),
            (false, true) => Err(AdminError::Invalid(
                "a dropped instance had that name or port, and its revisions would be given out again; \
                 finish the upgrade first, or take another name and port"
                    .into(),
            )),
            (false, false) => Ok(TokenFloor::default()),
        }
    }

    pub(crate) fn serve_instance_floors(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, request: BeginAbove, responder| {
            let building = node.clone();
            let reply = async move { responder.reply(&building.begin_above(request).await) };
            node.host().spawn(reply).detach();
        })
    }

    async fn begin_above(&self, BeginAbove { shard, floor }: BeginAbove) -> Result<(), AdminError> {
        let replica = self.replica_to_fill(shard).await?;
        let building = async {
            match replica.rebuild(LOG_START).await? {
                Some(empty) => empty.finish(floor, Default::default()).await,
                None => Ok(()),
            }
        };
        tokio::select! {
            biased;
            () = self.until_map(|map| map.dropped_shards.contains(&shard)) => {
                Err(unavailable(format!("{shard} was dropped meanwhile")))
            }
            built = building => built.map_err(unavailable),
        }
    }
}
