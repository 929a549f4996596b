//! Keeps the change log for a database that has only said which of its keys can be watched.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{ChangeLog, LoggedWrite};
use crate::{Database, Fault, Place, Savepoint, Tag, Txn};

/// Each write trims so many old ones. So a log needs no timer, and it shrinks as fast as it can
/// grow. One that is no longer written to keeps what it has.
const TRIMMED_BY_A_WRITE: usize = 2;

type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// Records what the command that began at `mark` did to such keys, as a part of that command.
pub(crate) fn capture<D: Database>(
    txn: &mut Txn,
    mark: Savepoint,
    is_by_timer: bool,
) -> Result<(), Fault> {
    let mut by_place = BTreeMap::<_, (Duration, Changes)>::new();
    for (key, value) in txn.writes_since(mark) {
        if let Some(key) = key.strip_prefix(&const { Tag::of(D::NAME).bytes() })
            && let Some(retention) = D::retention_of(key)
            && let Some(place) = Place::of_key::<D>(key)
            && (!D::SHARDING.is_sharded() || txn.ownership().owns(place))
        {
            let partition = by_place.entry((place.dataset, place.hash));
            let (_, changes) = partition.or_insert((retention, Changes::new()));
            changes.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        }
    }
    for ((dataset, hash), (retention, changes)) in by_place {
        let (changes, transaction) = (Vec::from_iter(changes), txn.transaction());
        let write = LoggedWrite { time: txn.now(), is_by_timer, changes, transaction };
        let log = ChangeLog::of::<D>(dataset);
        log.edit(txn, |txn, head| {
            log.trim_from(txn, head, retention, TRIMMED_BY_A_WRITE)?;
            Ok(log.append(txn, head, hash, &write))
        })?;
    }
    Ok(())
}
