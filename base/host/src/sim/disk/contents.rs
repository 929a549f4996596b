//! The bytes of a file. Copies share pages, and zeros take no memory.

use std::io;
use std::ops::Range;
use std::sync::Arc;

const PAGE: usize = 4096;
static ZEROS: [u8; PAGE] = [0; PAGE];

#[derive(Clone, Default)]
pub(super) struct Contents {
    size: u64,
    pages: Vec<Option<Arc<[u8; PAGE]>>>,
    /// Since it was last empty.
    pub has_flipped_bit: bool,
}

/// Splits `length` bytes at `offset` at multiples of `unit`, into offsets and parts of `0..length`.
pub(super) fn split(
    offset: u64,
    length: usize,
    unit: usize,
) -> impl Iterator<Item = (usize, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset as usize + done;
        let part = done..length.min(done + unit - at % unit);
        done = part.end;
        (!part.is_empty()).then_some((at, part))
    })
}

impl Contents {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (at, part) in split(offset, buffer.len(), PAGE) {
            let page = self.pages[at / PAGE].as_deref().unwrap_or(&ZEROS);
            buffer[part.clone()].copy_from_slice(&page[at % PAGE..][..part.len()]);
        }
        Ok(())
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.grow_to(offset + bytes.len() as u64);
        for (at, part) in split(offset, bytes.len(), PAGE) {
            let (page, bytes) = (&mut self.pages[at / PAGE], &bytes[part]);
            if page.is_some() || *bytes != ZEROS[..bytes.len()] {
                let page = Arc::make_mut(page.get_or_insert_with(|| Arc::new(ZEROS)));
                page[at % PAGE..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    pub fn grow_to(&mut self, size: u64) {
        self.size = self.size.max(size);
        self.pages.resize((self.size as usize).div_ceil(PAGE), None);
    }

    pub fn truncate(&mut self, size: u64) {
        let size = size.min(self.size);
        // If the file grows again, the rest of its last page must read as zeros.
        self.write(size, &ZEROS[..(size.next_multiple_of(PAGE as u64) - size) as usize]);
        self.size = size;
        self.has_flipped_bit &= size > 0;
        self.pages.truncate((size as usize).div_ceil(PAGE));
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.size as usize];
        self.read(0, &mut bytes).expect("it is that long");
        bytes
    }

    pub fn flip_bit(&mut self, offset: u64) -> io::Result<()> {
        let mut byte = [0];
        self.read(offset, &mut byte)?;
        self.write(offset, &[byte[0] ^ (1 << (offset % 8))]);
        self.has_flipped_bit = true;
        Ok(())
    }
}
