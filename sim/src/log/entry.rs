//! What the load appends: entries that say who wrote them, and show if they were altered.

use bytes::{Buf, BufMut, Bytes};

/// No file holds these bytes by chance.
const MAGIC: &[u8; 8] = b"<entry>:";
const TAG_BYTES: usize = MAGIC.len() + 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// One life of one node's appender.
    pub writer: u32,
    pub sequence: u32,
    pub padding: u32,
}

impl Entry {
    /// The start of the payload, which finds it on a disk.
    pub fn tag(self) -> Vec<u8> {
        let mut tag = MAGIC.to_vec();
        [self.writer, self.sequence, self.padding].iter().for_each(|&word| tag.put_u32(word));
        tag
    }

    pub fn payload(self) -> Bytes {
        let mut payload = self.tag();
        payload.put_bytes(self.sequence as u8, self.padding as usize);
        payload.into()
    }

    /// `None` unless `payload` is exactly some entry's.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let mut words = payload.get(MAGIC.len()..TAG_BYTES)?;
        let entry =
            Self { writer: words.get_u32(), sequence: words.get_u32(), padding: words.get_u32() };
        let whole = payload.len() == TAG_BYTES + entry.padding as usize;
        (whole && entry.payload() == payload).then_some(entry)
    }
}
