//! `Calls` and `Replies`, which have the same shape: a list of tagged messages.

use bytes::Bytes;
use prost::DecodeError;
use prost::encoding::{self, DecodeContext};

use crate::{fields, pb};

/// The list's field in a batch.
const ITEMS: u32 = 1;
/// The tag's field in a `Call` and in a `Reply`.
const TAG: u32 = 1;
const USUAL_BYTES_MAX: usize = 64 << 10;

/// A batch that is still encoded. Iterating gives each item's bytes, so that a huge batch can be
/// worked through a little at a time, and an oversized call refused without being decoded.
#[derive(Clone, Debug, Default)]
pub struct Batch(pub(crate) Bytes);

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the items that are not taken yet.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn append_to(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn take_item(&mut self) -> Result<Option<Bytes>, DecodeError> {
        while !self.0.is_empty() {
            let (number, kind) = encoding::decode_key(&mut self.0)?;
            if number == ITEMS {
                let mut item = Bytes::new();
                encoding::bytes::merge(kind, &mut item, &mut self.0, DecodeContext::default())?;
                return Ok(Some(item));
            }
            encoding::skip_field(kind, number, &mut self.0, DecodeContext::default())?;
        }
        Ok(None)
    }
}

impl From<Bytes> for Batch {
    fn from(encoded: Bytes) -> Self {
        Self(encoded)
    }
}

/// It ends after an error.
impl Iterator for Batch {
    type Item = Result<Bytes, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_item().inspect_err(|_| self.0.clear()).transpose()
    }
}

/// A batch in the making.
#[derive(Default)]
pub struct BatchWriter {
    items: Vec<u8>,
    /// The size of the last batch. Starting with that much room saves copying as this one grows.
    usual_bytes: usize,
}

impl BatchWriter {
    /// Begins an item, to which the caller adds `length` bytes of fields besides the tag.
    pub fn begin(&mut self, tag: u64, length: usize) -> &mut Vec<u8> {
        let length = fields::integer_size(tag) + length;
        let expected = if self.items.is_empty() { self.usual_bytes * 5 / 4 } else { 0 };
        self.items.reserve(fields::size(length).max(expected));
        fields::begin(ITEMS, length, &mut self.items);
        fields::put_integer(TAG, tag, &mut self.items);
        &mut self.items
    }

    pub fn call(&mut self, tag: u64, request: &pb::call::Request) {
        request.encode(self.begin(tag, request.encoded_len()));
    }

    pub fn reply(&mut self, tag: u64, response: &pb::reply::Response) {
        response.encode(self.begin(tag, response.encoded_len()));
    }

    pub fn bytes(&self) -> usize {
        self.items.len()
    }

    /// Takes what was written, if anything was.
    pub fn take(&mut self) -> Option<Batch> {
        let items = Some(std::mem::take(&mut self.items)).filter(|items| !items.is_empty())?;
        self.usual_bytes = items.len().min(USUAL_BYTES_MAX);
        Some(Batch(items.into()))
    }
}
