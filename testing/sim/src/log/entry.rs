//! What the load appends: entries that say who wrote them, and show if they were altered.

use bytes::{Buf, BufMut, Bytes};

/// No file holds these bytes by chance.
const MAGIC: &[u8; 8] = b"<entry>:";
const HEAD_BYTES: usize = MAGIC.len() + 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// One incarnation of one node's appender.
    pub writer: u32,
    pub sequence: u32,
    pub padding: u32,
}

impl Entry {
    pub fn payload(self) -> Bytes {
        let mut payload = MAGIC.to_vec();
        [self.writer, self.sequence, self.padding].iter().for_each(|&word| payload.put_u32(word));
        payload.put_bytes(self.sequence as u8, self.padding as usize);
        payload.into()
    }

    /// `None` unless `payload` is exactly some entry's.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        Self::at_start_of(payload).filter(|it| payload.len() == HEAD_BYTES + it.padding as usize)
    }

    /// Every entry that lies whole and unaltered somewhere in `file`.
    pub fn all_in(file: &[u8]) -> impl Iterator<Item = Self> {
        memchr::memmem::find_iter(file, MAGIC).filter_map(|at| Self::at_start_of(&file[at..]))
    }

    fn at_start_of(bytes: &[u8]) -> Option<Self> {
        let (head, rest) = bytes.split_at_checked(HEAD_BYTES)?;
        let mut words = head.strip_prefix(MAGIC)?;
        let entry =
            Self { writer: words.get_u32(), sequence: words.get_u32(), padding: words.get_u32() };
        let padding = rest.get(..entry.padding as usize)?;
        padding
            .iter()
            .fold(true, |same, &byte| same & (byte == entry.sequence as u8))
            .then_some(entry)
    }
}
