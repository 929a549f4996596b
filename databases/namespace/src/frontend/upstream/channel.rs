//! A gateway's client, as the socket of its *delegate*: a connection at the replica that lasts only while
//! it has requests to serve.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_serving::stream::{BATCH_BYTES, Lane, put_record};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::outbox::Outbox;
use crate::frontend::hangup::Hangup;
use crate::frontend::records::{NO_READER, down, put};
use crate::protocol::jute::Encode;

/// The gateway bounds its calls in flight, and so how many outputs of this size can follow.
const UNMETERED_BYTES_MAX: usize = 1 << 10;
/// A large answer goes in pieces, so that other clients' answers pass between them.
const PIECE_BYTES_MAX: usize = 2 * BATCH_BYTES;
const UNCREDITED_BYTES_MAX: usize = 512 << 10;
/// A batch with so much metered output takes no more of that.
pub(super) const METERED_BYTES_FULL: usize = 2 * BATCH_BYTES;

pub(in crate::frontend) struct Channel {
    pub lane: Lane,
    pub outbox: Arc<Outbox>,
    /// As its calls have it.
    pub(super) caller: Box<[u8]>,
    /// Lock it after the outbox.
    state: Mutex<State>,
    delegate: AtomicWaker,
}

struct State {
    input: Vec<u8>,
    read: usize,
    charge: Charge,
    uncredited: usize,
    output: Output,
}

/// What becomes of its next large piece.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Output {
    /// It goes if the batch has room, and nobody waits.
    #[default]
    Free,
    Waiting,
    /// The batch has kept room for it.
    Admitted,
    /// Its client has gone.
    Discarded,
}

impl Channel {
    pub(super) fn new(lane: Lane, outbox: Arc<Outbox>, caller: &[u8], account: &Account) -> Self {
        let (input, read, uncredited, output) = Default::default();
        let state = Mutex::new(State { input, read, charge: account.hold(0), uncredited, output });
        Self { lane, outbox, caller: caller.into(), state, delegate: AtomicWaker::new() }
    }

    pub(super) fn push(&self, frame: &[u8]) {
        let mut state = self.state.lock();
        frame.encode(&mut state.input);
        let bytes = state.input.len();
        state.charge.set(bytes / UNMETERED_BYTES_MAX * UNMETERED_BYTES_MAX);
        drop(state);
        self.delegate.wake();
    }

    pub(super) fn credit(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.uncredited = state.uncredited.saturating_sub(bytes);
        if bytes == NO_READER {
            state.output = Output::Discarded;
        }
        drop(state);
        self.delegate.wake();
    }

    pub(super) fn admit(&self) {
        let former = std::mem::replace(&mut self.state.lock().output, Output::Admitted);
        assert!(former == Output::Waiting, "a channel is admitted that does not wait");
        self.delegate.wake();
    }

    pub(super) fn wake(&self) {
        self.delegate.wake();
    }

    pub fn has_input(&self) -> bool {
        !self.state.lock().input.is_empty()
    }

    /// For a delegate that has answered all. It gives true once that has been retired, and false if more
    /// has come first.
    pub fn poll_retire(&self, context: &mut Context, must_stay: bool) -> Poll<bool> {
        self.delegate.register(context.waker());
        let mut contents = self.outbox.lock();
        if self.has_input() {
            return Poll::Ready(false);
        } else if must_stay || self.state.lock().uncredited > 0 {
            return Poll::Pending;
        }
        let retired = self.remove_from(&mut contents);
        drop(contents);
        drop(retired);
        Poll::Ready(true)
    }

    pub(super) fn hang_up(&self, why: Hangup) {
        let mut contents = self.outbox.lock();
        if !(why == Hangup::Unavailable && self.outbox.is_winding_down()) {
            put(&mut contents.batch, down::HANG_UP, self.lane.channel, &why);
        }
        let retired = self.remove_from(&mut contents);
        drop(contents);
        self.outbox.notices.announce();
        drop(retired);
    }

    fn remove_from(&self, contents: &mut super::outbox::Contents) -> Option<impl Sized + use<>> {
        let is_own = |(it, _): &&(Arc<Self>, _)| std::ptr::eq(&**it, self);
        contents.delegates.get(&self.lane.channel).filter(is_own)?;
        contents.retirements += 1;
        contents.remove_delegate(self.lane.channel)
    }
}

pub(super) struct ChannelSocket(pub Arc<Channel>);

impl AsyncRead for ChannelSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.0.delegate.register(context.waker());
        let State { input, read, charge, .. } = &mut *self.0.state.lock();
        let count = (input.len() - *read).min(buffer.remaining());
        buffer.put_slice(&input[*read..][..count]);
        *read += count;
        if *read >= input.len() / 2 {
            input.drain(..std::mem::take(read));
            charge.set(charge.bytes().min(input.len()));
        }
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl AsyncWrite for ChannelSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let (channel, piece) = (&self.0, &bytes[..bytes.len().min(PIECE_BYTES_MAX)]);
        let (mut contents, mut kind) = (channel.outbox.lock(), down::OUTPUT);
        if piece.len() > UNMETERED_BYTES_MAX {
            channel.delegate.register(context.waker());
            let mut state = channel.state.lock();
            let has_room =
                contents.waiting.is_empty() && contents.metered_bytes < METERED_BYTES_FULL;
            match state.output {
                Output::Discarded => return Poll::Ready(Ok(bytes.len())),
                Output::Waiting => return Poll::Pending,
                Output::Admitted => state.output = Output::Free,
                Output::Free if state.uncredited >= UNCREDITED_BYTES_MAX => return Poll::Pending,
                Output::Free if has_room => contents.metered_bytes += piece.len(),
                Output::Free => {
                    state.output = Output::Waiting;
                    contents.waiting.push(channel.lane, (channel.clone(), piece.len()));
                    return Poll::Pending;
                }
            }
            (state.uncredited, kind) = (state.uncredited + piece.len(), down::METERED_OUTPUT);
        }
        put_record(&mut contents.batch, kind, channel.lane.channel, |it| {
            it.extend_from_slice(piece)
        });
        drop(contents);
        channel.outbox.notices.announce();
        Poll::Ready(Ok(piece.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
