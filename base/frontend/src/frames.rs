//! Finds where HTTP/2's frames end, in what a client sends. Whether they are valid is for hyper.

use crate::header_table::HeaderTable;

const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

pub(crate) type StreamId = u32;

/// What has arrived whole.
pub(crate) enum Arrived {
    /// The headers that begin a stream.
    Request(StreamId),
    Data(StreamId),
}

pub(crate) struct Frames {
    head: [u8; HEAD_BYTES],
    /// Of the frame that is arriving.
    received: usize,
    preface_left: usize,
    /// The block of headers that has not ended.
    headers: Vec<u8>,
    last_stream: StreamId,
    pub table: HeaderTable,
}

impl Default for Frames {
    fn default() -> Self {
        let (head, received, headers, last_stream, table) = Default::default();
        Self { head, received, preface_left: PREFACE_BYTES, headers, last_stream, table }
    }
}

impl Frames {
    /// What hyper and this keep until more comes.
    pub fn unfinished_bytes(&self) -> usize {
        self.received + 2 * self.headers.len()
    }

    /// Reads on until something of note has arrived, or `bytes` are used up.
    pub fn next(&mut self, bytes: &mut &[u8]) -> Option<Arrived> {
        self.preface_left -= take(bytes, self.preface_left).len();
        while !bytes.is_empty() {
            if self.received < HEAD_BYTES {
                let part = take(bytes, HEAD_BYTES - self.received);
                self.head[self.received..][..part.len()].copy_from_slice(part);
                self.received += part.len();
            }
            let [high, middle, low, kind, ..] = self.head;
            let whole = HEAD_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
            let part = take(bytes, whole - self.received);
            self.received += part.len();
            if matches!(kind, HEADERS | CONTINUATION) {
                self.headers.extend_from_slice(part);
            }
            if self.received == whole
                && let Some(arrived) = self.end_frame()
            {
                return Some(arrived);
            }
        }
        None
    }

    fn end_frame(&mut self) -> Option<Arrived> {
        let [_, _, _, kind, flags, stream @ ..] = self.head;
        let stream = StreamId::from_be_bytes(stream) & (StreamId::MAX >> 1);
        let bytes = std::mem::take(&mut self.received);
        match kind {
            DATA => return (bytes > HEAD_BYTES).then_some(Arrived::Data(stream)),
            HEADERS => self.strip_first_part(flags),
            CONTINUATION => {}
            _ => return None,
        }
        if flags & END_HEADERS == 0 {
            return None;
        }
        self.table.follow(&std::mem::take(&mut self.headers));
        let is_new = stream > self.last_stream;
        self.last_stream = self.last_stream.max(stream);
        is_new.then_some(Arrived::Request(stream))
    }

    /// Leaves of a HEADERS frame only the headers.
    fn strip_first_part(&mut self, flags: u8) {
        let padding = self.headers.first().copied().filter(|_| flags & PADDED != 0);
        let priority = if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 };
        self.headers.truncate(self.headers.len().saturating_sub(padding.unwrap_or(0).into()));
        self.headers.drain(..self.headers.len().min(usize::from(padding.is_some()) + priority));
    }
}

fn take<'a>(bytes: &mut &'a [u8], count_max: usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(count_max.min(bytes.len()));
    taken
}
