//! A TLS stream that behaves as TCP does, for as long as its other end is trusted.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::pki_types::{CertificateDer, ServerName};
use stratum_types::Principal;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::lists::parse_certificate;
use crate::read_ahead::ReadAhead;
use crate::{Credentials, Subject};

/// What it calls written has reached the socket, so a writer need never flush. In return, a write
/// that was pending must be tried again with bytes that begin the same, as `write_all` does.
pub struct Secured<S> {
    stream: TlsStream<ReadAhead<S>>,
    credentials: Credentials,
    /// Of the credentials that last accepted the other end.
    generation: u64,
    other: Subject,
    /// When the next of its certificates ends, in seconds since 1970.
    recheck_after: i64,
    /// The host that this end dialled, if it did.
    callee: Option<ServerName<'static>>,
    /// How many bytes are encrypted, but not all sent, and so not yet called written.
    unsent: usize,
}

impl<S> Secured<S> {
    pub(crate) fn new(
        stream: TlsStream<ReadAhead<S>>,
        credentials: Credentials,
        generation: u64,
        callee: Option<ServerName<'static>>,
    ) -> io::Result<Self> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let mut other = match chain {
            [] => Subject { principal: Principal::Unauthenticated, expires: i64::MAX },
            _ => credentials.trust().subject_unless_revoked(chain)?,
        };
        if let TlsStream::Server(server) = &stream
            && let Some(name) = server.get_ref().1.server_name()
        {
            other.note_server_name(name)?;
        }
        let recheck_after = next_expiry(chain, &credentials).min(other.expires);
        Ok(Self { stream, credentials, generation, other, recheck_after, callee, unsent: 0 })
    }

    /// Who is at the other end.
    pub fn principal(&self) -> &Principal {
        &self.other.principal
    }

    fn check_trust(&mut self) -> io::Result<()> {
        let generation = self.credentials.generation();
        if generation != self.generation || self.credentials.has_passed(self.recheck_after) {
            let chain = self.stream.get_ref().1.peer_certificates().unwrap_or_default();
            if !chain.is_empty() {
                self.credentials.trust().check(chain, self.callee.as_ref())?;
            }
            self.generation = generation;
            self.recheck_after = next_expiry(chain, &self.credentials).min(self.other.expires);
        }
        Ok(())
    }
}

/// A chain that was accepted may also have expired certificates, which its path does not use.
fn next_expiry(chain: &[CertificateDer], credentials: &Credentials) -> i64 {
    let certificates = chain.iter().flat_map(|it| parse_certificate(it));
    let ends = certificates.map(|it| it.validity().not_after.timestamp());
    ends.filter(|&end| !credentials.has_passed(end)).min().unwrap_or(i64::MAX)
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Secured<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.check_trust()?;
        ready!(Pin::new(&mut self.stream).poll_read(context, into))?;
        // rustls gives a record at a time, where TCP gives all that has come, and callers batch by
        // what one read gives. An error is left for the next read to meet again.
        while into.remaining() > 0 && self.stream.get_ref().0.has_more() {
            let before = into.filled().len();
            let more = Pin::new(&mut self.stream).poll_read(context, into);
            if !matches!(more, Poll::Ready(Ok(()))) || into.filled().len() == before {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Secured<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.check_trust()?;
        if self.unsent == 0 {
            self.unsent = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, parts))?;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        let written = self.unsent.min(parts.iter().map(|part| part.len()).sum());
        self.unsent -= written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
