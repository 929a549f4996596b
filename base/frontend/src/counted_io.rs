//! A connection that reports what is read from it, since hyper does not say what it buffers.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use stratum_host::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// After reading this much the connection yields, so that its calls take what has come. Hyper would
/// otherwise read all that is waiting, at every connection, before any call had run.
const TURN_BYTES_MAX: usize = 64 << 10;

pub(crate) struct CountedIo<F> {
    stream: Box<dyn Connection>,
    on_read: F,
    /// Since it last had to wait, or yielded.
    turn_bytes: usize,
}

impl<F: Fn(usize)> CountedIo<F> {
    pub fn new(stream: Box<dyn Connection>, on_read: F) -> Self {
        Self { stream, on_read, turn_bytes: 0 }
    }
}

impl<F: Fn(usize) + Unpin> AsyncRead for CountedIo<F> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<Result<()>> {
        let (before, turn_bytes) = (to.filled().len(), std::mem::take(&mut self.turn_bytes));
        if turn_bytes >= TURN_BYTES_MAX {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.stream).poll_read(cx, to))?;
        let bytes = to.filled().len() - before;
        self.turn_bytes = turn_bytes + bytes;
        (self.on_read)(bytes);
        Poll::Ready(Ok(()))
    }
}

impl<F: Unpin> AsyncWrite for CountedIo<F> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, from: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, from)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        from: &[IoSlice],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, from)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
