//! TCP.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll};

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::{Connection, Listener, Network};

/// Room for a reconnect storm. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

pub(super) struct Tcp {
    pub source: Option<IpAddr>,
}

async fn socket_for(address: &str) -> io::Result<(TcpSocket, SocketAddr)> {
    let resolved = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?; // accepted sockets inherit it
    socket.set_reuseaddr(true)?;
    Ok((socket, resolved))
}

#[async_trait]
impl Network for Tcp {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (socket, resolved) = socket_for(address).await?;
        socket.bind(resolved).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        Ok(Box::new(socket.listen(BACKLOG)?))
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let (socket, resolved) = socket_for(address).await?;
        if let Some(source) = self.source {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        Ok(Box::new(socket.connect(resolved).await?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<(Box<dyn Connection>, String)> {
        let (stream, from) = TcpListener::accept(self).await?;
        Ok((Box::new(Accepted::Unclaimed(Some(stream.into_std()?))), from.to_string()))
    }
}

/// It joins the event loop of the thread that first uses it, not of the one that accepted it.
enum Accepted {
    Unclaimed(Option<std::net::TcpStream>),
    Claimed(TcpStream),
}

impl Accepted {
    fn claim(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        match self {
            Self::Claimed(stream) => Ok(Pin::new(stream)),
            Self::Unclaimed(stream) => {
                let stream = stream.take().ok_or(io::ErrorKind::NotConnected)?;
                *self = Self::Claimed(TcpStream::from_std(stream)?);
                self.claim()
            }
        }
    }
}

impl AsyncRead for Accepted {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_mut().claim()?.poll_read(context, into)
    }
}

impl AsyncWrite for Accepted {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().claim()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().claim()?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().claim()?.poll_shutdown(context)
    }
}
