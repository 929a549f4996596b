//! How a client reaches nodes.

use std::io;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::{Credentials, Files};

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The default speaks plain TCP.
#[derive(Clone, Default)]
pub struct Dialer(Option<Credentials>);

impl Dialer {
    /// Speaks TLS. The files are read every second and for each new connection, so they may be
    /// replaced at any time. A connection to a node that they no longer trust carries nothing more.
    pub fn with_tls(files: Files) -> io::Result<Self> {
        let credentials = Credentials::load(files)?;
        credentials.reload_in_background()?;
        Ok(Self(Some(credentials)))
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.0.as_ref()
    }

    pub async fn dial(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.adopt(TcpStream::connect(address).await?, address).await
    }

    /// For a caller that has connected to `address` in a way of its own.
    pub async fn adopt(&self, stream: TcpStream, address: &str) -> io::Result<Box<dyn Stream>> {
        stream.set_nodelay(true)?;
        let Some(credentials) = &self.0 else { return Ok(Box::new(stream)) };
        // Files that are half replaced leave the old credentials in use, which is all that helps.
        let _ = credentials.reload();
        Ok(Box::new(Box::pin(credentials.connect(stream, address)).await?))
    }
}
