//! Where encoded bytes go. The writer takes back the zeros at the end of a struct, so a sink must
//! accept zeros beyond the size that was measured, and must not allocate for them.

pub(super) trait Sink {
    fn length(&self) -> usize;
    fn extend(&mut self, bytes: &[u8]);
    /// Only zeros are ever cut off.
    fn truncate(&mut self, length: usize);
    fn set(&mut self, at: usize, byte: u8);

    #[inline]
    fn push(&mut self, byte: u8) {
        self.extend(&[byte]);
    }

    #[inline]
    fn varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }
}

pub(super) struct Counting(pub usize);

impl Sink for Counting {
    #[inline]
    fn length(&self) -> usize {
        self.0
    }

    #[inline]
    fn extend(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    #[inline]
    fn truncate(&mut self, length: usize) {
        self.0 = length;
    }

    #[inline]
    fn set(&mut self, _: usize, _: u8) {}

    #[inline]
    fn varint(&mut self, number: u64) {
        self.0 += (number | 1).ilog2() as usize / 7 + 1;
    }
}

/// Fills a slice that has the value's size, and drops what falls beyond it.
pub(super) struct Filling<'a> {
    room: &'a mut [u8],
    length: usize,
}

impl<'a> Filling<'a> {
    pub fn new(room: &'a mut [u8]) -> Self {
        Self { room, length: 0 }
    }

    #[inline]
    pub fn finish(self) {
        assert_eq!(self.length, self.room.len(), "the caller measured the value");
    }
}

impl Sink for Filling<'_> {
    #[inline]
    fn length(&self) -> usize {
        self.length
    }

    #[inline]
    fn extend(&mut self, bytes: &[u8]) {
        let start = self.length;
        self.length += bytes.len();
        if let Some(room) = self.room.get_mut(start..self.length) {
            room.copy_from_slice(bytes);
        }
    }

    #[inline]
    fn truncate(&mut self, length: usize) {
        self.length = length;
    }

    #[inline]
    fn set(&mut self, at: usize, byte: u8) {
        self.room[at] = byte;
    }
}

/// Appends to a vector.
pub(super) struct Growing<'a> {
    buffer: &'a mut Vec<u8>,
    /// Zeros that follow the buffer. There are none unless it is full.
    deferred: usize,
}

impl<'a> Growing<'a> {
    pub fn new(buffer: &'a mut Vec<u8>) -> Self {
        Self { buffer, deferred: 0 }
    }

    #[inline]
    pub fn finish(&mut self) {
        if self.deferred > 0 {
            self.buffer.resize(self.length(), 0);
            self.deferred = 0;
        }
    }

    #[cold]
    fn overflow(&mut self, bytes: &[u8]) {
        self.finish();
        self.buffer.extend_from_slice(bytes);
    }
}

impl Sink for Growing<'_> {
    #[inline]
    fn length(&self) -> usize {
        self.buffer.len() + self.deferred
    }

    #[inline]
    fn push(&mut self, byte: u8) {
        if self.buffer.len() != self.buffer.capacity() {
            self.buffer.push(byte);
        } else if byte == 0 {
            self.deferred += 1;
        } else {
            self.overflow(&[byte]);
        }
    }

    #[inline]
    fn extend(&mut self, bytes: &[u8]) {
        if bytes.len() <= self.buffer.capacity() - self.buffer.len() {
            self.buffer.extend_from_slice(bytes);
        } else {
            self.overflow(bytes);
        }
    }

    #[inline]
    fn truncate(&mut self, length: usize) {
        self.deferred = length.saturating_sub(self.buffer.len());
        self.buffer.truncate(length);
    }

    #[inline]
    fn set(&mut self, at: usize, byte: u8) {
        self.finish();
        self.buffer[at] = byte;
    }
}
