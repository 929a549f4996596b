//! Tells whether a connection carries anything, since one message may take seconds to cross it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{ClusterName, Dial};

/// A dialer, or a connection that it has made.
#[derive(Clone)]
pub(super) struct Observed<T> {
    inner: T,
    /// Set when bytes arrive, and when a write that had to wait goes on. Any other write proves
    /// nothing, since a buffer takes it whether or not the node is there.
    has_progressed: Arc<AtomicBool>,
    is_write_waiting: bool,
}

impl<T> Observed<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, has_progressed: Arc::default(), is_write_waiting: false }
    }

    /// Whether there was any since the last call.
    pub fn take_progress(&self) -> bool {
        self.has_progressed.swap(false, Relaxed)
    }

    fn note_write(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if self.is_write_waiting && written.is_ready() {
            self.has_progressed.store(true, Relaxed);
        }
        self.is_write_waiting = written.is_pending();
        written
    }
}

impl<D: Dial> Dial for Observed<D> {
    type Connection = Observed<D::Connection>;

    async fn dial(&self, address: &str) -> io::Result<Self::Connection> {
        let connection = Observed::new(self.inner.dial(address).await?);
        Ok(Observed { has_progressed: self.has_progressed.clone(), ..connection })
    }

    fn note_failure(&self, address: &str, message: &str) {
        self.inner.note_failure(address, message);
    }

    fn cluster(&self) -> ClusterName {
        self.inner.cluster()
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Observed<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.inner).poll_read(context, buffer);
        if read.is_ready() {
            self.has_progressed.store(true, Relaxed);
        }
        read
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Observed<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.inner).poll_write(context, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.inner).poll_write_vectored(context, slices);
        self.note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
