//! rustls reads 4 KiB at a time. This makes one system call do for many such reads, and keeps no
//! buffer while the connection is idle.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::handshakes::{Progress, RECEIVED_BYTES_MAX};
use crate::invalid;

const READ_BYTES_MAX: usize = 64 << 10;

pub(crate) struct ReadAhead<S> {
    socket: S,
    ahead: Vec<u8>,
    used: usize,
    /// While the caller is a stranger, what it sends is counted and limited.
    pub handshake: Option<Arc<Progress>>,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, ahead: Vec::new(), used: 0, handshake: None }
    }

    pub fn has_more(&self) -> bool {
        !self.ahead.is_empty()
    }

    fn note_write(&self) {
        if let Some(handshake) = &self.handshake {
            handshake.is_answered.store(true, Relaxed);
        }
    }
}

impl<S: AsyncRead + Unpin> ReadAhead<S> {
    /// Apart, so that only a real read touches so much of the stack.
    #[inline(never)]
    fn poll_socket(&mut self, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES_MAX];
        let received = self.handshake.as_ref().map(|it| &it.received);
        let room = received.map_or(READ_BYTES_MAX, |it| RECEIVED_BYTES_MAX - it.load(Relaxed));
        if room == 0 {
            return Poll::Ready(Err(invalid("the handshake is too long; send fewer certificates")));
        }
        let mut read = ReadBuf::uninit(&mut space[..room]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut read))?;
        received.map(|it| it.fetch_add(read.filled().len(), Relaxed));
        self.ahead = read.filled()[hand_over(read.filled(), into)..].into();
        Poll::Ready(Ok(()))
    }
}

fn hand_over(bytes: &[u8], into: &mut ReadBuf) -> usize {
    let count = bytes.len().min(into.remaining());
    into.put_slice(&bytes[..count]);
    count
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.has_more() {
            return self.poll_socket(context, into);
        }
        self.used += hand_over(&self.ahead[self.used..], into);
        if self.used == self.ahead.len() {
            (self.ahead, self.used) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.note_write();
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.note_write();
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
