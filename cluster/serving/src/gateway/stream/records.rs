//! What a batch is made of.

use bytes::Buf;

const HEAD_BYTES: usize = 4 + 8 + 1;

/// One item of a batch. The protocol gives all three parts their meaning.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub kind: u8,
    /// Usually the client's connection that it is about.
    pub channel: u64,
    pub body: &'a [u8],
}

/// Appends a record to a batch. `write` appends its body.
pub fn put_record(batch: &mut Vec<u8>, kind: u8, channel: u64, write: impl FnOnce(&mut Vec<u8>)) {
    let start = batch.len();
    let mut head = [kind; HEAD_BYTES];
    head[4..12].copy_from_slice(&channel.to_le_bytes());
    batch.extend_from_slice(&head);
    write(batch);
    let length = (batch.len() - start - HEAD_BYTES) as u32;
    batch[start..][..4].copy_from_slice(&length.to_le_bytes());
}

impl<'a> Record<'a> {
    /// Takes the first record off a batch.
    pub fn take(batch: &mut &'a [u8]) -> Option<Self> {
        let (mut head, rest) = batch.split_at_checked(HEAD_BYTES)?;
        let (length, channel, kind) = (head.get_u32_le(), head.get_u64_le(), head.get_u8());
        let body;
        (body, *batch) = rest.split_at_checked(length as usize)?;
        Some(Self { kind, channel, body })
    }
}

pub fn records(mut batch: &[u8]) -> impl Iterator<Item = Record<'_>> + Clone {
    std::iter::from_fn(move || Record::take(&mut batch))
}
