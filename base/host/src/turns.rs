//! Taking turns at what clients must not all do at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_types::ClientId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Limits how many things are done at once, in all and for each client.
pub struct Turns {
    all: Arc<Semaphore>,
    each_max: usize,
    by_client: Mutex<BTreeMap<ClientId, Arc<Semaphore>>>,
}

impl Turns {
    pub fn new(all_max: usize, each_max: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(all_max)), each_max, by_client: Mutex::default() }
    }

    /// With no limit for all clients together.
    pub fn for_each_client(each_max: usize) -> Self {
        Self::new(Semaphore::MAX_PERMITS, each_max)
    }

    /// The turn lasts until the result is dropped.
    pub async fn take(&self, client: ClientId) -> [OwnedSemaphorePermit; 2] {
        let never_closed = "the semaphore is never closed";
        let own = self.of(client).acquire_owned().await.expect(never_closed);
        [own, self.all.clone().acquire_owned().await.expect(never_closed)]
    }

    fn of(&self, client: ClientId) -> Arc<Semaphore> {
        let mut by_client = self.by_client.lock();
        if !by_client.contains_key(&client) && by_client.len().is_power_of_two() {
            by_client.retain(|_, turns| Arc::strong_count(turns) > 1);
        }
        by_client.entry(client).or_insert_with(|| Arc::new(Semaphore::new(self.each_max))).clone()
    }
}
