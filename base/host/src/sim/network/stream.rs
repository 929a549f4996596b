//! One end of a connection.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::fabric::{Packet, SocketId};
use super::wake;
use crate::network::SILENCE_MAX;
use crate::sim::clock::Sleep;
use crate::sim::process::Process;

/// A larger write arrives in parts, and a loss of power can cut it short.
const PACKET_BYTES_MAX: usize = 16 << 10;
const SMALL_PACKET_BYTES_MAX: usize = 1400;

pub(super) struct Stream {
    process: Process,
    socket: SocketId,
    /// Once a packet is lost for good, nothing gets past it, and the connection times out.
    giving_up: Option<Sleep>,
}

impl Stream {
    pub fn new(process: Process, socket: SocketId) -> Self {
        Self { process, socket, giving_up: None }
    }

    /// Whether a write of this size goes nowhere.
    fn loses(&mut self, bytes: usize) -> bool {
        let world = &self.process.world;
        if self.giving_up.is_none()
            && bytes > SMALL_PACKET_BYTES_MAX
            && world.lock().network.loses_large_packets(self.socket)
        {
            self.giving_up = Some(Sleep::for_true_time(world, SILENCE_MAX));
            wake(&mut world.lock().network.socket(self.socket).reader);
        }
        self.giving_up.is_some()
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.giving_up.as_mut().is_some_and(|it| Pin::new(it).poll(context).is_ready()) {
            return Poll::Ready(Err(ErrorKind::TimedOut.into()));
        }
        let mut world = self.process.world.lock();
        if !world.is_alive(self.process.id) {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        }
        let socket = world.network.socket(self.socket);
        let (available, _) = socket.received.as_slices();
        if !available.is_empty() {
            let count = available.len().min(buffer.remaining());
            buffer.put_slice(&available[..count]);
            socket.received.drain(..count);
            socket.unread -= count;
            wake(&mut world.network.socket(self.socket.peer()).writer);
        } else if socket.reset && !socket.peer_finished {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        } else if !socket.peer_finished {
            socket.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.loses(bytes.len()) {
            return Poll::Ready(Ok(bytes.len()));
        }
        let mut world = self.process.world.lock();
        if !world.is_alive(self.process.id) || world.network.socket(self.socket).reset {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let count = bytes.len().min(world.network.room_at(self.socket.peer()));
        world.network.socket(self.socket.peer()).unread += count;
        if count == 0 && !bytes.is_empty() {
            world.network.socket(self.socket).writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        for part in bytes[..count].chunks(PACKET_BYTES_MAX) {
            world.send(self.socket, Packet::Data(part.to_vec()));
        }
        Poll::Ready(Ok(count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut world = self.process.world.lock();
        if world.is_alive(self.process.id) {
            world.send(self.socket, Packet::Finish);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let mut world = self.process.world.lock();
        if world.is_alive(self.process.id) {
            world.close(self.socket);
        }
    }
}
