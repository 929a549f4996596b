//! How far an import has come. Writing a row twice does no harm, so it need not be synced, and one
//! that cannot be read means starting over.
//!
//! A write of a run that has stopped may still be on its way. So each run fences off those before it,
//! wherever it writes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use stratum_client::{Error, Mutation, Table};
use stratum_table_api::limits::KEY_BYTES_MAX;
use xxhash_rust::xxh3::Xxh3Default;

use super::Destination;
use super::chunk::{Chunk, Write};

#[derive(Default)]
pub struct Bookmark {
    /// `None` if the input cannot be read again.
    path: Option<PathBuf>,
    place: Place,
    /// It has taken in the input up to the place.
    hasher: Xxh3Default,
    /// A write of an earlier run may still be on its way.
    follows_doubt: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Place {
    table: String,
    table_id: u32,
    /// The ID is not enough: another cluster gives out the same ones, and a restore or a recovery keeps it.
    history: Option<u64>,
    /// The fingerprint of the format that the lines were read in.
    #[serde(default)]
    format: String,
    /// Every line before this is saved.
    offset: u64,
    lines: u64,
    rows: u64,
    /// Of those lines. What comes after them may change, as when a bad line is mended.
    digest: u64,
    /// It is named before the first row is sent, and stays for as long as a write may be on its way.
    lock: Option<String>,
    /// Counts the runs, and is the token for that lock.
    #[serde(default)]
    run: u64,
    /// The last run has ended, and every write of every run was answered.
    #[serde(default)]
    is_settled: bool,
}

impl Bookmark {
    /// Leaves `input` where the import is to go on. It fails unless the lines before that are still
    /// the same, and went to this very table.
    pub fn open(
        path: PathBuf,
        destination: &Destination,
        format: String,
        input: &mut File,
        restart: bool,
    ) -> anyhow::Result<Self> {
        let mut bookmark = Self { path: Some(path.clone()), ..Self::default() };
        match fs::read(&path) {
            Ok(saved) => bookmark.place = serde_json::from_slice(&saved).unwrap_or_default(),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
            _ => {}
        }
        bookmark.place.run += 1;
        let is_settled = std::mem::take(&mut bookmark.place.is_settled);
        bookmark.follows_doubt = bookmark.place.lock.is_some() && !is_settled;
        if restart {
            // This client may have no right to the old lock.
            let (lock, run) = (bookmark.place.lock.filter(|_| !is_settled), bookmark.place.run);
            bookmark.place = Place { lock, run, ..Place::default() };
        }
        if bookmark.offset() == 0 {
            (bookmark.place.table, bookmark.place.table_id) =
                (destination.name.clone(), destination.id);
            (bookmark.place.history, bookmark.place.format) = (destination.history, format);
        } else if let Some(why) = bookmark.find_mismatch(destination, &format, input)? {
            bail!("{} does not fit this import, since {why}; use --restart", path.display());
        } else {
            eprintln!("going on from line {}", bookmark.lines() + 1);
        }
        bookmark.save().map(|()| bookmark)
    }

    fn find_mismatch(
        &mut self,
        destination: &Destination,
        format: &str,
        input: &mut File,
    ) -> anyhow::Result<Option<String>> {
        let Self { place, hasher, .. } = self;
        if place.table != destination.name {
            return Ok(Some(format!("it is for the table {}", place.table)));
        }
        if place.table_id != destination.id {
            return Ok(Some("it is for an earlier table of this name".into()));
        }
        if place.history.is_none() || destination.history.is_none() {
            return Ok(Some("0.8.0 made it, or runs on a node, and names no cluster".into()));
        }
        if place.history != destination.history {
            let why = "it is from another cluster, or from before a restore or a recovery";
            return Ok(Some(why.into()));
        }
        if place.format != format {
            return Ok(Some("the earlier lines were read with other options".into()));
        }
        let (mut imported, mut buffer) = (input.take(place.offset), vec![0; 1 << 20]);
        while let length @ 1.. = imported.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        if hasher.digest() != place.digest {
            return Ok(Some(format!("the file has changed before line {}", place.lines + 1)));
        }
        Ok(None)
    }

