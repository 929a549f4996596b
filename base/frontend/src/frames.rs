//! Finds where HTTP/2's frames end, in what a client sends. Whether they are valid is for `h2`.

use crate::header_table::HeaderTable;

pub(crate) const PREFACE_BYTES: usize = 24;
pub(crate) const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
pub(crate) const HEADERS: u8 = 1;
const PRIORITY_FRAME: u8 = 2;
const PUSH_PROMISE: u8 = 5;
pub(crate) const CONTINUATION: u8 = 9;
pub(crate) const END_HEADERS: u8 = 4;
pub(crate) const PADDED: u8 = 8;
pub(crate) const PRIORITY: u8 = 0x20;
const SHORT_FRAME_BYTES: usize = 512;
pub(crate) const PRIORITY_BYTES: usize = 5;

type StreamId = u32;

/// What has arrived whole.
pub(crate) enum Arrived {
    /// A frame for which `h2` may keep a new stream, if only to refuse it.
    Stream,
    Data,
}

#[derive(Default)]
pub(crate) struct Frames {
    /// What frames of data have had beyond [`SHORT_FRAME_BYTES`], since this was last cleared.
    pub bulk_bytes: usize,
    head: [u8; HEAD_BYTES],
    /// Of the frame that is arriving.
    received: usize,
    preface_received: usize,
    /// The block of headers that has not ended.
    headers: Vec<u8>,
    is_in_headers: bool,
    pub table: HeaderTable,
    pub longest_bytes: usize,
    /// A frame has come that no client may send, and that `h2` may pass over. This would then be
    /// wrong about HPACK's table.
    pub has_forbidden: bool,
}

impl Frames {
    /// What `h2` and this keep until more comes.
    pub fn unfinished_bytes(&self) -> usize {
        self.received + 2 * self.headers.len()
    }

    /// Reads on until something of note has arrived, or `bytes` are used up.
    pub fn next(&mut self, bytes: &mut &[u8]) -> Option<Arrived> {
        self.preface_received += take(bytes, PREFACE_BYTES - self.preface_received).len();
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
        let stream = stream_id(stream);
        let bytes = std::mem::take(&mut self.received);
        self.longest_bytes = self.longest_bytes.max(bytes);
        self.has_forbidden |= kind == PUSH_PROMISE || self.is_in_headers != (kind == CONTINUATION);
        match kind {
            DATA => {
                self.bulk_bytes += bytes.saturating_sub(SHORT_FRAME_BYTES);
                return Some(Arrived::Data);
            }
            PRIORITY_FRAME => return Some(Arrived::Stream),
            HEADERS => self.begin_headers(flags, stream),
            CONTINUATION => {}
            _ => return None,
        }
        self.is_in_headers = flags & END_HEADERS == 0;
        if self.is_in_headers {
            return None;
        }
        self.table.follow(&std::mem::take(&mut self.headers));
        Some(Arrived::Stream)
    }

    /// Leaves of a HEADERS frame only the headers.
    fn begin_headers(&mut self, flags: u8, stream: StreamId) {
        let padding = self.headers.first().copied().filter(|_| flags & PADDED != 0);
        let priority = if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 };
        let rest = &self.headers[usize::from(padding.is_some())..];
        let parent = rest.first_chunk().filter(|_| priority > 0).copied().map(stream_id);
        self.has_forbidden |= stream.is_multiple_of(2) || parent == Some(stream);
        self.headers.truncate(self.headers.len().saturating_sub(padding.unwrap_or(0).into()));
        self.headers.drain(..self.headers.len().min(usize::from(padding.is_some()) + priority));
    }
}

fn stream_id(bytes: [u8; 4]) -> StreamId {
    StreamId::from_be_bytes(bytes) & (StreamId::MAX >> 1)
}

fn take<'a>(bytes: &mut &'a [u8], count_max: usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(count_max.min(bytes.len()));
    taken
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_frames_are_followed_alike_however_they_are_cut() {
        let mut state = 1u64;
        let mut below = move |end: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) as usize % end
        };
        for _ in 0..20_000 {
            let mut sent = vec![0; PREFACE_BYTES];
            for _ in 0..below(20) {
                let (length, kind) = (below(40), [DATA, HEADERS, CONTINUATION, 5, 6][below(5)]);
                sent.extend([0, 0, length as u8, kind, below(256) as u8, 0, 0, 0, below(9) as u8]);
                let edges = [0, 1, 0x3f, 0x40, 0x44, 0x7e, 0x7f, 0x80, 0xff, below(256) as u8];
                sent.extend((0..length).map(|_| edges[below(edges.len())]));
            }
            sent.extend((0..below(30)).map(|_| below(256) as u8));
            let [whole, cut] = [sent.len(), 1 + below(12)].map(|size| {
                let (mut frames, mut count) = (Frames::default(), 0);
                for mut part in sent.chunks(size) {
                    count += std::iter::from_fn(|| frames.next(&mut part)).count();
                }
                (
                    count,
                    frames.unfinished_bytes(),
                    frames.table.pseudo_headers,
                    frames.has_forbidden,
                )
            });
            assert_eq!(whole, cut, "{sent:?}");
        }
    }
}
