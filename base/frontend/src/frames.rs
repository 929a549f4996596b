//! Finds where HTTP/2's frames end, in what a client sends. Whether they are valid is for hyper.

const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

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
    /// Of the frames of a block of headers that has not ended.
    header_bytes: usize,
    last_stream: StreamId,
}

impl Default for Frames {
    fn default() -> Self {
        let (head, received, header_bytes, last_stream) = Default::default();
        Self { head, received, preface_left: PREFACE_BYTES, header_bytes, last_stream }
    }
}

impl Frames {
    /// What hyper keeps until more comes.
    pub fn unfinished_bytes(&self) -> usize {
        self.received + self.header_bytes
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
            let [high, middle, low, ..] = self.head;
            let whole = HEAD_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
            self.received += take(bytes, whole - self.received).len();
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
            DATA if bytes > HEAD_BYTES => return Some(Arrived::Data(stream)),
            HEADERS | CONTINUATION if flags & END_HEADERS == 0 => self.header_bytes += bytes,
            HEADERS | CONTINUATION => {
                self.header_bytes = 0;
                if stream > self.last_stream {
                    self.last_stream = stream;
                    return Some(Arrived::Request(stream));
                }
            }
            _ => {}
        }
        None
    }
}

fn take<'a>(bytes: &mut &'a [u8], count_max: usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(count_max.min(bytes.len()));
    taken
}
