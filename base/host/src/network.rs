//! Byte streams between machines.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use stratum_types::Principal;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Drain;

/// A dialled connection fails as timed out once the other machine has taken nothing for this long,
/// be it data or probes. TCP would try for a quarter of an hour, though a new one may well work.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(10);

/// TCP, with or without TLS, or a simulation of it. Addresses are `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Listens, and closes at once each connection that would eat into the spare files.
    async fn listen_sparing(&self, address: &str, _: Spare) -> io::Result<Box<dyn Listener>> {
        self.listen(address).await
    }

    /// Listens for the clients of a protocol that has passwords, which may stand in for certificates.
    async fn listen_for_logins(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.listen_sparing(address, Spare::FROM_CLIENTS).await
    }

    /// Listens for operators, who are served over HTTP/1.1.
    async fn listen_for_operators(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.listen_sparing(address, Spare::FROM_OPERATORS).await
    }

    /// Fails at once if nothing listens there, and may hang if the way there is cut.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>>;

    /// The first half of `connect`, for a caller that must know who answers.
    async fn reach(&self, address: &str) -> io::Result<Handshake> {
        self.connect(address).await.map(without_handshake)
    }
}

#[async_trait]
pub trait Listener: Send + Sync {
    /// The next connection, and the address that it came from.
    async fn accept(&mut self) -> io::Result<(Handshake, String)>;

    /// If files were short when the last connection came: how many one caller should then have at
    /// most, so that the rest are left for others.
    fn ration(&self) -> Option<usize> {
        None
    }

    /// Of the last connection that came.
    fn drain(&self) -> Drain {
        Drain::NEVER
    }

    /// Whether a port for clients would have kept the last connection that came.
    fn has_files_for_clients(&self) -> bool {
        true
    }
}

/// Gives a connection once the other end has proved who it is. That end may take its time, so
/// await it in the connection's own task.
pub type Handshake = BoxFuture<'static, io::Result<(Box<dyn Connection>, Principal)>>;

pub fn without_handshake(stream: Box<dyn Connection>) -> Handshake {
    Box::pin(std::future::ready(Ok((stream, Principal::Anyone))))
}

/// Delivers bytes in order, without waiting to fill a packet. Dropping it closes it.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

/// The part of the process's limit on open files that one port's connections may not take. A node
/// that cannot open a file must leave its logs, so no flood of clients may bring it to that.
#[derive(Clone, Copy)]
pub struct Spare {
    pub(crate) sixty_fourths: u64,
}

impl Spare {
    pub(crate) const NOTHING: Self = Self { sixty_fourths: 0 };
    /// Least of all, but that port too needs no certificate to take a file for a moment.
    pub const FROM_PEERS: Self = Self { sixty_fourths: 3 };
    /// Less than clients leave, so that a flooded node can still be asked how it is.
    pub const FROM_OPERATORS: Self = Self { sixty_fourths: 4 };
    pub const FROM_CLIENTS: Self = Self { sixty_fourths: 5 };
    /// With fewer left, every port has a [ration](Listener::ration).
    pub(crate) const BEFORE_RATIONING: Self = Self { sixty_fourths: 6 };

    pub(crate) fn taken_from(self, files: u64) -> u64 {
        files - files / 64 * self.sixty_fourths
    }
}
