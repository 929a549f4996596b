//! A client's stream of frames, each behind its length in four big-endian bytes. The buffers are
//! charged to the client. An idle connection has none, and borrows one that is in the core's cache.

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use smallvec::SmallVec;
use stratum_access::{Account, Charge};
use stratum_host::Connection;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::{COPIES, Closed};

const READ_BYTES_MAX: usize = 32 << 10;
/// With TLS, one read may give no more.
const TLS_RECORD_BYTES: usize = 16 << 10;
/// While this much waits to be sent, the client gets no more work done.
const CONGESTED_BYTES: usize = 256 << 10;
/// A spare buffer has room for a few requests, or for a usual reply. One that outgrows it is freed.
const SPARE_BYTES: usize = 1024;
/// For each thread. It is more than wait for one read barrier, but in a burst.
const SPARES_MAX: usize = 256;
const LENGTH_BYTES: usize = size_of::<u32>();
/// So that ordinary requests leave the account alone.
const CHARGE_STEP_BYTES: usize = 4 << 10;

thread_local! {
    /// They are all alike, so what a simulation does cannot depend on which it gets.
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A short one is not on the heap.
pub type Frame = SmallVec<[u8; 120]>;

pub struct FramedSocket {
    stream: Box<dyn Connection>,
    input: Buffer,
    output: Buffer,
    charge: Charge,
    /// How much at the front of the input is the backlog: whole frames that have been admitted.
    backlog_bytes: usize,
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

    fn end(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            let spare = SPARES.with_borrow_mut(Vec::pop);
            self.bytes = spare.unwrap_or_else(|| Vec::with_capacity(SPARE_BYTES));
        }
        &mut self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.used += count;
        if self.used == self.bytes.len() {
            let mut emptied = std::mem::take(self).bytes;
            emptied.clear();
            SPARES.with_borrow_mut(|spares| {
                if emptied.capacity() == SPARE_BYTES && spares.len() < SPARES_MAX {
                    spares.push(emptied);
                }
            });
        } else if self.used >= self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.used));
        }
    }
}

/// The length that is stated at the front, and what follows it.
fn split_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let (prefix, rest) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
    Some((u32::from_be_bytes(*prefix) as usize, rest))
}

impl FramedSocket {
    pub fn new(stream: Box<dyn Connection>, account: &Account) -> Self {
        let (input, output, backlog_bytes, admitted, was_read_full) = Default::default();
        Self {
            stream,
            input,
            output,
            charge: account.hold(0),
            backlog_bytes,
            admitted,
            was_read_full,
        }
    }

    pub fn account(&self) -> &Account {
        self.charge.account()
    }

    /// For whoever prefetches it.
    pub fn stream(&self) -> &dyn Connection {
        &*self.stream
    }

    /// Charges the client for these buffers, and for what else the connection holds.
    pub fn charge(&mut self, other_bytes: usize) {
        let input = self.input.bytes.capacity().max(COPIES * self.backlog_bytes + self.admitted);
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
        self.input.end().extend_from_slice(chunk.filled());
        Poll::Ready(if chunk.filled().is_empty() { Err(Closed::ClientLeft) } else { Ok(()) })
    }

    pub async fn receive(&mut self) -> Result<(), Closed> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// What has arrived and has not been taken.
    pub fn received(&self) -> &[u8] {
        self.input.unused()
    }

    /// Adds the next frame to the backlog and shows it, if all of it has arrived.
    pub fn admit_frame(&mut self, bytes_max: usize) -> Result<Option<&[u8]>, Closed> {
        let arriving = &self.input.unused()[self.backlog_bytes..];
        let Some((length, rest)) = split_length(arriving) else { return Ok(None) };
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
        self.backlog_bytes += LENGTH_BYTES + length;
        Ok(Some(frame))
    }

    /// The frames that have been admitted and not taken, oldest first.
    pub fn backlog(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.input.unused()[..self.backlog_bytes];
        std::iter::from_fn(move || {
            let frame;
            (frame, rest) = split_length(rest).map(|(length, rest)| rest.split_at(length))?;
            Some(frame)
        })
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// The oldest of the backlog.
    pub fn take_frame(&mut self) -> Option<Frame> {
        let frame = Frame::from_slice(self.backlog().next()?);
        self.backlog_bytes -= LENGTH_BYTES + frame.len();
        self.input.advance(LENGTH_BYTES + frame.len());
        Some(frame)
    }

    /// Append to this. It all goes out together, at the next flush.
    pub fn output(&mut self) -> &mut Vec<u8> {
        self.output.end()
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

    /// Discards input until the client closes too. To drop a socket with input unread resets it, and
    /// loses what the kernel has yet to deliver.
    pub async fn linger(&mut self) -> Result<(), Closed> {
        loop {
            (self.input, self.backlog_bytes) = Default::default();
            self.receive().await?;
        }
    }
}
