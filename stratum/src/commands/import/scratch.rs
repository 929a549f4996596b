//! A store in a temporary folder, so that a source of any size is put in order in bounded memory.

use anyhow::Context;
use rocksdb::{
    DB, DBCompressionType, IteratorMode, Options, PrefixRange, ReadOptions, WriteOptions,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_types::wire;
use tempfile::TempDir;

use crate::commands::temporary;

/// The keys that begin with this hold the records, in the order in which they are staged. A source
/// may keep what it likes under others.
pub const RECORDS: u8 = b'r';
const BUFFER_BYTES: usize = 32 << 20;
const FAILED: &str = "the importer's temporary folder failed; set TMPDIR to one with room";

pub struct Scratch {
    store: DB,
    unlogged: WriteOptions,
    folder: TempDir,
}

impl Scratch {
    pub fn new() -> anyhow::Result<Self> {
        let folder = temporary::private_folder("stratum-import-").context(FAILED)?;
        let (mut options, mut unlogged) = (Options::default(), WriteOptions::default());
        options.create_if_missing(true);
        options.set_write_buffer_size(BUFFER_BYTES);
        options.set_compression_type(DBCompressionType::Lz4);
        unlogged.disable_wal(true);
        let store = DB::open(&options, folder.path()).context(FAILED)?;
        Ok(Self { store, unlogged, folder })
    }

    /// Has SIGINT and SIGTERM remove the folder, before they end the program.
    pub fn remove_when_interrupted(&self) -> anyhow::Result<()> {
        let advice = "run this again to go on, or with --discard";
        Ok(temporary::remove_when_interrupted(self.folder.path(), advice)?)
    }

    pub fn put(&self, key: &[u8], value: &impl Serialize) -> anyhow::Result<()> {
        self.store.put_opt(key, wire::encode(value), &self.unlogged).context(FAILED)
    }

    pub fn delete(&self, key: &[u8]) -> anyhow::Result<()> {
        self.store.delete_opt(key, &self.unlogged).context(FAILED)
    }

    #[cfg(test)]
    pub fn clear(&self) {
        let rows = self.store.iterator(IteratorMode::Start);
        rows.for_each(|row| self.delete(&row.unwrap().0).unwrap());
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> anyhow::Result<Option<T>> {
        let value = self.store.get_pinned(key).context(FAILED)?;
        value.map(|it| wire::decode_message(&it).context(FAILED)).transpose()
    }

    /// In the order of their keys.
    pub fn values<T: DeserializeOwned>(
        &self,
        prefix: &[u8],
    ) -> impl Iterator<Item = anyhow::Result<T>> + use<'_, T> {
        self.rows(prefix).map(|value| wire::decode_message(&value?).context(FAILED))
    }

    pub fn count(&self, prefix: &[u8]) -> anyhow::Result<u64> {
        self.rows(prefix).try_fold(0, |count, row| row.map(|_| count + 1))
    }

    fn rows(&self, prefix: &[u8]) -> impl Iterator<Item = anyhow::Result<Box<[u8]>>> + use<'_> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(PrefixRange(prefix));
        let rows = self.store.iterator_opt(IteratorMode::Start, options);
        rows.map(|row| Ok(row.context(FAILED)?.1))
    }
}
