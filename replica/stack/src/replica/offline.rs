//! A replica outside any cluster, with which a command reads a backup.

use std::sync::Arc;

use stratum_net::Peers;
use stratum_store::Store;
use stratum_types::{LogId, Mark};

use super::{Rebuild, Replica};
use crate::testing::FakeLog;
use crate::{DiskQuota, Fault, Parts, Tag, View};

/// It plays no log and proposes nothing, so no timer fires in it and nothing expires.
pub struct Offline(pub(crate) Replica);

impl Parts {
    /// For an [`Offline`] replica.
    pub fn offline(shard: LogId, store: Arc<dyn Store>, peers: Peers) -> Self {
        let (log, quota) =
            (FakeLog::new(1).alone_at(peers.me()), DiskQuota::unlimited(peers.host()));
        Self { shard, log, store, peers, quota, costly_pace: Default::default() }
    }
}

impl Offline {
    /// Empties the store. The rebuild need not be finished.
    pub async fn rebuild(&self) -> Result<Rebuild<'_>, Fault> {
        self.0.begin_rebuild(Mark::default(), self.0.shared.replacing_store.lock().await).await
    }

    /// What the database or the layer with this name has in the store.
    pub fn view_of(&self, name: &str) -> Result<View, Fault> {
        Ok(self.0.stored()?.of(Tag::of(name)))
    }
}
