//! Turning away what certain nodes pass on for their clients. All else that they send is taken.
//!
//! That is each [message for clients](crate::Message::IS_FOR_CLIENTS), which then meets no handler, and each tunnel.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use stratum_host::Connection;
use stratum_types::NodeId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::Peers;

#[derive(Default)]
pub struct Distrust {
    /// Spares most messages the lock.
    is_any: AtomicBool,
    nodes: Mutex<BTreeSet<NodeId>>,
    turned_away: Mutex<BTreeSet<NodeId>>,
    has_turned_away: Notify,
}

/// A tunnel's end, which fails once its dialler is distrusted.
pub(crate) struct WhileTrusted {
    pub peers: Peers,
    pub from: NodeId,
    pub stream: Box<dyn Connection>,
}

impl Distrust {
    pub fn contains(&self, node: NodeId) -> bool {
        self.is_any.load(Relaxed) && self.nodes.lock().contains(&node)
    }

    pub fn change(&self, change: impl FnOnce(&mut BTreeSet<NodeId>)) {
        let nodes = &mut *self.nodes.lock();
        change(nodes);
        self.is_any.store(!nodes.is_empty(), Relaxed);
    }

    /// Waits until some have been turned away since the last call.
    pub async fn turned_away(&self) -> BTreeSet<NodeId> {
        while self.turned_away.lock().is_empty() {
            self.has_turned_away.notified().await;
        }
        std::mem::take(&mut self.turned_away.lock())
    }

    pub(crate) fn turns_away(&self, node: NodeId) -> bool {
        let is_distrusted = self.contains(node);
        if is_distrusted {
            self.turned_away.lock().insert(node);
            self.has_turned_away.notify_one();
        }
        is_distrusted
    }
}

impl WhileTrusted {
    fn stream(&mut self) -> io::Result<Pin<&mut dyn Connection>> {
        match self.peers.distrust().turns_away(self.from) {
            true => Err(ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut *self.stream)),
        }
    }
}

impl AsyncRead for WhileTrusted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(cx, into)
    }
}

impl AsyncWrite for WhileTrusted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