    /// The `lanes` for this run's writes, of which `first` is one.
    pub async fn fence(&mut self, lanes: &[Table], first: &Write) -> anyhow::Result<Vec<Table>> {
        if self.place.lock.is_none() && self.path.is_some() {
            let lock = new_lock(&lanes[0], &first.partition).await.with_context(|| {
                format!("cannot write the partition of line {}", first.first_line)
            });
            self.place.lock = Some(lock.with_context(|| self.advice())?);
            self.save()?;
        }
        let Some(lock) = &self.place.lock else { return Ok(lanes.to_vec()) };
        Ok(lanes.iter().map(|table| table.fenced_by_partition(lock, self.place.run)).collect())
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
        let Self { place, hasher, .. } = self;
        hasher.update(&chunk.bytes);
        place.digest = hasher.digest();
        place.offset += chunk.bytes.len() as u64;
        place.lines += chunk.lines;
        place.rows += rows;
        self.save()
    }

    /// For a run that stops when all of its writes have been answered.
    pub fn settle(&mut self) -> anyhow::Result<()> {
        self.place.is_settled = !self.follows_doubt;
        self.save()
    }

    /// What to tell someone whose write has failed for this reason.
    pub fn advice_after(&self, failure: &anyhow::Error) -> String {
        let is_denied = matches!(failure.downcast_ref(), Some(Error::Denied(_)));
        let Some(lock) = self.place.lock.as_ref().filter(|_| is_denied && self.follows_doubt)
        else {
            return self.advice();
        };
        format!(
            "{}. An earlier run's writes may still be on their way, and only a client that may use the lock \
             {lock:?} can fence them off. If this one may not, delete the bookmark once all nodes are healthy",
            self.advice()
        )
    }

    /// What to tell someone whose import stops here.
    pub fn advice(&self) -> String {
        if self.place.lines == 0 {
            return "No line counts as imported".into();
        }
        let next = match self.path {
            Some(_) => "run this again to go on from there",
            None => "send the rest again",
        };
        format!("The first {} lines are imported; {next}", self.place.lines)
    }

    /// Returns how many rows there were. This run may have left out shards that an earlier one's writes are
    /// still on their way to. The lock then stays, for the next run to fence those off.
    pub fn finish(mut self) -> anyhow::Result<u64> {
        let Place { rows, lock, run, .. } = std::mem::take(&mut self.place);
        if self.follows_doubt {
            self.place = Place { lock, run, ..Place::default() };
            self.save()?;
        } else {
            self.path.iter().try_for_each(fs::remove_file)?;
        }
        Ok(rows)
    }

    fn save(&self) -> anyhow::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let draft = path.with_added_extension("new");
        fs::write(&draft, serde_json::to_vec(&self.place)?)
            .and_then(|()| fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}; use --bookmark", path.display()))
    }
}

/// A write that changes nothing shows that this client may use it. One that is named after a
/// forbidden partition would have every later run denied.
async fn new_lock(table: &Table, partition: &[u8]) -> Result<String, Error> {
    let lock = format!("{}/import-{:016x}", lock_prefix(partition), rand::random::<u64>());
    let table = table.fenced_by_partition(&lock, 0);
    match table.write(partition.to_vec(), [Mutation::check("", 0)]).await {
        Ok(_) | Err(Error::VersionDiffers) => Ok(lock),
        Err(why) => Err(why),
    }
}

/// A lock begins as the `partition` does, since a client may have the right to write only under some prefix.
fn lock_prefix(partition: &[u8]) -> &str {
    const SUFFIX_BYTES: usize = "/import-".len() + 16;
    let text = partition.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    &text[..text.floor_char_boundary(KEY_BYTES_MAX - SUFFIX_BYTES)]
}
