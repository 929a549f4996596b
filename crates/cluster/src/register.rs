//! Putting this node on the map, unless another process already runs under its ID.

use std::time::Duration;

use crate::map::Key;
use crate::{Node, NodeRecord};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Node {
    /// Says why this node must stop, if ever the cluster turns it away.
    pub async fn until_refused(&self) -> String {
        let mut refusal = self.refusal().subscribe();
        let refusal = refusal.wait_for(Option::is_some).await.expect("the node holds the sender");
        refusal.clone().unwrap_or_default()
    }

    /// A node that has once registered is never refused, so a newcomer cannot oust it.
    pub(crate) async fn register(&self) {
        tokio::select! {
            biased;
            () = self.write_own_record() => {}
            why = self.peers().until_refused_as_twin() => drop(self.refusal().send_replace(Some(why))),
        }
    }

    async fn write_own_record(&self) {
        self.until_map(|map| map.cluster.is_some()).await;
        let own = &self.settings().record;
        loop {
            let known = self.map().nodes.get(&self.id()).cloned();
            let elsewhere = known.as_ref().filter(|it| it.peer_address != own.peer_address);
            let has_twin = match elsewhere {
                Some(other) => self.peers().has_twin_at(&other.peer_address).await,
                None => false,
            };
            let correct = |now: Option<NodeRecord>| {
                (now == known && now.as_ref() != Some(own)).then(|| own.clone())
            };
            if !has_twin
                && self.update(Key::Node(self.id()), correct).await.is_ok()
                && self.map().nodes.get(&self.id()) == Some(own)
            {
                return;
            }
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
        }
    }
}
