//! Protobuf by hand, for messages that are put together from parts that are already encoded.
//! Field numbers are below 16, so that a field's key is one byte.

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};

/// The size of a field that holds `length` bytes.
pub fn size(length: usize) -> usize {
    1 + encoded_len_varint(length as u64) + length
}

/// Begins a field, whose `length` bytes the caller adds next.
pub fn begin(number: u32, length: usize, out: &mut Vec<u8>) {
    encode_key(number, WireType::LengthDelimited, out);
    encode_varint(length as u64, out);
}

pub fn put(number: u32, bytes: &[u8], out: &mut Vec<u8>) {
    begin(number, bytes.len(), out);
    out.extend_from_slice(bytes);
}

pub fn integer_size(value: u64) -> usize {
    1 + encoded_len_varint(value)
}

pub fn put_integer(number: u32, value: u64, out: &mut Vec<u8>) {
    encode_key(number, WireType::Varint, out);
    encode_varint(value, out);
}
