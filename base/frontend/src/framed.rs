//! A client's stream of frames, each behind its length in four big-endian bytes. The buffers are
//! charged to the client, and take next to no memory while it is idle.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use stratum_access::{Account, Charge};
use stratum_host::Connection;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::{COPIES, Closed};

const READ_BYTES_MAX: usize = 32 << 10;
/// With TLS, one read may give no more.
const TLS_RECORD_BYTES: usize = 16 << 10;
/// While this much waits to be sent, the client gets no more work done.
const CONGESTED_BYTES: usize = 256 << 10;
/// An emptied buffer is freed if it is larger.
const IDLE_BYTES_MAX: usize = 1024;
/// So that ordinary requests leave the account alone.
const CHARGE_STEP_BYTES: usize = 4 << 10;

pub struct FramedSocket {
    stream: Box<dyn Connection>,
    input: Buffer,
    output: Buffer,
    charge: Charge,
    /// The room that has been found for the frame that is arriving.
    admitted: usize,
    was_read_full: bool,
}

/// Bytes are added at the end, and used from the front.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    used: usize,
}

impl Buffer {
    fn unused(&self) -> &[u8] {
        &self.bytes[self.used..]
    }

    fn advance(&mut self, count: usize) {
        self.used += count;
        if self.used >= self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.used));
            if self.bytes.is_empty() && self.bytes.capacity() > IDLE_BYTES_MAX {
                self.bytes = Vec::new();
            }
        }
    }
}

impl FramedSocket {
    pub fn new(stream: Box<dyn Connection>, account: &Account) -> Self {
        let (input, output) = Default::default();
        Self { stream, input, output, charge: account.hold(0), admitted: 0, was_read_full: false }
    }

    pub fn account(&self) -> &Account {
        self.charge.account()
    }

    /// Charges the client for these buffers, and for what else the connection holds.
    pub fn charge(&mut self, other_bytes: usize) {
        let input = self.input.bytes.capacity().max(self.admitted);
        let bytes = input + self.output.bytes.capacity() + other_bytes;
        self.charge.set(bytes / CHARGE_STEP_BYTES * CHARGE_STEP_BYTES);
    }

    /// Whether the connection may take on more than it holds.
    pub fn has_room(&self) -> bool {
        self.charge.allows(self.charge.bytes() + CHARGE_STEP_BYTES)
    }

    /// Reads once. The buffer grows by what really arrives, never by what a length promises.
    pub fn poll_receive(&mut self, context: &mut Context) -> Poll<Result<(), Closed>> {
        // A client that keeps its socket full leaves other tasks a turn after each read.
        if std::mem::take(&mut self.was_read_full) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut space = [MaybeUninit::uninit(); READ_BYTES_MAX];
        let mut chunk = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut chunk))?;
        self.was_read_full = chunk.filled().len() >= TLS_RECORD_BYTES;
        self.input.bytes.extend_from_slice(chunk.filled());
        Poll::Ready(if chunk.filled().is_empty() { Err(Closed::ClientLeft) } else { Ok(()) })
    }

    pub async fn receive(&mut self) -> Result<(), Closed> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// What has arrived and has not been taken.
    pub fn received(&self) -> &[u8] {
        self.input.unused()
    }

    /// The next frame, if all of it has arrived.
    pub fn take_frame(&mut self, bytes_max: usize) -> Result<Option<Box<[u8]>>, Closed> {
        let Some((prefix, rest)) = self.input.unused().split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes(*prefix) as usize;
        if length > bytes_max {
            return Err(Closed::FrameTooLong);
        }
        let Some(frame) = rest.get(..length) else {
            if self.admitted == 0 {
                self.charge.account().check_room_for(COPIES * length)?;
                self.admitted = COPIES * length;
            }
            return Ok(None);
        };
        self.admitted = 0;
        let frame = frame.into();
        self.input.advance(prefix.len() + length);
        Ok(Some(frame))
    }

    /// Append to this. It all goes out together, at the next flush.
    pub fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output.bytes
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.unused().len()
    }

    pub fn is_congested(&self) -> bool {
        self.unsent_bytes() >= CONGESTED_BYTES
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<Result<(), Closed>> {
        while !self.output.unused().is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, self.output.unused()))? {
                0 => return Poll::Ready(Err(Closed::ClientLeft)),
                count => self.output.advance(count),
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Sends what is left. A TLS client takes an end that is not announced for a failure.
    pub async fn close(&mut self) -> Result<(), Closed> {
        poll_fn(|context| self.poll_flush(context)).await?;
        Ok(self.stream.shutdown().await?)
    }
}
