//! What a frontend tells the layers about a command.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use stratum_types::wire;

use crate::{Failure, Layer, Tag};

/// Something for one layer that goes along with a command, such as a request's ID. It is kept as
/// the header that the layer will [detach](crate::Proposal::detach), so that it can travel.
pub trait Attachment {
    type Layer: Layer;

    /// Whether it concerns the command's whole dataset. If so, the serving path first has every
    /// shard of the dataset apply the header, in an entry that has no command. That entry may come
    /// any number of times. If the layer fails it on any shard, the command is not applied.
    const IS_DATASET_WIDE: bool = false;

    fn into_header(self) -> <Self::Layer as Layer>::Header;
}

/// Who sent a command, and all that is attached to it. It can be sent to another node with the
/// command. None of it enters the log unless a layer puts it there.
#[derive(Debug, Default)]
pub struct Attachments {
    /// The sender's name, and then a tag, a length and a header for each attachment. A name and a
    /// request's ID fit without an allocation.
    bytes: SmallVec<[u8; 56]>,
    sender_bytes: usize,
    /// These stay on the node where they were attached.
    dataset_wide: Vec<DatasetWide>,
}

/// A `SmallVec`'s own clone copies one byte at a time.
impl Clone for Attachments {
    fn clone(&self) -> Self {
        let (bytes, dataset_wide) = (SmallVec::from_slice(&self.bytes), self.dataset_wide.clone());
        Self { bytes, dataset_wide, ..*self }
    }
}

/// An attachment that [concerns a whole dataset](Attachment::IS_DATASET_WIDE), apart from its command.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatasetWide(Bytes);

impl From<&DatasetWide> for Attachments {
    fn from(DatasetWide(bytes): &DatasetWide) -> Self {
        Self { bytes: SmallVec::from_slice(bytes), ..Self::default() }
    }
}

const PREFIX_BYTES: usize = size_of::<Tag>() + size_of::<u32>();
/// Of no layer, so a build that does not know it refuses the command too.
pub(crate) const REFUSED: Tag = Tag::of("refused by its sender");

impl Attachments {
    /// `sender` is the name whose rights the client has, by a certificate or a login, or else its address.
    pub fn sent_by(sender: &str) -> Self {
        Self {
            bytes: SmallVec::from_slice(sender.as_bytes()),
            sender_bytes: sender.len(),
            ..Self::default()
        }
    }

    pub fn with(mut self, attachment: impl Attachment) -> Self {
        self.attach(attachment);
        self
    }

    pub fn attach<A: Attachment>(&mut self, attachment: A) {
        let header = attachment.into_header();
        let length = u32::try_from(wire::size(&header)).expect("a request is far smaller");
        self.bytes.extend_from_slice(&const { Tag::of(A::Layer::NAME) }.bytes());
        self.bytes.extend_from_slice(&length.to_le_bytes());
        let start = self.bytes.len();
        self.bytes.resize(start + length as usize, 0);
        wire::encode_at(&header, &mut self.bytes[start..]);
        if A::IS_DATASET_WIDE {
            let attached = Bytes::copy_from_slice(&self.bytes[start - PREFIX_BYTES..]);
            self.dataset_wide.push(DatasetWide(attached));
        }
    }

    /// The command will not be applied. A retry still gets its first answer.
    pub fn refuse(&mut self) {
        self.bytes.extend_from_slice(&REFUSED.bytes());
        self.bytes.extend_from_slice(&0u32.to_le_bytes());
    }

    /// Whether this is how a command fails that was [refused](Self::refuse), and had no first answer.
    pub fn is_refusal(failure: &Failure) -> bool {
        *failure == crate::proposal::lacks_layer()
    }

    pub fn dataset_wide(&self) -> &[DatasetWide] {
        &self.dataset_wide
    }

    pub fn sender(&self) -> &str {
        std::str::from_utf8(&self.bytes[..self.sender_bytes]).expect("it was given as a string")
    }

    pub fn set_sender(&mut self, sender: &str) {
        self.bytes.drain(..self.sender_bytes);
        self.bytes.insert_from_slice(0, sender.as_bytes());
        self.sender_bytes = sender.len();
    }

    /// Adds the other's attachments, and takes its sender if it has one.
    pub(crate) fn extend(&mut self, other: &Self) {
        if self.bytes.is_empty() {
            *self = other.clone();
            return;
        }
        self.bytes.extend_from_slice(&other.bytes[other.sender_bytes..]);
        if other.sender_bytes > 0 {
            self.set_sender(other.sender());
        }
    }

    /// Whether anything is attached.
    pub fn has_headers(&self) -> bool {
        self.bytes.len() > self.sender_bytes
    }

    /// A header that this build cannot read stays attached, so that its command is refused.
    pub(crate) fn detach<L: Layer>(&mut self) -> Option<L::Header> {
        let found = self.find(const { Tag::of(L::NAME) })?;
        let (header, rest) = wire::decode_prefix(&self.bytes[found.clone()]).ok()?;
        rest.is_empty().then(|| drop(self.bytes.drain(found.start - PREFIX_BYTES..found.end)))?;
        Some(header)
    }

    /// Says whether there was one.
    pub(crate) fn remove(&mut self, layer: Tag) -> bool {
        let found = self.find(layer);
        found.map(|found| drop(self.bytes.drain(found.start - PREFIX_BYTES..found.end))).is_some()
    }

    fn find(&self, wanted: Tag) -> Option<Range<usize>> {
        let mut at = self.sender_bytes;
        loop {
            let (tag, rest) = self.bytes[at..].split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            let length = rest.get(..u32::from_le_bytes(*length) as usize)?.len();
            at += PREFIX_BYTES + length;
            if *tag == wanted.bytes() {
                return Some(at - length..at);
            }
        }
    }
}

impl Serialize for Attachments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.sender(), &self.bytes[self.sender_bytes..]).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Attachments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (sender, headers) = <(String, Bytes)>::deserialize(deserializer)?;
        let mut attachments = Self::sent_by(&sender);
        attachments.bytes.extend_from_slice(&headers);
        Ok(attachments)
    }
}
