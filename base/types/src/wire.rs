//! How our own types are written to peers, logs and stores.
//!
//! The encoding is postcard's: compact, the same bytes for the same value, and without field
//! names. So a type that is stored may gain enum variants at the end, and nothing else.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value that can be stored or sent.
pub trait Wire: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Wire for T {}

/// Bytes that do not hold the value that they should.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("could not decode {expected}: {cause}")]
pub struct Malformed {
    expected: &'static str,
    cause: postcard::Error,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(size(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Appends `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(buffer))
        .expect("wire types have known lengths, and a Vec has room");
}

/// Through `io::Write`, every single byte would be a call to `memcpy`.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Writes `value` at the start of `room`, which must be [`size`] bytes long at least.
pub fn encode_at<T: Serialize + ?Sized>(value: &T, room: &mut [u8]) {
    postcard::to_slice(value, room).expect("the caller measured the value");
}

pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("wire types have known lengths")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    decode_prefix(bytes).map(|(value, _)| value)
}

/// Decodes the value that `bytes` begins with, and returns what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    crate::decoders::note::<T>(bytes);
    postcard::take_from_bytes(bytes)
        .map_err(|cause| Malformed { expected: std::any::type_name::<T>(), cause })
}
