//! Consecutive records of one loglet under one checksum. Each is stored as:
//!
//! ```text
//! writer: u64 | sequence: u64 | payload length: u32 | payload
//! ```

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use stratum_log::{AppendId, Offset, Record};
use xxhash_rust::xxh3::xxh3_64;

use super::Address;

const RECORD_HEADER_BYTES: usize = 20;

pub fn stored_bytes(record: &Record) -> usize {
    RECORD_HEADER_BYTES + record.payload.len()
}

/// Where a chunk is, and how to know it. The checksum is kept here rather than beside the
/// records, so that whatever else comes to lie at that address fails it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub address: Address,
    pub first: Offset,
    pub count: u32,
    pub bytes: u32,
    checksum: u64,
}

impl Chunk {
    pub(super) fn empty(address: Address, first: Offset) -> Self {
        Self { address, first, count: 0, bytes: 0, checksum: 0 }
    }

    /// Adds `record` to this chunk, which must be the last thing in `buffer`.
    pub(super) fn push(&mut self, record: &Record, buffer: &mut Vec<u8>) {
        let bytes = u32::try_from(self.bytes as usize + stored_bytes(record));
        self.bytes = bytes.expect("loglets refuse records of gigabytes");
        self.count += 1;
        buffer.put_u64_le(record.id.writer);
        buffer.put_u64_le(record.id.sequence);
        buffer.put_u32_le(record.payload.len() as u32);
        buffer.put_slice(&record.payload);
    }

    pub(super) fn finish(&mut self, stored: &[u8]) {
        self.checksum = xxh3_64(stored);
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.first..self.first + self.count.into()
    }

    pub fn end_byte(&self) -> u64 {
        self.address.byte + u64::from(self.bytes)
    }

    /// Where this chunk is in a buffer that holds its file from the byte `start` on.
    pub fn within(&self, start: u64) -> Range<usize> {
        (self.address.byte - start) as usize..(self.end_byte() - start) as usize
    }

    pub fn is_intact(&self, stored: &[u8]) -> bool {
        xxh3_64(stored) == self.checksum
    }

    /// The records at `offsets`, sharing the memory of `stored`; or `None` if that is damaged.
    pub fn decode(&self, mut stored: Bytes, offsets: &Range<Offset>) -> Option<Vec<Record>> {
        if !self.is_intact(&stored) {
            return None;
        }
        let records = (0..offsets.end - self.first).map(|_| {
            let id = AppendId { writer: stored.get_u64_le(), sequence: stored.get_u64_le() };
            let payload_bytes = stored.get_u32_le() as usize;
            Record { id, payload: stored.split_to(payload_bytes) }
        });
        Some(records.skip((offsets.start - self.first) as usize).collect())
    }
}
