//! A stream's bytes: frames, each of which has a header and a batch of records.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use stratum_host::Connection;
use stratum_types::wire::Malformed;
use tokio::io::{AsyncReadExt, AsyncWrite};

const READ_BYTES: usize = 64 << 10;
/// A buffer that a burst has grown beyond this is freed once it is empty.
const SPARE_BYTES_MAX: usize = 1 << 20;
/// A length, and a [`Header`].
const FRAME_HEAD_BYTES: usize = 4 + 8 + 1 + 2;
const RECORD_HEAD_BYTES: usize = 4 + 8 + 1;

/// The stream cannot go on. The gateway opens another.
#[derive(Clone, Copy, Debug)]
pub struct Broken;

impl From<io::Error> for Broken {
    fn from(_: io::Error) -> Self {
        Self
    }
}

impl From<Malformed> for Broken {
    fn from(why: Malformed) -> Self {
        tracing::warn!("a gateway and a replica do not understand each other: {why}");
        Self
    }
}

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
    let mut head = [kind; RECORD_HEAD_BYTES];
    head[4..12].copy_from_slice(&channel.to_le_bytes());
    batch.extend_from_slice(&head);
    write(batch);
    let length = (batch.len() - start - RECORD_HEAD_BYTES) as u32;
    batch[start..][..4].copy_from_slice(&length.to_le_bytes());
}

impl<'a> Record<'a> {
    /// Takes the first record off a batch.
    pub fn take(batch: &mut &'a [u8]) -> Option<Self> {
        let (mut head, rest) = batch.split_at_checked(RECORD_HEAD_BYTES)?;
        let (length, channel, kind) = (head.get_u32_le(), head.get_u64_le(), head.get_u8());
        let body;
        (body, *batch) = rest.split_at_checked(length as usize)?;
        Some(Self { kind, channel, body })
    }
}

pub fn records(mut batch: &[u8]) -> impl Iterator<Item = Record<'_>> + Clone {
    std::iter::from_fn(move || Record::take(&mut batch))
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Header {
    /// From a gateway, its latest. From a replica, the latest before which all renewals have counted.
    pub beat: u64,
    /// A replica would have the gateway go elsewhere. A gateway is going, and sends no more calls.
    pub is_parting: bool,
    /// A replica's [delay](super::delay).
    pub delay_millis: u16,
}

pub(super) struct Pipe {
    stream: Box<dyn Connection>,
    input: BytesMut,
    output: Vec<u8>,
    written: usize,
}

impl Pipe {
    pub fn new(stream: Box<dyn Connection>) -> Self {
        Self { stream, input: BytesMut::new(), output: Vec::new(), written: 0 }
    }

    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<(Header, Bytes), Broken>> {
        loop {
            if let Some(mut head) = self.input.get(..FRAME_HEAD_BYTES) {
                let length = head.get_u32_le() as usize;
                let (beat, is_parting) = (head.get_u64_le(), head.get_u8() != 0);
                let header = Header { beat, is_parting, delay_millis: head.get_u16_le() };
                if self.input.len() >= FRAME_HEAD_BYTES + length {
                    self.input.advance(FRAME_HEAD_BYTES);
                    return Poll::Ready(Ok((header, self.input.split_to(length).freeze())));
                }
            }
            if self.input.is_empty() && self.input.capacity() > SPARE_BYTES_MAX {
                self.input = BytesMut::new();
            }
            if self.input.capacity() - self.input.len() < READ_BYTES / 4 {
                self.input.reserve(READ_BYTES);
            }
            if ready!(pin!(self.stream.read_buf(&mut self.input)).poll(context))? == 0 {
                return Poll::Ready(Err(Broken));
            }
        }
    }

    /// Adds a frame, and empties `batch`.
    pub fn push(&mut self, header: Header, batch: &mut Vec<u8>) {
        self.output.extend_from_slice(&(batch.len() as u32).to_le_bytes());
        self.output.extend_from_slice(&header.beat.to_le_bytes());
        self.output.push(header.is_parting.into());
        self.output.extend_from_slice(&header.delay_millis.to_le_bytes());
        self.output.append(batch);
        batch.shrink_to(SPARE_BYTES_MAX);
    }

    /// Whether the other end has taken all that was pushed.
    pub fn poll_flush(&mut self, context: &mut Context) -> Result<bool, Broken> {
        while self.written < self.output.len() {
            match Pin::new(&mut self.stream).poll_write(context, &self.output[self.written..])? {
                Poll::Ready(0) => return Err(Broken),
                Poll::Ready(count) => self.written += count,
                Poll::Pending => return Ok(false),
            }
        }
        self.output.clear();
        self.output.shrink_to(SPARE_BYTES_MAX);
        self.written = 0;
        Ok(Pin::new(&mut self.stream).poll_flush(context)?.is_ready())
    }
}
