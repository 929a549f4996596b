//! A replica outside any cluster, in which a backup is replayed so that its rows can be read.

use std::sync::Arc;

use stratum_net::Peers;
use stratum_store::Store;
use stratum_types::{LogId, Mark};

use super::{Levels, Rebuild, Replica, Shared};
use crate::testing::FakeLog;
use crate::{Addressed, DiskQuota, Entry, Fault, LayerTxn, Parts, Tag, View, WallTime};

/// It plays no log and proposes nothing, so no timer fires in it and nothing expires.
pub struct Offline(Replica);

impl Parts {
    /// For an [`Offline`] replica.
    pub fn offline(shard: LogId, store: Arc<dyn Store>, peers: Peers) -> Self {
        let log = FakeLog::new(1).alone_at(peers.me());
        let quota = DiskQuota::unlimited(peers.host());
        Self { shard, log, store, peers, quota, costly_pace: Default::default() }
    }
}

impl Offline {
    pub(crate) fn new(shared: Arc<Shared>, levels: Levels) -> Self {
        Self(Replica::assemble(shared, levels))
    }

    /// Empties the store. The rebuild need not be finished.
    pub async fn rebuild(&self) -> Result<Rebuild<'_>, Fault> {
        self.0.begin_rebuild(Mark::default(), self.0.shared.replacing_store.lock().await).await
    }

    /// What the database or the layer with this name has in the store.
    pub fn view_of(&self, name: &str) -> Result<View, Fault> {
        Ok(self.0.stored()?.of(Tag::of(name)))
    }

    /// Applies a transaction's part that was held when the log ended. Only its database's rows follow:
    /// no layer hears of it, so nothing more can be replayed.
    pub fn keep_promise(&self, command: &Addressed, now: WallTime) -> Result<(), Fault> {
        let levels = &self.0.levels;
        let mut txn = LayerTxn::new(self.0.stored()?, levels.iter().map(|level| level.name));
        txn.set_now(now);
        Entry::new(&[], levels, &[]).keep_promise(&mut txn, &[], command)?;
        Ok(self.0.shared.store.write(&mut txn.changes())?)
    }
}
