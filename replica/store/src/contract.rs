//! What every store promises.

use std::any::Any;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use crate::row_sum::sum_rows;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// What the store holds cannot be trusted, and must be replaced.
    #[error("the local store is damaged: {0}")]
    Damaged(String),
    /// The disk is full or failing. What was flushed before is still good.
    #[error("the local store cannot use its disk: {0}")]
    Disk(String),
    /// Only from [`Snapshot::range_briefly`], as is the next.
    #[error("a range has met too many deleted rows")]
    Slow,
    #[error("a range has met rows that are only on the disk")]
    Cold,
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

/// Whether an error's message says that a block could not be read at all. To wait until the disk
/// takes writes would not mend that, and another replica's files do, so it counts as damage.
pub fn is_bad_sector(message: &str) -> bool {
    message.contains("While pread") && message.ends_with("Input/output error")
}

/// One bad read should not cost a snapshot, so a store is unreadable only if it fails three times.
pub(crate) fn retry_if_damaged<T>(
    mut open: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let is_damaged = |opened: &Result<T, _>| matches!(opened, Err(StoreError::Damaged(_)));
    (0..2).map(|_| open()).find(|opened| !is_damaged(opened)).unwrap_or_else(open)
}

/// A key and its new value, or `None` to delete it.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) type Changes = Vec<(Bytes, Option<Bytes>)>;

pub(crate) fn owned<'a>(changes: impl Iterator<Item = Change<'a>>) -> Changes {
    changes
        .map(|(key, value)| (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)))
        .collect()
}

pub(crate) fn borrowed(changes: &Changes) -> impl Iterator<Item = Change<'_>> {
    changes.iter().map(|(key, value)| (&key[..], value.as_deref()))
}

/// Keys and their values, in order. It ends after an error.
pub type Rows<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes), StoreError>> + 'a>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

/// One thread writes, and any may read. Calls marked *slow* belong in `Host::unblock`.
pub trait Store: Any + Send + Sync {
    /// Everything written so far. It is cheap, and it survives `clear` and `install`.
    fn snapshot(&self) -> Arc<dyn Snapshot>;

    /// Makes all of the changes or none. Keys come in order, each once. It may wait for the disk.
    fn write(&self, changes: &mut dyn Iterator<Item = Change>) -> Result<(), StoreError>;

    /// A `write` that makes no change unless `check` passes. That is given the sum of the rows'
    /// checksums, as found in the store's own copy, so it can tell whether any changed on the way.
    fn write_if(
        &self,
        changes: &mut dyn Iterator<Item = Change>,
        check: &dyn Fn(u32) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let copy = owned(changes);
        check(sum_rows(borrowed(&copy))).and_then(|()| self.write(&mut borrowed(&copy)))
    }

    /// Lets the store give a checksum to each row that it writes to its disk from now on. Builds
    /// from before the third format cannot read such rows. Cheap.
    fn enable_row_checksums(&self) {}

    /// Makes every earlier write durable. *Slow.*
    fn flush(&self) -> Result<(), StoreError>;

    /// A `flush` of only the writes that have left its buffers, so it makes no small file. Gives the
    /// store as it was after the last of those. *Slow.*
    fn flush_drained(&self) -> Result<Arc<dyn Snapshot>, StoreError> {
        let drained = self.snapshot();
        self.flush().map(|()| drained)
    }

    /// Durably forgets everything. *Slow.*
    fn clear(&self) -> Result<(), StoreError>;

    /// Freezes everything written so far as files, for another store of the same kind. *Slow.*
    fn checkpoint(&self) -> Result<Box<dyn Checkpoint>, StoreError>;

    /// Makes room for another store's checkpoint. *Slow.*
    fn receive(&self) -> Result<Box<dyn Incoming>, StoreError>;

    /// Takes the contents of a store of the same kind on this node, with `changes` on top. Nobody
    /// may write to either meanwhile. A crash may leave a part of it, but `changes` come last, and
    /// `origin` makes no later write durable before them. *Slow*, but not in a
    /// [`Buffered`](crate::Buffered).
    fn fork_from(
        &self,
        origin: &dyn Store,
        changes: &mut dyn Iterator<Item = Change>,
    ) -> Result<(), StoreError> {
        let mut incoming = self.receive()?;
        incoming.take_all(&*origin.checkpoint()?)?;
        incoming.install()?;
        self.write(changes).and_then(|()| self.flush())
    }

