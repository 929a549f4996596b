//! How far an import has come. Writing a row twice does no harm, so it need not be synced.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::chunk::Chunk;

pub struct Bookmark {
    /// `None` if the input cannot be read again.
    path: Option<PathBuf>,
    place: Place,
}

#[derive(Default, Serialize, Deserialize)]
struct Place {
    table: String,
    /// Every line before this is saved.
    offset: u64,
    lines: u64,
    rows: u64,
    /// The length and the digest of the last chunk, to tell if the file is still the same. What
    /// comes after it may change, as when a bad line is mended.
    last_chunk: Option<(u64, u64)>,
}

impl Bookmark {
    pub fn none() -> Self {
        Self { path: None, place: Place::default() }
    }

    /// Leaves `input` where the import is to go on.
    pub fn open(
        path: PathBuf,
        table: &str,
        input: &mut File,
        restart: bool,
    ) -> anyhow::Result<Self> {
        let place = match fs::read(&path) {
            Ok(saved) if !restart => resume(&saved, table, input).with_context(|| {
                format!("{} does not fit this import; use --restart", path.display())
            })?,
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
            _ => Place { table: table.into(), ..Place::default() },
        };
        let bookmark = Self { path: Some(path), place };
        bookmark.save().map(|()| bookmark)
    }

    pub fn offset(&self) -> u64 {
        self.place.offset
    }

    pub fn lines(&self) -> u64 {
        self.place.lines
    }

    pub fn rows(&self) -> u64 {
        self.place.rows
    }

    pub fn pass(&mut self, chunk: &Chunk, rows: u64) -> anyhow::Result<()> {
        let (place, length) = (&mut self.place, chunk.bytes.len() as u64);
        place.offset += length;
        place.lines += chunk.lines();
        place.rows += rows;
        if length > 0 {
            place.last_chunk = Some((length, xxh3_64(&chunk.bytes)));
        }
        self.save()
    }

    /// What to tell someone whose import stops here.
    pub fn advice(&self) -> String {
        let next = match self.path {
            Some(_) => "run this again to go on from there",
            None => "send the rest again",
        };
        format!("The first {} lines are imported; {next}", self.place.lines)
    }

    /// Returns how many rows there were.
    pub fn finish(self) -> anyhow::Result<u64> {
        self.path.iter().try_for_each(fs::remove_file)?;
        Ok(self.place.rows)
    }

    fn save(&self) -> anyhow::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let draft = path.with_added_extension("new");
        fs::write(&draft, serde_json::to_vec(&self.place)?)
            .and_then(|()| fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}; use --bookmark", path.display()))
    }
}

fn resume(saved: &[u8], table: &str, input: &mut File) -> anyhow::Result<Place> {
    let place: Place = serde_json::from_slice(saved)?;
    ensure!(place.table == table, "it is for the table {}", place.table);
    if let Some((length, digest)) = place.last_chunk {
        let mut bytes = Vec::new();
        input.seek(SeekFrom::Start(place.offset.saturating_sub(length)))?;
        input.take(length).read_to_end(&mut bytes)?;
        ensure!(xxh3_64(&bytes) == digest, "the file has changed before line {}", place.lines + 1);
        eprintln!("going on from line {}", place.lines + 1);
    }
    Ok(place)
}
