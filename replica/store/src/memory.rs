//! A store for simulation. It flushes to one file on the host's disk, so crashes, old disks and
//! flipped bits affect it as they would a real one.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use stratum_host::Disk;
use stratum_types::wire::{self, Wire};
use xxhash_rust::xxh3::xxh3_64;

use crate::contract::{Changes, no_increment, retry_if_damaged};
use crate::unreadable::Unreadable;
use crate::{
    Change, Checkpoint, CheckpointFile, ColdRows, Direction, Footprint, Incoming, Lookup, Rows,
    Snapshot, Store, StoreError,
};

type Map = OrdMap<Bytes, Bytes>;
/// The key of each get, and the start of each range.
type Sought = Arc<Mutex<Vec<Bytes>>>;

#[derive(Clone)]
pub struct MemoryStore {
    disk: Arc<dyn Disk>,
    file: PathBuf,
    rows: Arc<Mutex<Map>>,
    /// Why the file could not be read, until it is replaced.
    damage: Arc<Mutex<Option<StoreError>>>,
    is_cold: Arc<AtomicBool>,
    sought: Arc<OnceLock<Sought>>,
}

impl MemoryStore {
    /// A damaged file stays, and all use of it fails, until the store is given other contents. *Slow.*
    pub fn open(disk: Arc<dyn Disk>, file: impl Into<PathBuf>) -> Result<Self, StoreError> {
        let file = file.into();
        let read = || disk.read_whole(&file)?.map(|image| from_image(&image)).transpose();
        let (rows, damage) = match retry_if_damaged(read) {
            Err(damage @ StoreError::Damaged(_)) => (None, Some(damage)),
            read => (read?, None),
        };
        Ok(Self::new(disk, file, rows.unwrap_or_default(), damage))
    }

    /// One that starts with the contents of another's file, and does not read its own.
    pub fn copy_of(disk: Arc<dyn Disk>, file: &str, image: &[u8]) -> Result<Self, StoreError> {
        Ok(Self::new(disk, file.into(), from_image(image)?, None))
    }

    fn new(disk: Arc<dyn Disk>, file: PathBuf, rows: Map, damage: Option<StoreError>) -> Self {
        let (rows, damage) = (Arc::new(Mutex::new(rows)), Arc::new(Mutex::new(damage)));
        Self { disk, file, rows, damage, is_cold: Arc::default(), sought: Arc::default() }
    }

    /// From the next snapshot on, every row counts as being only on the disk.
    pub fn make_cold(&self) {
        self.is_cold.store(true, Relaxed);
    }

    /// From the next snapshot on, it [is slow to seek](Snapshot::is_slow_to_seek), as a store of long
    /// keys is. The result counts the seeks since its last call that went back to a key not sought yet.
    pub fn make_slow_to_seek(&self) -> impl Fn() -> usize + use<> {
        let sought = self.sought.get_or_init(Sought::default).clone();
        move || {
            let (mut keys, mut known) = (std::mem::take(&mut *sought.lock()), BTreeSet::new());
            keys.retain(|key| known.insert(key.clone()));
            keys.windows(2).filter(|pair| pair[1] < pair[0]).count()
        }
    }

    /// Like that, but the result counts every seek since its last call.
    pub fn count_slow_seeks(&self) -> impl Fn() -> usize + use<> {
        let sought = self.sought.get_or_init(Sought::default).clone();
        move || std::mem::take(&mut *sought.lock()).len()
    }

    fn replace(&self, rows: Map) -> Result<(), StoreError> {
        self.disk.replace_whole(&self.file, &to_image(&rows))?;
        *self.rows.lock() = rows;
        *self.damage.lock() = None;
        Ok(())
    }

    fn check_readable(&self) -> Result<(), StoreError> {
        self.damage.lock().clone().map_or(Ok(()), Err)
    }
}

fn to_image(rows: &Map) -> Vec<u8> {
    with_checksum(&Vec::from_iter(rows.clone()))
}

fn from_image(image: &[u8]) -> Result<Map, StoreError> {
    checked::<Vec<(Bytes, Bytes)>>(image).map(Map::from_iter)
}

fn with_checksum(contents: &impl Wire) -> Vec<u8> {
    let mut file = Vec::new();
    wire::encode_into(contents, &mut file);
    file.extend(xxh3_64(&file).to_le_bytes());
    file
}

fn checked<T: Wire>(file: &[u8]) -> Result<T, StoreError> {
    file.split_last_chunk()
        .filter(|(contents, checksum)| xxh3_64(contents).to_le_bytes() == **checksum)
        .and_then(|(contents, _)| wire::decode(contents).ok())
        .ok_or_else(|| StoreError::Damaged("its file failed its checksum".into()))
}

