//! Lets a second node join only a cluster that [may grow](stratum_meta::GrowthIntent).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::Feature;

use super::AdminError;
use crate::Node;

const ANSWER_WAIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// To the MetaStore's only member, from a node that is about to put itself on the map.
#[derive(Serialize, Deserialize)]
struct MayJoin;

impl Message for MayJoin {
    const NAME: &'static str = "cluster.may_join";
}

impl Request for MayJoin {
    type Reply = Result<(), AdminError>;
}

impl Node {
    /// For an empty node, or a cluster of one that an earlier release founded.
    pub async fn allow_growth(&self) -> Result<(), AdminError> {
        let allowed = self.meta().growth_intent().allow().await;
        allowed.map_err(|why| AdminError::Invalid(format!("{} cannot grow: {why}", self.id())))
    }

    pub(super) async fn check_can_be_joined(&self) -> Result<(), AdminError> {
        self.check_may_grow()?;
        self.meta().prepare_to_grow().await.map_err(|why| self.cannot_be_joined(&why))
    }

    /// The map does not tell whether it has grown: a join that failed leaves a name there too.
    fn check_may_grow(&self) -> Result<(), AdminError> {
        if self.meta().status().members.iter().any(|&node| node != self.id()) {
            return Ok(());
        }
        self.meta().growth_intent().check_is_allowed().map_err(|why| self.cannot_be_joined(&why))
    }

    fn cannot_be_joined(&self, why: &str) -> AdminError {
        AdminError::Invalid(format!("{} cannot be joined: {why}", self.id()))
    }

    /// For a node that holds nothing yet. Nobody may have admitted it, or only an earlier release.
    pub(crate) async fn ask_to_join(&self) -> Result<(), AdminError> {
        self.until_map(|map| map.cluster.is_some()).await;
        loop {
            if self.holds_a_shard() {
                return Ok(());
            }
            match self.meta().status().members[..] {
                [] => {}
                [first] if first != self.id() => {
                    match self.peers().call(first, &MayJoin, ANSWER_WAIT).await {
                        Ok(answer) => return answer,
                        Err(CallError::Unhandled(_))
                            if !self.format().has(Feature::GrowthIntent) =>
                        {
                            return Ok(());
                        }
                        Err(_) => {}
                    }
                }
                _ => return Ok(()),
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    fn holds_a_shard(&self) -> bool {
        let map = self.map();
        map.shards.keys().any(|&shard| map.puts_log_on(shard, self.id()))
    }

    pub(super) fn serve_second_nodes(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, MayJoin, responder| responder.reply(&node.check_may_grow()))
    }
}
