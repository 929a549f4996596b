//! What the index points to.
//!
//! A log that is written in small commits has a chunk in each, and an entry for every one would take
//! memory in step with the log. So neighbouring chunks share an entry. The commits' own directories say
//! where they are, and have their checksums.

use std::ops::Range;

use bytes::Bytes;
use stratum_log::{LogletId, Offset, Record};

use crate::storage::format::{self, Address, Chunk, Salt};

/// About what a chunk costs in its commit's directory. Counting it keeps a file that is full of
/// tiny live chunks from looking mostly empty.
const CHUNK_OVERHEAD_BYTES: u64 = 64;

/// Chunks of one loglet in one file, each of which goes on where the one before ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    first: Chunk,
    count: u32,
    /// Of all its chunks, with their overhead.
    bytes: u64,
    /// The bytes of the file that their commits take.
    commits: Range<u64>,
}

/// Some of an extent's offsets, with their records unless those are damaged.
pub type Part = (Range<Offset>, Option<Vec<Record>>);

impl Extent {
    pub fn new(chunk: Chunk, commit: Range<u64>) -> Self {
        let bytes = u64::from(chunk.bytes) + CHUNK_OVERHEAD_BYTES;
        Self { first: chunk, count: chunk.count, bytes, commits: commit }
    }

    /// Both as one, if `next` goes on from this, and they lie within `span_bytes_max`.
    pub fn joined(&self, next: &Self, span_bytes_max: u64) -> Option<Self> {
        let commits = self.commits.start..next.commits.end;
        let joins = self.address().file == next.address().file
            && self.address() < next.address()
            && self.offsets().end == next.offsets().start
            && commits.end - commits.start <= span_bytes_max;
        let (count, bytes) = (self.count.checked_add(next.count)?, self.bytes + next.bytes);
        joins.then_some(Self { first: self.first, count, bytes, commits })
    }

    /// Of its first chunk. It names the extent, however that grows.
    pub fn address(&self) -> Address {
        self.first.address
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.first.first..self.first.first + self.count.into()
    }

    /// The same for each record, so that shares add up however the extent is cut.
    pub fn share(&self, offsets: &Range<Offset>) -> u64 {
        self.bytes.div_ceil(self.count.into()) * (offsets.end - offsets.start)
    }

    fn is_one_chunk(&self) -> bool {
        self.count == self.first.count
    }

    /// The bytes of the file that a read needs.
    pub fn span(&self) -> Range<u64> {
        match self.is_one_chunk() {
            true => self.address().byte..self.first.end_byte(),
            false => self.commits.clone(),
        }
    }

    /// The parts that make up `wanted`, in order. `stored` is what its [span](Self::span) holds.
    pub fn decode(
        &self,
        loglet: LogletId,
        salt: Salt,
        stored: Bytes,
        wanted: Range<Offset>,
    ) -> Vec<Part> {
        if self.is_one_chunk() {
            let records = self.first.decode(stored, &wanted);
            return vec![(if records.is_some() { wanted } else { self.offsets() }, records)];
        }
        let start = Address { byte: self.commits.start, ..self.address() };
        let commits = format::scan(start, salt, stored.clone()).flatten();
        let all = commits.flat_map(|commit| commit.directory.chunks);
        let mut chunks = Vec::from_iter(all.filter(|it| it.0 == loglet).map(|(_, chunk)| chunk));
        // Some may have been written out of turn. Any copy of a record is as good as another.
        chunks.sort_by_key(|chunk| chunk.first);
        let (mut parts, mut next) = (Vec::new(), wanted.start);
        for chunk in chunks {
            let offsets = next.max(chunk.first)..wanted.end.min(chunk.offsets().end);
            if offsets.is_empty() {
                continue;
            }
            // A copy, or a few records would keep all that other logs have written between them.
            let own = Bytes::copy_from_slice(&stored[chunk.within(start.byte)]);
            let Some(records) = chunk.decode(own, &offsets) else { continue };
            parts.extend((next < offsets.start).then_some((next..offsets.start, None)));
            next = offsets.end;
            parts.push((offsets, Some(records)));
        }
        parts.extend((next < wanted.end).then_some((next..wanted.end, None)));
        parts
    }
}
