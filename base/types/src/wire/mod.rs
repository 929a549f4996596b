//! How our own types are written to peers, logs and stores, in a way that lets them grow.
//!
//! It is postcard's encoding (varints, no names, the same bytes for the same value) with one
//! change. A struct begins with a count of its fields, and leaves out those at its end that are
//! *zero*: `None`, `0`, `false`, empty, an enum's first variant, or made only of such. They are read
//! back as zero. So a struct may gain fields at its end, and an enum may gain variants at its end:
//!
//! - A new build reads old bytes, and finds the new field zero.
//! - While that field is zero, a new build writes exactly the bytes that an old one does.
//! - Once it is not, an old build refuses the value [as newer](Malformed::is_newer).
//!
//! `docs/formats.md` says how to make such a change.

mod few;
mod reader;
mod sink;
mod unordered;
mod writer;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::few::Few;
use self::reader::{Flaw, Reader};
use self::sink::{Counting, Filling, Growing};
use self::writer::write;
use crate::decoders::{self, Use};

/// What a field that was left out is read from. One that is longer is never left out.
static ZEROS: [u8; 256] = [0; 256];
/// The name by which the reader and the writer know an [`Appended`].
const APPENDED: &str = "$Appended";

/// A value that can be stored or sent.
pub trait Wire: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Wire for T {}

/// Lets a row grow that is not a struct: a `u64` can become `(u64, Appended<More>)`. It takes no
/// bytes while it is zero, so nothing may follow it in the row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "$Appended")]
pub struct Appended<T>(pub T);

/// Bytes that do not hold the value that they should.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("could not decode {expected}: {flaw}")]
pub struct Malformed {
    expected: &'static str,
    flaw: Flaw,
}

impl Malformed {
    /// Whether the bytes have a field or a variant that this build lacks. If a checksum has passed
    /// them, then a newer build wrote them, and they must not be discarded as damaged.
    pub fn is_newer(&self) -> bool {
        matches!(self.flaw, Flaw::UnknownField | Flaw::UnknownVariant)
    }

    /// Refuses a file whose checksum is right, and which therefore another build wrote.
    pub fn in_file(&self, path: &std::path::Path) -> std::io::Error {
        std::io::Error::other(format!(
            "`{}` in the data folder is from {} build ({self}); run the release that wrote it",
            path.display(),
            if self.is_newer() { "a newer" } else { "another" }
        ))
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = vec![0; size(value)];
    encode_at(value, &mut buffer);
    buffer.into()
}

/// Appends `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    write(value, Growing::new(buffer)).finish();
}

/// Writes `value` to `room`, which must be exactly [`size`] bytes long.
pub fn encode_at<T: Serialize + ?Sized>(value: &T, room: &mut [u8]) {
    write(value, Filling::new(room)).finish();
}

pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    write(value, Counting(0)).0
}

/// Decodes a value that is all of `bytes`. It counts as a stored type, and so needs golden bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    decode_as::<T, T>(bytes)
}

/// Decodes a stored `T` as `B`, which has the same encoding and may borrow from `bytes`.
pub fn decode_as<'a, T: DeserializeOwned, B: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<B, Malformed> {
    decoders::note::<T>(Use::Stored, bytes, length::<T>);
    read_whole(bytes)
}

/// Decodes the stored value that `bytes` begins with, and returns what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    decoders::note::<T>(Use::Stored, bytes, length::<T>);
    read(bytes)
}

/// Like [`decode`], for a value that is only ever on its way between running nodes.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    decode_message_as::<T, T>(bytes)
}

pub fn decode_message_as<'a, T: DeserializeOwned, B: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<B, Malformed> {
    decoders::note::<T>(Use::Sent, bytes, length::<T>);
    read_whole(bytes)
}

pub fn decode_message_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    decoders::note::<T>(Use::Sent, bytes, length::<T>);
    read(bytes)
}

/// Tells the test of golden files that `T` is stored, even if that test never meets such a value.
#[inline]
pub fn declare_stored<T: DeserializeOwned>() {
    decoders::note::<T>(Use::Stored, &[], length::<T>);
}

#[inline]
fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    let mut reader = Reader::new(bytes);
    let value = T::deserialize(&mut reader).map_err(malformed::<T>)?;
    Ok((value, reader.rest()))
}

/// Bytes that are left over are something that a newer build has [appended](Appended).
#[inline]
fn read_whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    let mut reader = Reader::new(bytes);
    let value = T::deserialize(&mut reader).map_err(malformed::<T>)?;
    if reader.rest().is_empty() { Ok(value) } else { Err(malformed::<T>(Flaw::UnknownField)) }
}

fn length<T: DeserializeOwned>(bytes: &[u8]) -> Option<usize> {
    read::<T>(bytes).ok().map(|(_, rest)| bytes.len() - rest.len())
}

fn malformed<T>(flaw: Flaw) -> Malformed {
    Malformed { expected: std::any::type_name::<T>(), flaw }
}
