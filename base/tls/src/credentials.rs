//! One party's certificate and key, and whom it trusts.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::thread;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use rustls::{ClientConnection, StreamOwned};
use stratum_types::Principal;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::handshakes::Progress;
use crate::read_ahead::ReadAhead;
use crate::revocations::Revocations;
use crate::trust::Trust;
use crate::{Files, Pems, Secured, Subject, invalid, unix_seconds};

pub type BlockingStream<S> = StreamOwned<ClientConnection, S>;

/// Clones share them.
#[derive(Clone)]
pub struct Credentials {
    shared: Arc<Shared>,
    needs_certificates: bool,
    prefers_http1: bool,
}

struct Shared {
    files: Files,
    /// Where a node is reached.
    host: Option<ServerName<'static>>,
    trust: ArcSwap<Trust>,
    /// Or a slow reload could put older files in the place of newer ones.
    reloading: Mutex<()>,
    /// Counts the changes to `trust`, so that a stream sees cheaply that there was none.
    generation: AtomicU64,
    /// The time of the last reload, which is clock enough to see that a certificate has expired.
    unix_seconds: AtomicI64,
}

impl Credentials {
    /// A client's. Whether its certificate is any good is left for nodes to say.
    pub fn load(files: Files) -> io::Result<Self> {
        Self::load_with(files, None)
    }

    /// Those of the node at `address`. It takes no certificate that its peers would refuse.
    pub fn load_for_node(files: Files, address: &str) -> io::Result<Self> {
        Self::load_with(files, Some(name_in(address)?))
    }

    fn load_with(files: Files, host: Option<ServerName<'static>>) -> io::Result<Self> {
        let trust = Trust::new(files.read()?, &[], true).and_then(|it| it.fit_for(host.as_ref()));
        let trust = trust.map_err(|why| unusable(&files, why))?;
        let shared = Arc::new(Shared {
            files,
            host,
            trust: ArcSwap::from_pointee(trust),
            reloading: Mutex::default(),
            generation: AtomicU64::new(0),
            unix_seconds: AtomicI64::new(unix_seconds()),
        });
        Ok(Self { shared, needs_certificates: true, prefers_http1: false })
    }

    /// The same, but it also answers callers with no certificate, as [`Principal::Unauthenticated`].
    /// A certificate that is shown must still be good.
    pub fn with_optional_certificates(self) -> Self {
        Self { needs_certificates: false, ..self }
    }

    /// The same, for a port that speaks only HTTP/1.1. Others choose HTTP/2 if a caller offers both.
    pub fn preferring_http1(self) -> Self {
        Self { prefers_http1: true, ..self }
    }

    /// Reads the files again, and says whether they had changed. The revocation lists and the other
    /// files are taken apart, and after an error in either, the old ones of that kind stay in use.
    /// Open streams whose other end is no longer trusted fail when next used. Whatever has been
    /// revoked stays so.
    pub fn reload(&self) -> io::Result<bool> {
        let _reloading = self.shared.reloading.lock();
        self.shared.unix_seconds.store(unix_seconds(), Relaxed);
        let (lists, old) = (self.shared.files.read_lists(), self.pems());
        let crl = lists.as_ref().unwrap_or(&old.crl).clone();
        let adopt = |pems| self.adopt(pems, lists.is_ok());
        let adopted = self.shared.files.read_beside(crl.clone()).and_then(adopt);
        if adopted.is_err() {
            adopt(Pems { crl, ..old })?;
        }
        lists
            .map_err(|why| invalid(format!("{why}. Until then only root and nodes can connect")))?;
        adopted
    }

    /// Reloads every second, until the last clone is dropped.
    pub(crate) fn reload_in_background(&self) -> io::Result<()> {
        let shared = Arc::downgrade(&self.shared);
        let follow = move || {
            while let Some(shared) = shared.upgrade() {
                let _ = Self { shared, needs_certificates: true, prefers_http1: false }.reload();
                thread::sleep(Duration::from_secs(1));
            }
        };
        thread::Builder::new().name("certificates".into()).spawn(follow).map(drop)
    }

    fn adopt(&self, pems: Pems, is_list_readable: bool) -> io::Result<bool> {
        let (Shared { files, host, .. }, old) = (&*self.shared, self.trust());
        let is_same = pems == old.pems && is_list_readable == old.is_list_readable;
        if is_same && !self.has_passed(old.good_until) {
            return Ok(false);
        }
        let host = host.as_ref().filter(|_| pems.cert != old.pems.cert);
        let new = Trust::new(pems, &[&old.revocations], is_list_readable);
        let new = new.and_then(|it| it.fit_for(host)).map_err(|why| unusable(files, why))?;
        if new.own.principal != old.own.principal {
            return Err(unusable(files, invalid(format!("it is of {}", new.own.principal))));
        }
        self.replace_trust(new);
        Ok(true)
    }

