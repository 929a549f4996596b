//! Stands in for an archive that this node cannot open. Its replicas then do as they would in an
//! outage: they keep the log, and those that lead tell of the delay.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_services::backup::{Archive, Schedule};

/// The true one may be in a plan that this node cannot read.
pub(super) const UNUSABLE_SCHEDULE: Schedule = Schedule {
    ship_every: Duration::from_secs(1),
    snapshot_every: Duration::MAX,
    keep: Duration::MAX,
};

/// Fails every call, for this reason.
pub(super) struct Unusable(pub String);

#[async_trait]
impl Archive for Unusable {
    async fn put(&self, _: &str, _: Bytes) -> Result<(), String> {
        Err(self.0.clone())
    }

    async fn get(&self, _: &str) -> Result<Option<Bytes>, String> {
        Err(self.0.clone())
    }

    async fn list(&self, _: &str) -> Result<Vec<String>, String> {
        Err(self.0.clone())
    }

    async fn delete(&self, _: &str) -> Result<(), String> {
        Err(self.0.clone())
    }
}
