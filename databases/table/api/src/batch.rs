//! `Calls` and `Replies`, which have the same shape: a list of tagged messages.

use bytes::Bytes;
use prost::DecodeError;
use prost::encoding::{self, DecodeContext};

use crate::{fields, pb};

/// The list's field in a batch.
const ITEMS: u32 = 1;
/// The tag's field in a `Call` and in a `Reply`.
const TAG: u32 = 1;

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
pub struct BatchWriter(Vec<u8>);

impl BatchWriter {
    /// Begins an item, to which the caller adds `length` bytes of fields besides the tag.
    pub fn begin(&mut self, tag: u64, length: usize) -> &mut Vec<u8> {
        let length = fields::integer_size(tag) + length;
        self.0.reserve(fields::size(length));
        fields::begin(ITEMS, length, &mut self.0);
        fields::put_integer(TAG, tag, &mut self.0);
        &mut self.0
    }

    pub fn call(&mut self, tag: u64, request: &pb::call::Request) {
        request.encode(self.begin(tag, request.encoded_len()));
    }

    pub fn reply(&mut self, tag: u64, response: &pb::reply::Response) {
        response.encode(self.begin(tag, response.encoded_len()));
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Takes what was written, if anything was.
    pub fn take(&mut self) -> Option<Batch> {
        (!self.0.is_empty()).then(|| Batch(std::mem::take(&mut self.0).into()))
    }
}
