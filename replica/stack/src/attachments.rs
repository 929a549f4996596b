//! What a frontend tells the layers about one command.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use stratum_types::wire::{self, Wire};

/// Something for one layer's `wrap`, such as a request's ID. It goes with its command to whichever
/// node proposes that, and never into the log.
pub trait Attachment: Wire {
    /// Tells this type from every other between nodes, so it never changes: `"sessions.write_id"`.
    const NAME: &'static str;
}

/// The attachments of one command. They are kept encoded, so a node can pass on those of layers
/// that it knows nothing about, and the usual ones need no allocation.
///
/// Each is the hash of its name, its length, and then its value.
#[derive(Clone, Debug, Default)]
pub struct Attachments(SmallVec<[u8; 88]>);

const HEAD_BYTES: usize = 8;

const fn key_of<T: Attachment>() -> [u8; 4] {
    (xxhash_rust::const_xxh3::xxh3_64(T::NAME.as_bytes()) as u32).to_le_bytes()
}

impl Attachments {
    pub fn add<T: Attachment>(&mut self, attachment: &T) {
        let size = wire::size(attachment);
        self.0.extend_from_slice(&const { key_of::<T>() });
        self.0.extend_from_slice(&(size as u32).to_le_bytes());
        let start = self.0.len();
        self.0.resize(start + size, 0);
        wire::encode_at(attachment, &mut self.0[start..]);
    }

    pub(crate) fn add_all(&mut self, others: &Self) {
        self.0.extend_from_slice(&others.0);
    }

    /// One that does not decode stays, so that its command is refused and not applied without it.
    pub(crate) fn take<T: Attachment>(&mut self) -> Option<T> {
        let mut start = 0;
        loop {
            let (key, rest) = self.0[start..].split_first_chunk::<4>()?;
            let (size, rest) = rest.split_first_chunk::<4>()?;
            let value = rest.get(..u32::from_le_bytes(*size) as usize)?;
            let end = start + HEAD_BYTES + value.len();
            if *key == const { key_of::<T>() } {
                let attachment = wire::decode(value).ok()?;
                self.0.copy_within(end.., start);
                self.0.truncate(self.0.len() - (end - start));
                return Some(attachment);
            }
            start = end;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Serialize for Attachments {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Attachments {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(SmallVec::from_slice(bytes)))
    }
}
