//! How much of a replica's store one database has, or one of its datasets.

use bytes::Bytes;
use stratum_host::Instant;
use stratum_store::END_OF_KEYS;
use stratum_types::Position;

use super::levels::Level;
use super::{Finding, Replica};
use crate::{DatasetId, Direction};

/// What one step of a count reads.
const STEP_BYTES: u64 = 1 << 20;

/// A count of the bytes of keys and values, which goes over them again and again, in steps.
#[derive(Default)]
pub struct ByteCount {
    last_total: Option<u64>,
    /// What had been applied when the latest pass began.
    began_at: Option<Position>,
    began: Instant,
    total_as_of: Instant,
    /// Of a pass that is under way: its next key, and the bytes before that.
    progress: Option<(Bytes, u64)>,
}

impl ByteCount {
    /// That of the last whole pass, unless the present one has found more already. So a writer that is
    /// faster than the count cannot hide by keeping a pass from ending.
    pub fn total(&self) -> Option<u64> {
        Some(self.last_total?.max(self.so_far()))
    }

    /// What a pass that is under way has found.
    pub fn so_far(&self) -> u64 {
        self.progress.as_ref().map_or(0, |&(_, bytes)| bytes)
    }

    /// The total has all that was applied before then.
    pub fn as_of(&self) -> Instant {
        self.total_as_of
    }

    pub fn is_under_way(&self) -> bool {
        self.progress.is_some()
    }

    fn finished(self, total: u64) -> Self {
        Self { last_total: Some(total), total_as_of: self.began, ..self }
    }
}

impl Replica {
    /// About what its data takes on the disk, without what is not flushed yet. *Slow.*
    pub fn disk_bytes_of(&self, database: &str, dataset: Option<DatasetId>) -> Option<u64> {
        let size = |prefix: &Vec<u8>| {
            let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
            let until = [&prefix[..last], &[prefix[last] + 1]].concat();
            Some(self.shared.store.size_between(prefix, &until))
        };
        self.data_prefixes(database, dataset)?.1.iter().map(size).sum()
    }

    /// Takes one step, unless nothing has changed since the last pass. The count is lost if the
    /// replica is out of order. *Slow.*
    pub fn count_bytes(
        &self,
        database: &str,
        dataset: Option<DatasetId>,
        mut count: ByteCount,
    ) -> Option<ByteCount> {
        let (level, prefixes) = self.data_prefixes(database, dataset)?;
        let now = self.shared.peers.host().now();
        let view = self.status().borrow().view().ok()?.clone();
        if !count.is_under_way() {
            count.began = now;
            if count.began_at.replace(view.position()) == Some(view.position()) {
                return Some(ByteCount { total_as_of: now, ..count });
            }
        }
        if let Some(total) = level.machine.bytes_held(&view.clone().of(level.tag)).ok()? {
            return Some(count.finished(total));
        }
        let (next, mut total) = count.progress.take().unwrap_or_default();
        let (snapshot, mut read) = (self.shared.store.snapshot(), 0);
        for prefix in &prefixes {
            // A range with no end is kept out of the caches.
            for row in snapshot.range(Ord::max(&next[..], prefix), END_OF_KEYS, Direction::Forward)
            {
                let (key, value) = row.ok()?;
                if !key.starts_with(prefix) {
                    break;
                }
                if read >= STEP_BYTES {
                    return Some(ByteCount { progress: Some((key, total)), ..count });
                }
                let finding =
                    level.machine.judge_key(view.ownership(), &key[level.tag.bytes().len()..]);
                let bytes = (key.len() + value.len()) as u64;
                read += bytes;
                total += if let Finding::Foreign = finding { 0 } else { bytes };
            }
        }
        Some(count.finished(total))
    }

    /// As they are in the store.
    fn data_prefixes(
        &self,
        database: &str,
        dataset: Option<DatasetId>,
    ) -> Option<(&Level, Vec<Vec<u8>>)> {
        let level = self.levels.iter().find(|it| it.is_database && it.name == database)?;
        let within = level.machine.data_prefixes(dataset);
        Some((level, within.iter().map(|it| [&level.tag.bytes()[..], it].concat()).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfinished_pass_can_raise_a_total_but_neither_lowers_one_nor_gives_the_first() {
        let total = |last_total, bytes| {
            ByteCount { last_total, progress: Some((Bytes::new(), bytes)), ..Default::default() }
                .total()
        };
        assert_eq!(
            [total(Some(5), 9), total(Some(5), 2), total(None, 9)],
            [Some(9), Some(5), None]
        );
    }
}
