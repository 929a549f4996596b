//! `Calls` and `Replies`, which have the same shape: a list of tagged messages.

use bytes::{Buf, Bytes};
use prost::DecodeError;
use prost::encoding::{self, DecodeContext, WireType};

use crate::{fields, pb};

/// The list's field in a batch.
const ITEMS: u32 = 1;
/// The tag's field in a `Call` and in a `Reply`.
const TAG: u32 = 1;
const USUAL_BYTES_MAX: usize = 64 << 10;
/// What gRPC puts before a message: a flag for compression, and the length.
const PREFIX_BYTES: usize = 5;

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

    /// Takes the next item off the front of an encoded batch.
    pub fn take_item<'a>(batch: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
        if let Some(item) = fields::take(ITEMS, batch) {
            return Ok(Some(item));
        }
        while !batch.is_empty() {
            let (number, kind) = encoding::decode_key(batch)?;
            let before = *batch;
            encoding::skip_field(kind, number, batch, DecodeContext::default())?;
            if number == ITEMS {
                encoding::check_wire_type(WireType::LengthDelimited, kind)?;
                let mut item = &before[..before.len() - batch.len()];
                return encoding::decode_varint(&mut item).map(|_length| Some(item));
            }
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
        let mut rest = &self.0[..];
        let item = Self::take_item(&mut rest).map(|item| item.map(|it| self.0.slice_ref(it)));
        self.0.advance(self.0.len() - if item.is_ok() { rest.len() } else { 0 });
        item.transpose()
    }
}

/// A batch in the making.
#[derive(Default)]
pub struct BatchWriter {
    /// Room for gRPC's prefix and then the items, or nothing.
    framed: Vec<u8>,
    /// The size of the last batch. Starting with that much room saves copying as this one grows.
    usual_bytes: usize,
}

impl BatchWriter {
    /// Begins an item, to which the caller adds `length` bytes of fields besides the tag.
    pub fn begin(&mut self, tag: u64, length: usize) -> &mut Vec<u8> {
        let length = fields::integer_size(tag) + length;
        if self.framed.is_empty() {
            self.framed.reserve(PREFIX_BYTES + fields::size(length).max(self.usual_bytes * 3 / 2));
            self.framed.extend_from_slice(&[0; PREFIX_BYTES]);
        }
        self.framed.reserve(fields::size(length));
        fields::begin(ITEMS, length, &mut self.framed);
        fields::put_integer(TAG, tag, &mut self.framed);
        &mut self.framed
    }

    pub fn call(&mut self, tag: u64, request: &pb::call::Request) {
        request.encode(self.begin(tag, request.encoded_len()));
    }

    pub fn reply(&mut self, tag: u64, response: &pb::reply::Response) {
        response.encode(self.begin(tag, response.encoded_len()));
    }

    pub fn bytes(&self) -> usize {
        self.framed.len().saturating_sub(PREFIX_BYTES)
    }

    /// Keeps only the items whose tags are wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(u64) -> bool) {
        let written = self.take().unwrap_or_default();
        let mut rest = &written.0[..];
        while let Some(mut item) = fields::take(ITEMS, &mut rest) {
            let tag = fields::take_integer(TAG, &mut item).unwrap_or_default();
            if is_wanted(tag) {
                self.begin(tag, item.len()).extend_from_slice(item);
            }
        }
    }

    /// Takes what was written, if anything was.
    pub fn take(&mut self) -> Option<Batch> {
        let mut framed = Bytes::from(self.take_framed()?);
        framed.advance(PREFIX_BYTES);
        Some(Batch(framed))
    }

    /// The same, after room for gRPC's prefix. So it can be sent with no copy.
    pub fn take_framed(&mut self) -> Option<Vec<u8>> {
        let framed = Some(std::mem::take(&mut self.framed)).filter(|it| !it.is_empty())?;
        self.usual_bytes = framed.len().min(USUAL_BYTES_MAX);
        Some(framed)
    }
}