    /// About how many bytes it holds. Cheap.
    fn size(&self) -> u64;

    /// The same for a range of keys. It may leave out what has not been flushed. *Slow.*
    fn size_between(&self, from: &[u8], until: &[u8]) -> u64 {
        let snapshot = self.snapshot();
        let rows = snapshot.range(from, until, Direction::Forward).flatten();
        rows.map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    /// A node asks every few seconds, so a store may also free the files that it has replaced. *Slow.*
    fn footprint(&self) -> Footprint;

    /// How many keys it has been told to delete since it was opened. Cheap.
    fn deletions(&self) -> u64 {
        0
    }

    /// Says that a [`reclaim`](Self::reclaim) is coming, so that for the next seconds the store should
    /// compact only if it must. Files that it shares with a fork would meanwhile take their space twice.
    /// Cheap.
    fn postpone_compaction(&self) {}

    /// Whether an earlier build left files that are slow to read, until a [`reclaim`](Self::reclaim)
    /// has rewritten them. Cheap.
    fn wants_rewriting(&self) -> bool {
        false
    }

    /// Whether a read of a row or a few, which began before the last call, is still under way. It is
    /// for one caller, who asks at intervals. Cheap.
    fn is_read_overdue(&self) -> bool {
        false
    }

    /// Gives back the space of deleted rows now, and not whenever it would have. *Slow.*
    fn reclaim(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// For a store with files, whose caches may hide damage to those. Cheap.
    fn scrub(&self) -> Option<Box<dyn Scrub>> {
        None
    }

    /// Lets its folder be opened again, whoever still has this or its snapshots. It ends a
    /// [`reclaim`](Self::reclaim), and nothing reaches the disk after the writes that are under way. *Slow.*
    fn close(&self) {}
}

/// One pass over a store's files that reads the disk itself, past every cache, and checks all checksums.
pub trait Scrub: Send {
    /// Reads about so many more bytes, and says whether any are left. *Slow.*
    fn check_part(&mut self, bytes: usize) -> Result<bool, StoreError>;
}

/// What a store takes on its disk, and is about to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub live_bytes: u64,
    pub unflushed_bytes: u64,
    /// Files that a flush or a compaction is still writing, or has just replaced.
    pub transient_bytes: u64,
}

/// A compaction writes its files before it frees those that it read. It rewrites all of a small
/// store, and of a large one no more than this: six to thirteen flushes, and the level that they go into.
pub const COMPACTION_BYTES_MAX: u64 = 4 << 30;

/// Above every key. A range that runs to here is taken for a sweep of the whole store, and is kept
/// out of the caches.
pub const END_OF_KEYS: &[u8] = &[0xff];

pub(crate) const PASSED_AT_ONCE_MAX: usize = 128;

/// What a read finds without waiting.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Known(Option<T>),
    /// Only the disk can say.
    Cold,
}

impl Lookup<Bytes> {
    pub(crate) fn lend(self, read: &mut dyn FnMut(Option<&[u8]>)) -> bool {
        let Self::Known(value) = self else { return false };
        read(value.as_deref());
        true
    }
}

/// What a brief range does when it comes to rows that are only on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColdRows {
    /// It gives up as [`StoreError::Cold`].
    GiveUp,
    /// It waits for them, and leaves them in memory.
    Fetch,
}