impl Store for MemoryStore {
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        if let Err(damage) = self.check_readable() {
            return Arc::new(Unreadable(damage));
        }
        Arc::new(Frozen {
            rows: self.rows.lock().clone(),
            is_cold: self.is_cold.load(Relaxed),
            sought: self.sought.get().cloned(),
        })
    }

    fn write(&self, changes: &mut dyn Iterator<Item = Change>) -> Result<(), StoreError> {
        self.check_readable()?;
        let mut rows = self.rows.lock();
        for (key, value) in changes {
            match value {
                Some(value) => {
                    rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
                }
                None => rows.remove(key),
            };
        }
        Ok(())
    }

    fn flush(&self) -> Result<(), StoreError> {
        self.check_readable()?;
        Ok(self.disk.replace_whole(&self.file, &to_image(&self.rows.lock()))?)
    }

    fn clear(&self) -> Result<(), StoreError> {
        self.replace(Map::new())
    }

    fn checkpoint(&self) -> Result<Box<dyn Checkpoint>, StoreError> {
        self.check_readable()?;
        let (rows, latest) = (self.rows.lock().clone(), Arc::downgrade(&self.rows));
        Ok(Box::new(Image { file: to_image(&rows).into(), rows, latest, number: 0 }))
    }

    fn size(&self) -> u64 {
        self.rows.lock().iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn footprint(&self) -> Footprint {
        let saved = self.disk.open(&self.file).and_then(|file| file.size()).unwrap_or(0);
        let (live_bytes, unflushed_bytes) =
            (self.size().min(saved), self.size().saturating_sub(saved));
        Footprint { live_bytes, unflushed_bytes, transient_bytes: 0 }
    }

    fn receive(&self) -> Result<Box<dyn Incoming>, StoreError> {
        Ok(Box::new(IncomingImage { store: self.clone(), file: Vec::new(), rows: None }))
    }
}

struct Frozen {
    rows: Map,
    is_cold: bool,
    sought: Option<Sought>,
}

impl Frozen {
    fn note_seek(&self, key: &[u8]) {
        if let Some(sought) = &self.sought {
            sought.lock().push(Bytes::copy_from_slice(key));
        }
    }
}

impl Snapshot for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.note_seek(key);
        Ok(self.rows.get(key).cloned())
    }

    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        if self.is_cold { Ok(Lookup::Cold) } else { self.get(key).map(Lookup::Known) }
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        if from >= until {
            return Box::new(std::iter::empty());
        }
        self.note_seek(from);
        let bounds = Bytes::copy_from_slice(from)..Bytes::copy_from_slice(until);
        let rows = self.rows.range(bounds).map(|(key, value)| Ok((key.clone(), value.clone())));
        match direction {
            Direction::Forward => Box::new(rows),
            Direction::Backward => Box::new(rows.rev()),
        }
    }

    fn range_briefly(
        &self,
        from: &[u8],
        until: &[u8],
        direction: Direction,
        cold: ColdRows,
    ) -> Rows<'_> {
        if self.is_cold && cold != ColdRows::Fetch {
            return Box::new(std::iter::once(Err(StoreError::Cold)));
        }
        self.range(from, until, direction)
    }

    fn is_slow_to_seek(&self) -> bool {
        self.sought.is_some()
    }
}

struct Image {
    /// How many came before it.
    number: u32,
    file: Bytes,
    /// What the file brings its receiver to.
    rows: Map,
    latest: Weak<Mutex<Map>>,
}

impl Checkpoint for Image {
    fn files(&self) -> Vec<CheckpointFile> {
        vec![CheckpointFile {
            name: format!("image-{}", self.number),
            size: self.file.len() as u64,
        }]
    }

    fn read(&self, _: &str, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        let wanted = self.file.get(offset as usize..).and_then(|rest| rest.get(..length));
        let wanted = wanted.ok_or_else(|| StoreError::Disk("read past a file's end".into()))?;
        Ok(self.file.slice_ref(wanted))
    }

    fn increment(&self) -> Result<Box<dyn Checkpoint>, StoreError> {
        let rows = self.latest.upgrade().ok_or_else(no_increment)?.lock().clone();
        let written = rows.iter().filter(|&(key, value)| self.rows.get(key) != Some(value));
        let deleted = self.rows.keys().filter(|&key| !rows.contains_key(key));
        let changed = written.map(|(key, _)| key).chain(deleted);
        let changes = Changes::from_iter(changed.map(|key| (key.clone(), rows.get(key).cloned())));
        let file = with_checksum(&changes).into();
        Ok(Box::new(Self { file, rows, latest: self.latest.clone(), number: self.number + 1 }))
    }
}

struct IncomingImage {
    store: MemoryStore,
    file: Vec<u8>,
    rows: Option<Map>,
}

impl Incoming for IncomingImage {
    fn append(&mut self, _: &str, bytes: &[u8]) -> Result<(), StoreError> {
        self.file.extend(bytes);
        Ok(())
    }

    fn absorb(&mut self) -> Result<(), StoreError> {
        let file = std::mem::take(&mut self.file);
        let Some(rows) = &mut self.rows else {
            self.rows = Some(from_image(&file)?);
            return Ok(());
        };
        for (key, value) in checked::<Changes>(&file)? {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        Ok(())
    }

    fn absorbed(&self) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(Frozen { rows: self.rows.clone()?, is_cold: false, sought: None }))
    }

    fn install(self: Box<Self>) -> Result<(), StoreError> {
        self.store.replace(self.rows.map_or_else(|| from_image(&self.file), Ok)?)
    }
}
