//! What each partition's rows must be, going by the writes that commands were seen to make.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_stack::testing::Observed;
use stratum_stack::{Database, Place, Read, View};
use stratum_types::LogId;

use super::journal::Turn;
use super::placement::{place_of_key, show};

/// Every key of a partition, or of a database that is not sharded, with its versions in order.
#[derive(Default)]
pub struct Rows(Mutex<BTreeMap<Bytes, Vec<Version>>>);

/// What one command left a key with.
#[derive(Clone, Debug)]
pub struct Version {
    pub shard: LogId,
    pub turn: Turn,
    pub value: Option<Bytes>,
}

impl Rows {
    pub fn note<D: Database>(&self, shard: LogId, turn: Turn, observed: &Observed<D>) {
        for (key, value) in BTreeMap::from_iter(observed.writes()) {
            let place = place_of_key::<D>(&key);
            if !D::SHARDING.is_sharded()
                || place.is_some_and(|place| observed.ownership().owns(place))
            {
                let mut rows = self.0.lock();
                let versions = rows.entry(key).or_default();
                // A child's positions are past all at which its parent owned the key.
                let last = versions.last().filter(|last| last.turn >= turn);
                assert!(last.is_none(), "RowsKept: {turn} of {shard} overwrote {last:?}");
                versions.push(Version { shard, turn, value });
            }
        }
    }

    /// Whether a key has had a value ever since some write for which `is_early` is true.
    pub fn has_been_there(&self, key: &Bytes, is_early: impl Fn(&Version) -> bool) -> bool {
        let rows = self.0.lock();
        let latest_first = rows.get(key).into_iter().flatten().rev();
        latest_first.take_while(|version| version.value.is_some()).any(is_early)
    }

    /// The view must have the rows of the places that the map gives its shard, and no others. For a
    /// database that is not sharded, `is_own` is asked about `None`.
    pub fn check<D: Database>(
        &self,
        view: &View,
        is_own: impl Fn(Option<Place>) -> bool,
    ) -> Result<(), String> {
        let mut found = BTreeMap::from_iter(view.with_prefix(&[]).map(Result::unwrap));
        found.retain(|key, _| !D::SHARDING.is_sharded() || D::SHARDING.hash_in_key(key).is_some());
        for (key, versions) in &*self.0.lock() {
            let latest = versions.iter().rfind(|it| it.turn.0 < view.position());
            let due = latest.and_then(|it| it.value.clone());
            if is_own(place_of_key::<D>(key)) && found.remove(key) != due {
                return Err(format!("RowsKept: {} is not as it was last written", show(key)));
            }
        }
        let stray = found.first_key_value();
        stray.map_or(Ok(()), |(key, _)| Err(format!("RowsKept: {} is another's", show(key))))
    }
}
