//! A run of whole lines, and the writes that it comes to.

use std::collections::HashMap;
use std::io::{self, BufRead, Read};

use bytes::Bytes;
use stratum_client::{Key, Mutation};
use stratum_table_api::limits::{MUTATIONS_MAX, ROW_BYTES_MAX};

use super::line::{self, Line};

/// Writes stop for a round trip between chunks, and an import that is cut short repeats one.
const CHUNK_BYTES: usize = 8 << 20;
/// The largest row fits, even if it is all escapes.
const LINE_BYTES_MAX: usize = 8 * ROW_BYTES_MAX;
/// A write takes no more rows once it has this much.
const WRITE_BYTES: usize = 256 << 10;

pub struct Chunk {
    pub bytes: Vec<u8>,
    first_line: u64,
}

/// Rows of one partition. No two writes of a chunk share a row, so they may go in any order.
pub struct Write {
    pub partition: Bytes,
    pub mutations: Vec<Mutation>,
    pub first_line: u64,
    /// One of its rows that never expires, if it has any.
    pub lasting: Option<Key>,
}

pub struct Parsed {
    /// It ends before the line that is `malformed`, if one is.
    pub chunk: Chunk,
    pub writes: Vec<Write>,
    pub rows: u64,
    pub malformed: Option<String>,
}

impl Chunk {
    pub fn read(input: &mut impl BufRead, first_line: u64) -> io::Result<Option<Self>> {
        let mut bytes = Vec::with_capacity(CHUNK_BYTES + 4096);
        input.take(CHUNK_BYTES as u64).read_to_end(&mut bytes)?;
        if bytes.last().is_some_and(|&last| last != b'\n') {
            input.take(LINE_BYTES_MAX as u64).read_until(b'\n', &mut bytes)?;
        }
        Ok((!bytes.is_empty()).then_some(Self { bytes, first_line }))
    }

    pub fn lines(&self) -> u64 {
        self.texts().count() as u64
    }

    fn texts(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.split_inclusive(|&byte| byte == b'\n')
    }

    pub fn parse(mut self) -> Parsed {
        let (mut lines, mut length, mut malformed) = (Vec::new(), 0, None);
        for (text, number) in self.texts().zip(self.first_line..) {
            let parsed = match text.len() {
                LINE_BYTES_MAX.. => Err(format!("it is over {LINE_BYTES_MAX} bytes long")),
                _ => line::parse(text, number),
            };
            match parsed {
                Ok(line) => lines.extend(line),
                Err(why) => {
                    malformed = Some(why);
                    break;
                }
            }
            length += text.len();
        }
        self.bytes.truncate(length);
        Parsed { chunk: self, rows: lines.len() as u64, writes: gather(lines), malformed }
    }
}

fn gather(lines: Vec<Line>) -> Vec<Write> {
    let last: HashMap<_, _> = lines.iter().map(|line| (line.key.clone(), line.number)).collect();
    // For each partition, the write that is being filled, and its size.
    let (mut writes, mut filling) = (Vec::<Write>::new(), HashMap::new());
    for line in lines.into_iter().filter(|line| last[&line.key] == line.number) {
        let partition = line.key.partition.clone();
        let (index, bytes) = filling.entry(partition.clone()).or_insert((writes.len(), 0));
        let is_full =
            |write: &Write| *bytes >= WRITE_BYTES || write.mutations.len() == MUTATIONS_MAX;
        if writes.get(*index).is_none_or(is_full) {
            (*index, *bytes) = (writes.len(), 0);
            let (mutations, first_line) = (Vec::new(), line.number);
            writes.push(Write { partition, mutations, first_line, lasting: None });
        }
        writes[*index].mutations.push(line.put);
        if !line.expires {
            writes[*index].lasting = Some(line.key);
        }
        *bytes += line.bytes;
    }
    writes
}
