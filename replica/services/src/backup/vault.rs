//! One cluster's backup in an archive, and the form of each of its objects:
//!
//! ```text
//! "stratum backup\n" | checksum of the rest: u64 | format: u32 | contents
//! ```
//!
//! The checksum is seeded with the backup's ID and the object's name, so an object that was
//! renamed, or is another cluster's, counts as damaged.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_stack::{Failure, Fault, Format};
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Archive;

const MAGIC: &[u8] = b"stratum backup\n";
const FORMAT_MIN: u32 = format_of(Format::First);
const FORMAT_MAX: u32 = format_of(Format::NEWEST);
const IDENTITY: &str = "identity";

/// An object with a shard's rows or entries follows that shard's format, so a build that could not
/// restore it refuses it. All others keep the oldest, since in an upgrade old nodes go on shipping.
const fn format_of(shard: Format) -> u32 {
    3 + shard as u32
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// It may work later.
    #[error("{0}")]
    Unavailable(String),
    /// This node's own disk is full, or failing.
    #[error("{0}")]
    Disk(String),
    #[error("the backup is damaged: {0} fails its checksum")]
    Damaged(String),
    #[error("the backup is incomplete: {0} is missing")]
    Incomplete(String),
    #[error("{0}")]
    Refused(String),
}

impl From<Failure> for BackupError {
    fn from(failure: Failure) -> Self {
        Self::Unavailable(failure.message)
    }
}

impl From<Fault> for BackupError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Disk(why) => Self::Disk(why),
            fault => Self::Unavailable(fault.to_string()),
        }
    }
}

/// Drawn once for a cluster. A restored cluster has another history, and so draws its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId(pub u64);

#[derive(Clone)]
pub struct Vault {
    archive: Arc<dyn Archive>,
    id: BackupId,
}

impl PartialEq for Vault {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.archive, &other.archive) && self.id == other.id
    }
}

impl Vault {
    /// Call [`check`](Self::check) before writing.
    pub fn new(archive: Arc<dyn Archive>, id: BackupId) -> Self {
        Self { archive, id }
    }

    /// Whichever backup is in the archive.
    pub async fn find(archive: Arc<dyn Archive>) -> Result<Self, BackupError> {
        let vault = Self::new(archive, BackupId::default());
        let none = || BackupError::Refused("there is no backup there".into());
        Ok(Self { id: vault.identity().await?.ok_or_else(none)?, ..vault })
    }

    /// Marks the archive as this backup's, unless it is another's.
    pub async fn claim(&self) -> Result<(), BackupError> {
        if self.identity().await?.is_none() {
            self.anonymous().put(IDENTITY, &self.id).await?;
        }
        self.check().await
    }

    pub async fn check(&self) -> Result<(), BackupError> {
        let why = match self.identity().await? {
            Some(id) if id == self.id => return Ok(()),
            Some(_) => "another cluster's backup is there; choose an empty place",
            None => "this node finds no backup there; a folder must be shared by all nodes",
        };
        Err(BackupError::Refused(why.into()))
    }

    pub fn id(&self) -> BackupId {
        self.id
    }

    pub async fn put(&self, name: &str, contents: &impl Serialize) -> Result<(), BackupError> {
        self.put_in(Format::First, name, contents).await
    }

    /// For an object that only builds with that format may use.
    pub async fn put_in(
        &self,
        format: Format,
        name: &str,
        contents: &impl Serialize,
    ) -> Result<(), BackupError> {
        self.put_sealed(name, self.seal(name, format, contents)).await
    }

    pub async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T, BackupError> {
        self.try_get(name).await?.ok_or_else(|| BackupError::Incomplete(name.into()))
    }

    pub async fn try_get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, BackupError> {
        let object = self.archive.get(name).await.map_err(BackupError::Unavailable)?;
        object.map(|object| self.unseal(name, &object)).transpose()
    }

    /// The numbers that each name in `folder` is made of, in order. Other names are left out.
    pub async fn list<const N: usize>(&self, folder: &str) -> Result<Vec<[u64; N]>, BackupError> {
        self.list_padded(folder, N).await
    }

    /// Like [`list`](Self::list). A name of only `short_count` numbers counts as if zeros followed.
    pub(super) async fn list_padded<const N: usize>(
        &self,
        folder: &str,
        short_count: usize,
    ) -> Result<Vec<[u64; N]>, BackupError> {
        let names = self.archive.list(folder).await.map_err(BackupError::Unavailable)?;
        let parse = |name: &String| {
            let numbers = name.rsplit('/').next()?.split('-').map(|number| number.parse().ok());
            let mut numbers = numbers.collect::<Option<Vec<_>>>()?;
            if numbers.len() == short_count {
                numbers.resize(N, 0);
            }
            numbers.try_into().ok()
        };
        let mut found = Vec::from_iter(names.iter().filter_map(parse));
        found.sort_unstable();
        Ok(found)
    }

    /// The name that [`list`](Self::list) gives as these numbers.
    pub fn name(folder: &str, numbers: &[u64]) -> String {
        let numbers = Vec::from_iter(numbers.iter().map(|number| format!("{number:013}")));
        format!("{folder}/{}", numbers.join("-"))
    }