/// The store at one instant.
pub trait Snapshot: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// A `get` of each key. That is quicker than one at a time, above all for neighbours.
    fn get_all(&self, keys: &[&[u8]]) -> Result<Vec<Option<Bytes>>, StoreError> {
        keys.iter().map(|key| self.get(key)).collect()
    }

    /// A `get` for a thread that others wait for.
    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        self.get(key).map(Lookup::Known)
    }

    /// A `get_at_once` that makes no copy, and says whether the value was known. `read` holds up
    /// the writer, so it must be quick, and must not use the store.
    fn lend(&self, key: &[u8], read: &mut dyn FnMut(Option<&[u8]>)) -> Result<bool, StoreError> {
        Ok(self.get_at_once(key)?.lend(read))
    }

    /// Whether a `get` would wait for the disk. It takes no longer for a large row.
    fn is_cold(&self, key: &[u8]) -> bool {
        self.get_at_once(key) == Ok(Lookup::Cold)
    }

    /// Brings these few rows into memory together, if it has a cache. Returns how many bytes it read.
    fn fetch(&self, _keys: &[&[u8]]) -> Result<usize, StoreError> {
        Ok(0)
    }

    /// A hint that these keys, a few dozen at most, are about to be read. Their cache misses then
    /// overlap. It never waits, and reads nothing from the disk.
    fn prefetch(&self, _keys: &[&[u8]]) {}

    /// The rows with `from <= key < until`.
    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_>;

    /// A `range` for a thread that others wait for. It gives up as [`StoreError::Slow`] where more
    /// than about a hundred deleted rows lie between two live ones.
    fn range_briefly(
        &self,
        from: &[u8],
        until: &[u8],
        direction: Direction,
        _: ColdRows,
    ) -> Rows<'_> {
        self.range(from, until, direction)
    }

    /// The last key before `until`, though it may leave recent writes out. Like a sweep of the whole store,
    /// it is kept out of the caches. *Slow.*
    fn key_near_before(&self, until: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let last = self.range(&[], until, Direction::Backward).next().transpose()?;
        Ok(last.map(|(key, _)| key))
    }

    /// Whether to jump from one key to another may read megabytes, as among many long keys. It is
    /// then much quicker to read ranges in order, and to drop each only once the next is open.
    fn is_slow_to_seek(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointFile {
    pub name: String,
    pub size: u64,
}

/// Holds its disk space until it is dropped.
pub trait Checkpoint: Send + Sync {
    fn files(&self) -> Vec<CheckpointFile>;

    /// *Slow.*
    fn read(&self, file: &str, offset: u64, length: usize) -> Result<Bytes, StoreError>;

    /// Files with all that the store has flushed since this was made, in the order in which to take
    /// them, and with other names than these. It may be asked once. It fails if the store has had other
    /// contents since, or could not afford to keep them. *Slow.*
    fn increment(&self) -> Result<Box<dyn Checkpoint>, StoreError>;

    /// Where its files are, if they are real ones that can be linked to.
    fn folder(&self) -> Option<&Path> {
        None
    }
}

pub(crate) fn no_increment() -> StoreError {
    StoreError::Disk("it has not kept the changes since that checkpoint".into())
}

/// A checkpoint on its way in. The store keeps its own contents meanwhile, and dropping this
/// discards what was received.
pub trait Incoming: Send + Sync {
    /// Adds to the end of a file, making it if need be. *Slow.*
    fn append(&mut self, file: &str, bytes: &[u8]) -> Result<(), StoreError>;

    /// Takes every file of a checkpoint on this node. *Slow.*
    fn take_all(&mut self, checkpoint: &dyn Checkpoint) -> Result<(), StoreError> {
        checkpoint.files().iter().try_for_each(|CheckpointFile { name, size }| {
            self.append(name, &checkpoint.read(name, 0, *size as usize)?)
        })
    }

    /// Checks the files that have come since the last call, and takes them in: first those of a
    /// checkpoint, and then those of each [increment](Checkpoint::increment). After a failure this
    /// must be dropped. *Slow.*
    fn absorb(&mut self) -> Result<(), StoreError>;

    /// Whether writes would soon wait for compaction, if this were installed now. *Slow.*
    fn is_merging(&self) -> bool {
        false
    }

    /// What has been absorbed, if anything. *Slow.*
    fn absorbed(&self) -> Option<Arc<dyn Snapshot>>;

    /// Durably makes what was absorbed the store's contents. If nothing was, it absorbs first. A failure
    /// or a crash leaves the old contents or the new. Nobody may write to the store meanwhile. *Slow.*
    fn install(self: Box<Self>) -> Result<(), StoreError>;
}
