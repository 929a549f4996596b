//! Reads Jute records from a file or a socket, without holding more than one.

use std::io::Read;

use adler2::Adler32;
use stratum_namespace::protocol::jute::{Decode, Input};

const CHUNK_BYTES: usize = 256 << 10;
/// Room for the names of millions of children.
const RECORD_BYTES_MAX: usize = 256 << 20;

pub struct Archive<R> {
    pub input: R,
    buffer: Vec<u8>,
    /// The part of the buffer that has been filled, and not yet decoded.
    unread: std::ops::Range<usize>,
    /// Of all that has been decoded.
    checksum: Adler32,
    position: u64,
}

impl<R: Read> Archive<R> {
    pub fn new(input: R) -> Self {
        Self { input, buffer: Vec::new(), unread: 0..0, checksum: Adler32::new(), position: 0 }
    }

    /// There is none if the input ends first, or holds no such record.
    pub fn read<T: Decode>(&mut self) -> std::io::Result<Option<T>> {
        loop {
            let unread = &self.buffer[self.unread.clone()];
            let mut input = Input(unread);
            if let Ok(record) = input.read() {
                let taken = &unread[..unread.len() - input.0.len()];
                self.checksum.write_slice(taken);
                self.position += taken.len() as u64;
                self.unread.start += taken.len();
                return Ok(Some(record));
            }
            if unread.len() > RECORD_BYTES_MAX || self.fill()? == 0 {
                return Ok(None);
            }
        }
    }

    pub fn checksum(&self) -> i64 {
        self.checksum.checksum().into()
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// Takes all that is left.
    pub fn has_only_zeros_left(&mut self) -> std::io::Result<bool> {
        while !self.unread.is_empty() || self.fill()? > 0 {
            let unread = &self.buffer[std::mem::take(&mut self.unread)];
            if unread.iter().any(|&byte| byte != 0) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn fill(&mut self) -> std::io::Result<usize> {
        if self.unread.start > 0 {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        if self.unread.end == self.buffer.len() {
            self.buffer.resize(CHUNK_BYTES.max(2 * self.buffer.len()), 0);
        }
        let count = self.input.read(&mut self.buffer[self.unread.end..])?;
        self.unread.end += count;
        Ok(count)
    }
}
