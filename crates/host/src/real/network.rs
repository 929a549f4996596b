//! TCP.

use std::io;
use std::net::{IpAddr, SocketAddr};

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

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
        Ok((Box::new(stream), from.to_string()))
    }
}