    fn replace_trust(&self, new: Trust) {
        self.shared.trust.store(Arc::new(new));
        self.shared.generation.fetch_add(1, Release);
    }

    /// Writes down all that it knows to be revoked, for after a restart.
    pub fn record_revocations(&self, file: &Path) -> io::Result<()> {
        self.trust().revocations.save(file)
    }

    /// Adds what was recorded there, if anything. It must not run beside [`reload`](Self::reload).
    pub fn recall_revocations(&self, file: &Path) -> io::Result<()> {
        let (old, recorded) = (self.trust(), Revocations::load(file)?);
        let earlier = [&recorded, &old.revocations];
        self.replace_trust(Trust::new(self.pems(), &earlier, old.is_list_readable)?);
        Ok(())
    }

    /// It grows whenever the revocations may have changed, and is zero while there are none.
    pub fn revocations_version(&self) -> u64 {
        let version = self.generation() + 1;
        if self.trust().revocations.is_empty() { 0 } else { version }
    }

    /// How many revocations have gone from the files.
    pub fn unlisted_revocations(&self) -> usize {
        self.shared.trust.load().revocations.unlisted
    }

    pub fn files(&self) -> &Files {
        &self.shared.files
    }

    fn pems(&self) -> Pems {
        self.trust().pems.clone()
    }

    pub fn own(&self) -> Subject {
        self.shared.trust.load().own.clone()
    }

    /// Answers a caller. It has no time limit of its own.
    pub async fn accept<S>(&self, stream: S) -> io::Result<Secured<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.answer(stream, None).await
    }

    pub(crate) async fn answer<S>(
        &self,
        stream: S,
        progress: Option<Arc<Progress>>,
    ) -> io::Result<Secured<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let mut stream = ReadAhead::new(stream);
        stream.handshake = progress;
        let hello = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let (generation, trust) = (self.generation(), self.trust());
        let answering =
            if self.needs_certificates { &trust.answering } else { &trust.answering_anyone };
        let config = if self.prefers_http1 { &answering.http1 } else { &answering.http2 };
        let mut stream = hello.into_stream(config.clone()).await?;
        stream.get_mut().0.handshake = None;
        Secured::new(stream.into(), self.clone(), generation, None)
    }

    /// Calls the node at `address`, as `host:port`. Its certificate must name that host.
    pub async fn connect<S>(&self, stream: S, address: &str) -> io::Result<Secured<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let (name, generation) = (name_in(address)?, self.generation());
        let connector = TlsConnector::from(self.trust().calling.clone());
        let stream = connector.connect(name.clone(), ReadAhead::new(stream)).await?;
        self.check_callee(stream.get_ref().1, address)?;
        Secured::new(stream.into(), self.clone(), generation, Some(name))
    }

    /// As [`connect`](Self::connect), for one short exchange: the node is checked only now.
    pub fn connect_blocking<S: io::Read + io::Write>(
        &self,
        mut stream: S,
        address: &str,
    ) -> io::Result<BlockingStream<S>> {
        let config = self.trust().calling.clone();
        let mut connection = ClientConnection::new(config, name_in(address)?).map_err(invalid)?;
        connection.complete_io(&mut stream)?;
        self.check_callee(&connection, address)?;
        Ok(StreamOwned::new(connection, stream))
    }

    /// What the handshake has left to check: that the certificate is a node's, and not revoked.
    fn check_callee(&self, connection: &ClientConnection, address: &str) -> io::Result<()> {
        let chain = connection.peer_certificates().unwrap_or_default();
        match self.trust().subject_unless_revoked(chain)?.principal {
            Principal::Node(_) => Ok(()),
            other => Err(invalid(format!("{address} is no node: its certificate is of {other}"))),
        }
    }

    pub(crate) fn trust(&self) -> Arc<Trust> {
        self.shared.trust.load_full()
    }

    /// Read this before [`trust`](Self::trust), which is then at least as new.
    pub(crate) fn generation(&self) -> u64 {
        self.shared.generation.load(Acquire)
    }

    pub(crate) fn has_passed(&self, unix_seconds: i64) -> bool {
        self.shared.unix_seconds.load(Relaxed) > unix_seconds
    }
}

fn name_in(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
        .map_err(|_| invalid(format!("write {address:?} as host:port")))
}

fn unusable(files: &Files, why: io::Error) -> io::Error {
    invalid(format!("cannot use the certificate {}: {why}", files.cert.display()))
}
