//! Decodes a run of records into one buffer that their payloads share.
//!
//! A payload of its own costs an allocation, another when it is first cloned, and two frees, on
//! every server and for every record. A run stays together until it leaves the cache, so sharing
//! keeps little alive that would not be anyway.

use bytes::BytesMut;
use serde::{Deserialize, Deserializer};
use stratum_log::{AppendId, Record};

/// The same on the wire as a [`Record`].
#[derive(Deserialize)]
struct Borrowed<'a> {
    id: AppendId,
    payload: &'a [u8],
}

pub(super) fn deserialize<'de, D: Deserializer<'de>, R: From<Vec<Record>>>(
    from: D,
) -> Result<R, D::Error> {
    let run = Vec::<Borrowed>::deserialize(from)?;
    let mut buffer = BytesMut::with_capacity(run.iter().map(|it| it.payload.len()).sum());
    let pack = |Borrowed { id, payload }| {
        buffer.extend_from_slice(payload);
        Record { id, payload: buffer.split().freeze() }
    };
    Ok(Vec::from_iter(run.into_iter().map(pack)).into())
}
