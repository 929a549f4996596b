//! Byte streams between machines.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

/// TCP, or a simulation of it. Addresses are `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Fails at once if nothing listens there, and may hang if the way there is cut.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>>;
}

#[async_trait]
pub trait Listener: Send + Sync {
    /// The next connection, and the address that it came from.
    async fn accept(&mut self) -> io::Result<(Box<dyn Connection>, String)>;
}

/// Delivers bytes in order, without waiting to fill a packet. Dropping it closes it.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}
