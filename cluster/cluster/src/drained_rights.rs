//! Keeps a drained node from serving a right that was taken away.
//!
//! Such a node may be switched off, so a change counts as confirmed without it. But it may also still run, and
//! pass its clients' calls to the shards that it reaches. Three rules cover that:
//!
//! - It is excused only if no other node reaches it. That holds even if it has not heard that it is drained.
//! - Once it has heard, it serves named clients only while it hears the MetaStore, in case some links return.
//! - Other nodes [take its clients' calls](crate::vetting) only if it has their grants.

use std::time::Duration;

use futures::future::try_join;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_types::NodeId;

use crate::access::{CONFIRM_WAIT, GRANTS};
use crate::admin::{AreYouThere, PRESENCE_WAIT};
use crate::{MemberState, Node};

/// One that runs has usually answered by then, and no other node need be asked.
pub(crate) const ANSWER_GRACE: Duration = Duration::from_millis(300);
/// Long enough for the MetaStore to elect a leader.
const RIGHTS_KEPT_FOR: Duration = Duration::from_secs(5);
const RENEWAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct DoYouReach(NodeId);

impl Message for DoYouReach {
    const NAME: &'static str = "cluster.reaches";
}

impl Request for DoYouReach {
    type Reply = bool;
}

impl Node {
    /// `asking` says whether the drained node has a change.
    pub(crate) async fn may_serve_unconfirmed<E>(
        &self,
        drained: NodeId,
        asking: impl Future<Output = Result<bool, E>>,
    ) -> bool {
        // An answer ends the search.
        let silence = async { asking.await.map_or(Ok(()), Err) };
        let searching = async { Ok(self.does_any_node_reach(drained).await) };
        match try_join(silence, searching).await {
            Ok(((), is_reached)) => is_reached,
            Err(has_change) => !has_change,
        }
    }

    async fn does_any_node_reach(&self, node: NodeId) -> bool {
        self.host().sleep(ANSWER_GRACE).await;
        let others = self.members().into_iter().filter(|it| it.state != MemberState::Drained);
        let question = DoYouReach(node);
        let ask = |other| self.peers().call(other, &question, CONFIRM_WAIT - ANSWER_GRACE);
        let answers = FuturesUnordered::from_iter(others.map(|it| ask(it.id)));
        answers.any(|answer| std::future::ready(answer == Ok(true))).await
    }

    pub(crate) fn serve_reach_checks(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, DoYouReach(other), responder| {
            let asking = node.peers().call(other, &AreYouThere, PRESENCE_WAIT);
            node.host().spawn(async move { responder.reply(&asking.await.is_ok()) }).detach();
        })
    }

    /// It begins with the drain, since the node may not hear of its end.
    pub(crate) async fn suspend_gate_if_drained_and_deaf(&self) {
        let (host, id) = (self.host(), self.id());
        loop {
            self.until_map(|map| map.roll.draining.contains(&id)).await;
            let mut heard = host.now();
            while self.map().roll.draining.contains(&id) {
                let asked = host.now();
                let deadline = if asked < heard + RIGHTS_KEPT_FOR { heard } else { asked };
                let hearing = self.meta().catch_up(GRANTS);
                if let Ok(Ok(())) = host.timeout_at(deadline + RIGHTS_KEPT_FOR, hearing).await {
                    heard = asked;
                    // So that the gate has what was heard before it opens.
                    stratum_host::yield_now().await;
                }
                self.gate().set_suspended(host.now() >= heard + RIGHTS_KEPT_FOR);
                host.sleep(RENEWAL_PAUSE).await;
            }
            self.gate().set_suspended(false);
        }
    }
}
