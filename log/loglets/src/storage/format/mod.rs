//! What the disk holds: a folder with a manifest and numbered files of commits.

mod chunk;
mod commit;
mod manifest;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use stratum_types::sequence_number;

pub use chunk::{Chunk, stored_bytes};
pub use commit::{CommitBuilder, Directory, Found, scan};
pub use manifest::{Listed, Manifest};

/// Covers the manifest and the commits alike.
const VERSION: u32 = 3;

pub fn folder() -> &'static Path {
    Path::new("log")
}

sequence_number! {
    /// Files are filled in the order of their numbers. A recycled file gets a new one.
    FileNumber
}

impl FileNumber {
    pub fn path(self) -> PathBuf {
        folder().join(format!("{:012}.log", self.0))
    }

    pub fn from_name(name: &str) -> Option<Self> {
        name.strip_suffix(".log")?.parse().ok().map(Self)
    }
}

/// Drawn at random for each life of a file, and never shown outside it. Every commit starts
/// with it, so neither an earlier life's bytes nor a client's payload can pass for a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub u64);

impl Salt {
    /// The salt that a file's first commit shows, for when the manifest cannot say.
    pub fn at_start_of(contents: &[u8]) -> Option<Self> {
        contents.first_chunk().map(|bytes| Self(u64::from_le_bytes(*bytes)))
    }
}

/// A byte in a log file. What is written later has a higher address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub file: FileNumber,
    pub byte: u64,
}

impl Address {
    pub fn plus(self, bytes: usize) -> Self {
        Self { byte: self.byte + bytes as u64, ..self }
    }
}