    /// An `ending` of zeros is left out. See [`list_padded`](Self::list_padded).
    pub(super) fn name_with_ending(folder: &str, numbers: &[u64], ending: &[u64]) -> String {
        let ending = if ending.iter().all(|&number| number == 0) { &[] } else { ending };
        Self::name(folder, &[numbers, ending].concat())
    }

    pub async fn has_any_below(&self, folder: &str) -> Result<bool, BackupError> {
        Ok(!self.archive.list(folder).await.map_err(BackupError::Unavailable)?.is_empty())
    }

    /// Deletes up to `count_max` of the objects below a folder. Returns whether that was all of them.
    pub async fn delete_below(&self, folder: &str, count_max: usize) -> Result<bool, BackupError> {
        let names = self.archive.list(folder).await.map_err(BackupError::Unavailable)?;
        for name in names.iter().take(count_max) {
            self.delete(name).await?;
        }
        Ok(names.len() <= count_max)
    }

    pub async fn delete(&self, name: &str) -> Result<(), BackupError> {
        self.archive.delete(name).await.map_err(BackupError::Unavailable)
    }

    /// The first half of `put`, for contents so large that it belongs on another thread.
    pub(super) fn seal(&self, name: &str, shard: Format, contents: &impl Serialize) -> Bytes {
        let mut object = [MAGIC, &[0; 8], &format_of(shard).to_le_bytes()].concat();
        wire::encode_into(contents, &mut object);
        let (checksum, checked) = object[MAGIC.len()..].split_at_mut(8);
        checksum.copy_from_slice(&self.checksum(name, checked));
        object.into()
    }

    pub(super) async fn put_sealed(&self, name: &str, object: Bytes) -> Result<(), BackupError> {
        self.archive.put(name, object).await.map_err(BackupError::Unavailable)
    }

    /// For an object with a shard's rows or entries.
    pub(super) async fn shard_format(&self, name: &str) -> Result<Format, BackupError> {
        let object = self.archive.get(name).await.map_err(BackupError::Unavailable)?;
        let object = object.ok_or_else(|| BackupError::Incomplete(name.into()))?;
        Ok(self.open(name, &object)?.0)
    }

    fn unseal<T: DeserializeOwned>(&self, name: &str, object: &[u8]) -> Result<T, BackupError> {
        wire::decode(self.open(name, object)?.1).map_err(|why| {
            BackupError::Refused(format!("cannot read {name} ({why}); use a newer release"))
        })
    }

    fn open<'a>(&self, name: &str, object: &'a [u8]) -> Result<(Format, &'a [u8]), BackupError> {
        let damaged = || BackupError::Damaged(name.into());
        let parts = object.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
        let sound = parts.filter(|(checksum, checked)| **checksum == self.checksum(name, checked));
        let parts = sound.and_then(|(_, checked)| checked.split_first_chunk());
        let (format, contents) = parts.ok_or_else(damaged)?;
        match u32::from_le_bytes(*format) {
            number @ FORMAT_MIN..=FORMAT_MAX => {
                Ok((Format::ALL[(number - FORMAT_MIN) as usize], contents))
            }
            other => Err(BackupError::Refused(format!(
                "{name} is in format {other}, and this program reads {FORMAT_MIN} to {FORMAT_MAX}; \
                 use {} release",
                if other > FORMAT_MAX { "a newer" } else { "an older" }
            ))),
        }
    }

    fn checksum(&self, name: &str, bytes: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bytes, xxh3_64_with_seed(name.as_bytes(), self.id.0)).to_le_bytes()
    }

    async fn identity(&self) -> Result<Option<BackupId>, BackupError> {
        self.anonymous().try_get(IDENTITY).await
    }

    fn anonymous(&self) -> Self {
        Self::new(self.archive.clone(), BackupId::default())
    }
}

/// Tells an object that is lost from an archive that cannot be asked.
pub(super) fn is_there(checked: Result<(), BackupError>) -> Result<bool, BackupError> {
    match checked {
        Err(BackupError::Damaged(_) | BackupError::Incomplete(_)) => Ok(false),
        other => other.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::MemoryArchive;

    #[test]
    fn an_object_is_refused_if_it_is_changed_cut_renamed_foreign_or_newer() {
        let vault = |id| Vault::new(Arc::new(MemoryArchive::default()), BackupId(id));
        let read = |id, name, object: &[u8]| vault(id).unseal::<String>(name, object);
        let object = vault(1).seal("a", Format::NEWEST, &"contents").to_vec();
        assert_eq!(read(1, "a", &object).unwrap(), "contents");
        assert!(read(2, "a", &object).is_err() && read(1, "b", &object).is_err());
        for at in 0..object.len() {
            let mut flipped = object.clone();
            flipped[at] ^= 1;
            assert_eq!(read(1, "a", &flipped), Err(BackupError::Damaged("a".into())));
            assert_eq!(read(1, "a", &object[..at]), Err(BackupError::Damaged("a".into())));
        }
        let checked = (FORMAT_MAX + 1).to_le_bytes();
        let newer = [MAGIC, &vault(1).checksum("a", &checked), &checked].concat();
        for newer in
            [&newer[..], &vault(1).seal("a", Format::First, &("contents", "and a new field"))]
        {
            assert!(read(1, "a", newer).unwrap_err().to_string().contains("newer release"));
        }
    }
}
