//! A run of whole rows, and the writes that it comes to.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use stratum_client::Mutation;
use stratum_table_api::limits::MUTATIONS_MAX;

use super::format::{Format, Malformed};
use super::line::{LINE_BYTES_MAX, Line};
use super::repeats::KeyHash;

/// Writes stop for a round trip between chunks, and an import that is cut short repeats one.
const CHUNK_BYTES: usize = LINE_BYTES_MAX;
/// A write takes no more rows once it has this much.
const WRITE_BYTES: usize = 256 << 10;

pub struct Chunks {
    input: Box<dyn Read + Send>,
    format: Arc<Format>,
    /// The number of the next chunk's first line.
    line: u64,
    /// The start of the next chunk, which was read with the last.
    carried: Vec<u8>,
}

pub struct Chunk {
    pub bytes: Vec<u8>,
    pub lines: u64,
    first_line: u64,
    is_last: bool,
}

/// Rows of one partition. No two writes of a chunk share a row, so they may go in any order.
pub struct Write {
    pub partition: Bytes,
    pub mutations: Vec<Mutation>,
    /// Those of the mutations.
    pub sorts: Vec<Bytes>,
    pub first_line: u64,
}

impl Write {
    /// For a cluster whose upgrade is not finished.
    pub fn keep_only_times_to_live(&mut self) {
        self.mutations = self.mutations.drain(..).map(|put| put.expires_at_ms(0)).collect();
    }
}

pub struct Parsed {
    /// It ends before the line that is `malformed`, if one is.
    pub chunk: Chunk,
    pub writes: Vec<Write>,
    /// Each row's key and line.
    pub rows: Vec<(KeyHash, u64)>,
    pub malformed: Option<Malformed>,
}

impl Chunks {
    pub fn new(input: Box<dyn Read + Send>, format: Arc<Format>, line: u64) -> Self {
        Self { input, format, line, carried: Vec::new() }
    }

    pub fn read(&mut self) -> io::Result<Option<Chunk>> {
        let mut bytes = std::mem::take(&mut self.carried);
        bytes.reserve(CHUNK_BYTES);
        let length = self.input.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut bytes)?;
        let is_last = length < CHUNK_BYTES;
        // A row that fills a chunk is left in it, to be refused as too long.
        if !is_last && let start @ 1.. = self.format.last_row_start(&bytes) {
            self.carried = bytes.split_off(start);
        }
        let (first_line, lines) = (self.line, self.format.count_lines(&bytes));
        self.line += lines;
        Ok((!bytes.is_empty()).then_some(Chunk { bytes, lines, first_line, is_last }))
    }
}

impl Chunk {
    /// Of two lines with one key, it keeps the one that would win if they were in different chunks.
    pub fn parse(mut self, format: &Format, first_wins: bool) -> Parsed {
        let mut lines = Vec::new();
        let mut malformed = format.parse(&self.bytes, self.first_line, &mut lines).err();
        if self.is_last {
            malformed = malformed.or(format.check_end(&self.bytes, self.first_line).err());
        }
        if let Some(malformed) = &malformed {
            self.bytes.truncate(malformed.good_bytes);
            self.lines = format.count_lines(&self.bytes);
            lines.retain(|line| line.number < malformed.line);
        }
        let rows = Vec::from_iter(lines.iter().map(|line| (KeyHash::of(&line.key), line.number)));
        let numbered = lines.iter().map(|line| (line.key.clone(), line.number));
        let winners: HashMap<_, _> =
            if first_wins { numbered.rev().collect() } else { numbered.collect() };
        lines.retain(|line| winners[&line.key] == line.number);
        Parsed { chunk: self, rows, writes: gather(lines), malformed }
    }
}

fn gather(lines: Vec<Line>) -> Vec<Write> {
    // For each partition, the write that is being filled, and its size.
    let (mut writes, mut filling) = (Vec::<Write>::new(), HashMap::new());
    for line in lines {
        let partition = line.key.partition.clone();
        let (index, bytes) = filling.entry(partition.clone()).or_insert((writes.len(), 0));
        let is_full =
            |write: &Write| *bytes >= WRITE_BYTES || write.mutations.len() == MUTATIONS_MAX;
        if writes.get(*index).is_none_or(is_full) {
            (*index, *bytes) = (writes.len(), 0);
            let (mutations, sorts, first_line) = (Vec::new(), Vec::new(), line.number);
            writes.push(Write { partition, mutations, sorts, first_line });
        }
        writes[*index].mutations.push(line.put);
        writes[*index].sorts.push(line.key.sort);
        *bytes += line.bytes;
    }
    writes
}
