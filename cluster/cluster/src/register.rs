//! Putting this node on the map, unless another process already runs under its ID, or its config
//! and its data folder are not of one cluster.

use std::ops::Deref;
use std::time::Duration;

use stratum_meta::MEMBERS_MAX;
use stratum_types::NodeId;

use crate::admin::{AdminError, unavailable};
use crate::map::{Key, Map};
use crate::{Node, NodeRecord};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Seeds may be out of date, and their addresses another cluster's. This is long enough for the
/// node's own to call on it.
const STRANGERS_DOUBT: Duration = Duration::from_secs(3);
const FIRST_MAP_WAIT: Duration = Duration::from_secs(10);

impl Node {
    /// Says why this node must stop, if ever the cluster turns it away.
    pub async fn until_refused(&self) -> String {
        let mut refusal = self.refusal().subscribe();
        tokio::select! {
            biased;
            why = self.meta().until_forked() => why,
            why = self.meta().until_claimed(|caller| self.has_admitted(caller)) => why,
            why = refusal.wait_for(Option::is_some) => {
                why.expect("the node holds the sender").clone().unwrap_or_default()
            }
        }
    }

    /// A node that is starting cannot tell yet. It serves nothing until it has a map, so it may wait.
    async fn has_admitted(&self, node: NodeId) -> bool {
        let _ =
            self.host().timeout(FIRST_MAP_WAIT, self.until_map(|it| !it.nodes.is_empty())).await;
        self.map().has_joined(node)
    }

    /// A node that has once registered is never refused as a duplicate, so a newcomer cannot oust it.
    pub(crate) async fn register(&self) {
        let mut changes = self.own_record().subscribe();
        let joining = async {
            self.ask_to_join().await?;
            self.write_own_record().await?;
            self.until_map(|map| self.check_seeds(map).is_ok()).await;
            Ok::<_, AdminError>(())
        };
        let refusal = tokio::select! {
            biased;
            joined = joining => joined.err().map(|why| why.to_string()),
            why = self.peers().until_refused_as_duplicate() => Some(why),
            why = self.until_refused_as_stranger() => Some(why),
        };
        if refusal.is_some() {
            return drop(self.refusal().send_replace(refusal));
        }
        // This may be the last node of an upgrade. If it fails here, the controller does it.
        if !self.map().shards.is_empty() {
            let _ = self.raise_format().await;
        }
        loop {
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = self.until_map(|map| self.needs_own_record(map)) => {}
            }
            if let Err(why) = self.write_own_record().await {
                tracing::warn!("{why}");
            }
        }
    }

    /// It was removed while it was only paused or cut off, or the format has come to allow its labels.
    fn needs_own_record(&self, map: &Map) -> bool {
        let own = || self.own_record().borrow().clone().within(map.format);
        let lacks_labels = |known: &NodeRecord| {
            let own = own();
            known.peer_address == own.peer_address && known.labels != own.labels
        };
        map.removed_nodes.contains(&self.id())
            || map.nodes.get(&self.id()).is_some_and(lacks_labels)
    }

    /// No shard is opened, and nobody is told what is on a map, unless that has most of the seeds
    /// that the config says the cluster was founded on.
    pub(crate) fn check_seeds(&self, map: &Map) -> Result<(), String> {
        let unknown = Vec::from_iter(self.first_seeds().filter(|&it| !map.has_joined(it)));
        if unknown.len() * 2 < self.first_seeds().count().max(1) {
            return Ok(());
        }
        Err(format!(
            "its seeds {unknown:?} have not joined the cluster of its data folder; if this lasts, \
             either `seeds` or the folder is another cluster's"
        ))
    }

    /// What clients' calls are routed by. It may be borrowed. There is none during a restore, which may
    /// yet be given up, and with it whatever clients wrote meanwhile.
    pub(crate) fn map_for_calls(&self) -> Option<impl Deref<Target = Map>> {
        Some(self.map_for_relays())
            .filter(|map| self.check_seeds(map).is_ok() && map.restoring_to().is_none())
    }

    /// For a client's or an operator's call, which must not act on another cluster's map.
    pub(crate) async fn refresh_own_map(&self) -> Result<(), AdminError> {
        self.meta().doubt().map_or(Ok(()), |why| Err(unavailable(why)))?;
        self.refresh_map().await.map_err(unavailable)?;
        self.check_seeds(&self.map()).map_err(AdminError::Unavailable)
    }

    /// The same, for a call that reads or changes anything that a restore brings back.
    pub(crate) async fn refresh_whole_map(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        self.map().check_is_whole().map_err(AdminError::Unavailable)
    }

    /// Why this node could not tell a wrong data folder from its own, though it is not alone.
    pub(crate) fn unprotected(&self) -> Option<String> {
        self.meta().members_file_failure().filter(|_| self.map().nodes.len() > 1)
    }

    /// Why a seed has turned this node away, if any has.
    pub(crate) fn refusals_by_seeds(&self) -> impl Iterator<Item = String> {
        self.first_seeds().filter_map(|seed| self.peers().refusal_by(seed))
    }

    pub(crate) fn first_seeds(&self) -> impl Iterator<Item = NodeId> {
        self.settings().seeds.keys().copied().take(MEMBERS_MAX)
    }

    /// A refusal says only that two nodes differ. This is the odd one if most seeds refuse it.
    async fn until_refused_as_stranger(&self) -> String {
        loop {
            self.host().sleep(STRANGERS_DOUBT).await;
            let mut refusals = Vec::from_iter(self.refusals_by_seeds());
            if refusals.len() * 2 > self.first_seeds().count() {
                return format!("most seeds turn this node away: {}", refusals.remove(0));
            }
            let has_doubt = !self.map().nodes.is_empty() && self.own_map().is_none();
            if has_doubt || !self.meta().is_behind_relay() {
                // Asking has them dialled.
                self.first_seeds().for_each(|seed| _ = self.peers().health(seed));
            }
        }
    }

    /// Fails if the ID is that of a node with another name and another address.
    async fn write_own_record(&self) -> Result<(), AdminError> {
        loop {
            let format = self.map().format;
            let own = &self.own_record().borrow().clone().within(format);
            let known = self.map().nodes.get(&self.id()).cloned();
            let elsewhere = known.as_ref().filter(|it| it.peer_address != own.peer_address);
            if let Some(NodeRecord { peer_address, labels, .. }) = elsewhere
                && let Some(name) =
                    labels.name.as_ref().filter(|&it| Some(it) != own.labels.name.as_ref())
            {
                return Err(AdminError::Invalid(format!(
                    "the ID {} belongs to {name} at {peer_address}; give this node a name with another \
                     number, or remove that one",
                    self.id()
                )));
            }
            let has_duplicate = match elsewhere {
                Some(other) => self.peers().has_duplicate_at(&other.peer_address).await,
                None => false,
            };
            let correct = |now: Option<NodeRecord>| {
                (now == known && now.as_ref() != Some(own)).then(|| own.clone())
            };
            if !has_duplicate
                && self.update(Key::Node(self.id()), correct).await.is_ok()
                && self.map().nodes.get(&self.id()) == Some(own)
            {
                return Ok(());
            }
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
        }
    }
}
