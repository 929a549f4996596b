//! What one write and one sync put at the end of a file:
//!
//! ```text
//! salt: u64 | body length: u64 | directory length: u64 | checksum: u64 | body | directory
//! ```
//!
//! The body is chunks of records. The directory says what they are, so damage to the body never
//! hides what was lost. The checksum covers the lengths, the directory and the commit's address.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use stratum_log::{LogletId, Offset, Record};
use stratum_types::{DataStamp, wire};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Address, Chunk, Salt, VERSION};
use crate::storage::state::Change;

const HEADER_BYTES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub struct Directory {
    /// In every commit, so that whatever is left of a file says whose it is.
    pub stamp: Option<DataStamp>,
    /// Where the commit before this one ended. That one was synced before this one was begun,
    /// so this *vouches* for it: any flaw in it is damage, not a torn write.
    pub previous_end: Address,
    pub changes: Vec<Change>,
    pub chunks: Vec<(LogletId, Chunk)>,
}

pub struct CommitBuilder {
    address: Address,
    chunk_bytes_max: usize,
    directory: Directory,
    buffer: Vec<u8>,
}

impl CommitBuilder {
    pub fn new(
        stamp: Option<DataStamp>,
        address: Address,
        previous_end: Address,
        chunk_bytes_max: usize,
    ) -> Self {
        let directory = Directory { stamp, previous_end, changes: Vec::new(), chunks: Vec::new() };
        Self { address, chunk_bytes_max, directory, buffer: vec![0; HEADER_BYTES] }
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.buffer.reserve(bytes);
    }

    pub fn add_change(&mut self, mut change: Change) {
        if let Change::Forget { written_before, .. } = &mut change {
            // A gap of one byte ends the chunk, so that none has records from both sides.
            self.buffer.push(0);
            *written_before = self.address.plus(self.buffer.len());
        }
        self.directory.changes.push(change);
    }

    pub fn add_records(&mut self, loglet: LogletId, first: Offset, records: &[Record]) {
        let chunks = &mut self.directory.chunks;
        for (offset, record) in (first.0..).map(Offset).zip(records) {
            let address = self.address.plus(self.buffer.len());
            let continues = chunks.last().is_some_and(|(owner, chunk)| {
                *owner == loglet
                    && chunk.offsets().end == offset
                    && chunk.end_byte() == address.byte
                    && (chunk.bytes as usize) < self.chunk_bytes_max
            });
            if !continues {
                chunks.push((loglet, Chunk::empty(address, offset)));
            }
            chunks.last_mut().expect("one was pushed").1.push(record, &mut self.buffer);
        }
    }

    /// The bytes to write, and what they hold.
    pub fn finish(self, salt: Salt) -> (Vec<u8>, Directory) {
        let Self { address, mut directory, mut buffer, .. } = self;
        for (_, chunk) in &mut directory.chunks {
            chunk.finish(&buffer[chunk.within(address.byte)]);
        }
        let body_bytes = buffer.len() - HEADER_BYTES;
        wire::encode_into(&directory, &mut buffer);
        let (mut header, rest) = buffer.split_at_mut(HEADER_BYTES);
        let encoded = &rest[body_bytes..];
        header.put_u64_le(salt.0);
        header.put_u64_le(body_bytes as u64);
        header.put_u64_le(encoded.len() as u64);
        header.put_u64_le(checksum(salt, address, body_bytes, encoded));
        (buffer, directory)
    }
}

fn checksum(salt: Salt, address: Address, body_bytes: usize, directory: &[u8]) -> u64 {
    let context = [VERSION.into(), salt.0, address.file.0, address.byte, body_bytes as u64];
    xxh3_64_with_seed(directory, xxh3_64(context.map(u64::to_le_bytes).as_flattened()))
}

/// A commit whose header and directory are good. Its chunks may not be.
pub struct Found {
    pub address: Address,
    pub directory: Directory,
    pub stored: Bytes,
}

impl Found {
    /// The commit at `address`, given its file's contents from there on.
    fn parse(salt: Salt, address: Address, contents: Bytes) -> Option<io::Result<Self>> {
        let (mut header, rest) = contents.split_at_checked(HEADER_BYTES)?;
        header.advance(size_of::<Salt>());
        let body_bytes = usize::try_from(header.get_u64_le()).ok()?;
        let directory_bytes = usize::try_from(header.get_u64_le()).ok()?;
        let encoded = rest.get(body_bytes..)?.get(..directory_bytes)?;
        if header.get_u64_le() != checksum(salt, address, body_bytes, encoded) {
            return None;
        }
        let stored = contents.slice(..HEADER_BYTES + body_bytes + directory_bytes);
        Some(match wire::decode(encoded) {
            Ok(directory) => Ok(Self { address, directory, stored }),
            // It was written whole, so to take it for torn would lose what was acknowledged.
            Err(why) => Err(why.in_file(&address.file.path())),
        })
    }

    pub fn end(&self) -> Address {
        self.address.plus(self.stored.len())
    }

    pub fn holds_intact(&self, chunk: &Chunk) -> bool {
        chunk.is_intact(&self.stored[chunk.within(self.address.byte)])
    }
}

/// Every commit in a file's `contents` from `start` on, in order, also those that come after a stretch
/// of damage.
pub fn scan(
    start: Address,
    salt: Salt,
    contents: Bytes,
) -> impl Iterator<Item = io::Result<Found>> {
    let salt_finder = memchr::memmem::Finder::new(&salt.0.to_le_bytes()).into_owned();
    let mut next = 0;
    std::iter::from_fn(move || {
        loop {
            next += salt_finder.find(&contents[next..])?;
            let address = start.plus(next);
            let found = Found::parse(salt, address, contents.slice(next..));
            next += found.iter().flatten().next().map_or(1, |commit| commit.stored.len());
            if found.is_some() {
                return found;
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_of_a_newer_build_is_refused_and_not_taken_for_torn() {
        let (salt, start) = (Salt(7), Address::default());
        let (mut stored, _) = CommitBuilder::new(None, start, start, 1).finish(salt);
        let read = |stored: &[u8]| scan(start, salt, stored.to_vec().into()).next();
        assert!(read(&stored).unwrap().is_ok());
        // The directory begins with the count of its fields.
        stored[HEADER_BYTES] = 99;
        assert!(read(&stored).is_none());
        let sum = checksum(salt, start, 0, &stored[HEADER_BYTES..]);
        stored[HEADER_BYTES - 8..HEADER_BYTES].copy_from_slice(&sum.to_le_bytes());
        assert!(read(&stored).unwrap().err().unwrap().to_string().contains("a newer build"));
    }
}
