//! Checks that a register is linearizable. Every swap writes a value of its own and versions count
//! up by one, so the order of writes is known, and each reply can be checked as it arrives.

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_log::{Swap, Version, Versioned};

#[derive(Default)]
pub struct History {
    /// The version that each value would get.
    proposed: BTreeMap<Bytes, Version>,
    /// What each version has been seen to hold.
    seen: BTreeMap<Version, Bytes>,
    pub swaps_done: u64,
}

impl History {
    /// A call that starts now must not find the register older than this.
    pub fn newest(&self) -> Version {
        self.seen.last_key_value().map_or(Version::ZERO, |(version, _)| *version)
    }

    pub fn propose(&mut self, expected: Version) -> Bytes {
        let value = Bytes::from(format!("value {}", self.proposed.len()));
        self.proposed.insert(value.clone(), expected + 1);
        value
    }

    /// For a watch, `least` is what it showed before.
    pub fn check_read(&mut self, least: Version, found: &Versioned) {
        assert!(found.version >= least, "stale: {found:?}, after version {least} was seen");
        if found.version == Version::ZERO {
            return assert!(found.value.is_empty());
        }
        assert_eq!(self.proposed.get(&found.value), Some(&found.version), "nobody wrote this");
        let first_seen = self.seen.entry(found.version).or_insert(found.value.clone());
        assert_eq!(*first_seen, found.value, "version {} has two values", found.version);
    }

    pub fn check_swap(&mut self, least: Version, expected: Version, value: &Bytes, swap: &Swap) {
        match swap {
            Swap::Done(written) => {
                assert_eq!(written.value, value);
                self.check_read(least + 1, written);
                self.swaps_done += 1;
            }
            Swap::Lost(found) => {
                assert_ne!(found.version, expected, "lost to nobody");
                self.check_read(least, found);
            }
        }
    }
}
