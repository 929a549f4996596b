//! The checker of the MetaStore's promise: each register has one history, and no call is stale.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_log::{Version, Versioned};
use tokio::sync::watch;

/// All that any node has been shown, by key. Clones share it.
#[derive(Clone, Default)]
pub struct Registers(Arc<Mutex<BTreeMap<String, BTreeMap<Version, Bytes>>>>);

impl Registers {
    pub fn newest(&self, key: &str) -> Version {
        let shown = self.0.lock();
        shown.get(key).and_then(|versions| versions.keys().next_back().copied()).unwrap_or_default()
    }

    /// Fails the run if `found` is older than `floor`, or is not what others saw at its version.
    pub fn check(&self, key: &str, floor: Version, found: &Versioned) {
        let Versioned { version, value } = found;
        assert!(
            *version >= floor,
            "RegistersFresh: {key} was given at {version}, not {floor} or later"
        );
        let mut shown = self.0.lock();
        let first = shown.entry(key.into()).or_default().entry(*version).or_insert(value.clone());
        assert!(first == value, "OneHistory: {key} has two values at version {version}");
    }

    pub async fn follow(self, mut register: watch::Receiver<Versioned>, key: String) {
        let mut floor = Version::ZERO;
        while register.changed().await.is_ok() {
            let found = register.borrow_and_update().clone();
            self.check(&key, floor, &found);
            floor = found.version;
        }
    }
}
