//! Putting layers and databases in order.

use std::sync::Arc;

use stratum_host::Task;
use stratum_net::Peers;
use stratum_store::Store;
use stratum_types::LogId;

use crate::replica::{Levels, Shared};
use crate::testing::Observer;
use crate::{Context, Database, DiskQuota, Layer, Log, Replica};

/// What one replica stands on.
pub struct Parts {
    pub shard: LogId,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub peers: Peers,
    pub quota: DiskQuota,
}

/// A replica in the making, written bottom up:
///
/// ```text
/// Stack::over(parts).layer(Batching::new).layer(Sessions::new).serve(Table).start()
/// ```
pub struct Stack {
    shared: Arc<Shared>,
    levels: Levels,
}

impl Stack {
    pub fn over(parts: Parts) -> Self {
        parts.quota.budget().track(&parts.store);
        Self { shared: Arc::new(Shared::new(parts)), levels: Levels::new() }
    }

    /// Adds a layer above those added so far.
    pub fn layer<L: Layer>(mut self, make: impl FnOnce(Context<L>) -> L) -> Self {
        self.levels.add_layer(make(Context::new(self.shared.clone(), self.levels.len())));
        self
    }

    /// Adds a database on top. All of a stack's databases share its log and its layers.
    pub fn serve<D: Database>(mut self, database: D) -> Self {
        self.levels.add_database(database, None);
        self
    }

    /// As [`serve`](Self::serve), for a test that wants to see each command and what it did.
    pub fn serve_observed<D: Database>(mut self, database: D, observer: Observer<D>) -> Self {
        self.levels.add_database(database, Some(observer));
        self
    }

    /// Loads the store and plays on from where it left off, for as long as the task is kept.
    pub fn start(self) -> (Replica, Task) {
        Replica::start(self.shared, self.levels)
    }
}
