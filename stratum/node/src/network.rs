//! The node's network. All of its ports and calls go through it, so either all have TLS or none.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use stratum_host::real::Tcp;
use stratum_host::{Connection, Handshake, Host, Listener, Network, Spare, Task};
use stratum_tls::{Credentials, HandshakeLimits, Handshakes, Secured, Source};
use stratum_types::Principal;
use tokio::sync::watch;

use super::config::{Config, Port, cores, open_files_max};

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// For all ports together. It is room for 12,000 silent callers, or 5,000 who have been answered.
const HANDSHAKES_BYTES_MAX: usize = 96 << 20;
const RELOAD_EVERY: Duration = Duration::from_secs(1);
/// In the data folder: every revocation that the node has read.
const REVOKED: &str = "revoked";

/// The node's own, if it has TLS. If not, it may listen only on loopback, or when told to.
pub(super) async fn credentials(
    config: &Config,
    insecure: bool,
) -> anyhow::Result<Option<Credentials>> {
    let Some(files) = &config.tls else {
        let address = config.listen_address(Port::Peer);
        let is_local = tokio::net::lookup_host(&address).await?.all(|it| it.ip().is_loopback());
        ensure!(
            is_local || insecure,
            "without TLS, whoever reaches {address} could read and change everything; add [tls] \
             to the config (see `stratum certs`), or pass --insecure"
        );
        return Ok(None);
    };
    let credentials = Credentials::load_for_node(files.clone(), &config.address(Port::Peer))?;
    let (holder, file) = (credentials.own().principal, files.cert.display());
    ensure!(
        holder == Principal::Node(config.node),
        "{file} is the certificate of {holder}; make {}'s with `stratum certs node`",
        config.node
    );
    Ok(Some(credentials))
}

/// Call it before any port is open. No revocation is then forgotten, whatever becomes of its list.
/// `failure` says why the files cannot be used, while that is so.
pub(super) fn keep_current(
    host: &Host,
    credentials: Credentials,
    data: &Path,
    failure: watch::Sender<Option<String>>,
) -> io::Result<Task> {
    let record = data.join(REVOKED);
    credentials.recall_revocations(&record)?;
    warn_of_unlisted(&credentials);
    let recording = keep_recording(host.clone(), credentials.clone(), record);
    let reloading = keep_reloading(host.clone(), credentials, failure);
    Ok(host.spawn(async { _ = futures::future::join(recording, reloading).await }))
}

/// It goes on beside the reloading, so that a disk that hangs holds up no revocation.
async fn keep_recording(host: Host, credentials: Credentials, record: PathBuf) {
    let (mut recorded, mut has_warned) = (0, false);
    loop {
        let (version, same, record) =
            (credentials.revocations_version(), credentials.clone(), record.clone());
        if version > recorded {
            match host.unblock(move || same.record_revocations(&record)).await {
                Ok(()) => (recorded, has_warned) = (version, false),
                Err(_) if has_warned => {}
                Err(why) => {
                    tracing::warn!("cannot note revocations in the data folder yet: {why}");
                    has_warned = true;
                }
            }
        }
        host.tick(RELOAD_EVERY).await;
    }
}

fn warn_of_unlisted(credentials: &Credentials) {
    if let unlisted @ 1.. = credentials.unlisted_revocations() {
        tracing::warn!(
            "the revocation list has lost {unlisted} entries; they hold on this node, but would \
             not on a new one, so copy the whole list of each authority"
        );
    }
}

/// Picks up new files. Ones that cannot be used leave the old in use.
async fn keep_reloading(
    host: Host,
    credentials: Credentials,
    failure: watch::Sender<Option<String>>,
) {
    let expires = host.metrics().gauge("certificate_expiry_seconds", "When it expires, since 1970");
    loop {
        expires.set(credentials.own().expires);
        host.tick(RELOAD_EVERY).await;
        let same = credentials.clone();
        let reloaded = host.unblock(move || same.reload()).await.map_err(|it| it.to_string());
        match &reloaded {
            Ok(true) => {
                tracing::info!("reloaded the certificates");
                warn_of_unlisted(&credentials);
            }
            Err(why) if failure.borrow().as_ref() != Some(why) => {
                tracing::warn!("keeping the old certificates: {why}");
            }
            _ => {}
        }
        failure.send_replace(reloaded.err());
    }
}

/// With credentials, it speaks only TLS.
pub fn over(tcp: Tcp, credentials: Option<Credentials>) -> Box<dyn Network> {
    with_passwords(tcp, credentials, false)
}

pub(super) fn with_passwords(
    tcp: Tcp,
    credentials: Option<Credentials>,
    passwords_replace_certificates: bool,
) -> Box<dyn Network> {
    let Some(credentials) = credentials else { return Box::new(tcp) };
    let handshakes = handshakes();
    Box::new(Tls { plain: tcp, credentials, handshakes, passwords_replace_certificates })
}

/// Strangers get a quarter of the cores, and half of the open files, at most.
fn handshakes() -> Handshakes {
    let threads = (cores() / 4).clamp(1, 4);
    Handshakes::new(HandshakeLimits {
        threads,
        count_max: open_files_max() / 2,
        bytes_max: HANDSHAKES_BYTES_MAX,
    })
}

struct Tls {
    plain: Tcp,
    credentials: Credentials,
    handshakes: Handshakes,
    passwords_replace_certificates: bool,
}

struct TlsPort {
    plain: Box<dyn Listener>,
    id: u64,
    credentials: Credentials,
    handshakes: Handshakes,
}

impl Tls {
    fn secure(&self, credentials: Credentials, plain: Box<dyn Listener>) -> Box<dyn Listener> {
        let handshakes = self.handshakes.clone();
        Box::new(TlsPort { plain, id: rand::random(), credentials, handshakes })
    }
}

#[async_trait]
impl Network for Tls {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(self.secure(self.credentials.clone(), self.plain.listen(address).await?))
    }

    async fn listen_sparing(&self, address: &str, spare: Spare) -> io::Result<Box<dyn Listener>> {
        Ok(self.secure(self.credentials.clone(), self.plain.listen_sparing(address, spare).await?))
    }

    async fn listen_for_logins(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let mut credentials = self.credentials.clone();
        if self.passwords_replace_certificates {
            credentials = credentials.with_optional_certificates();
        }
        Ok(self.secure(credentials, self.plain.listen_for_logins(address).await?))
    }

    async fn listen_for_operators(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let credentials = self.credentials.clone().preferring_http1();
        Ok(self.secure(credentials, self.plain.listen_for_operators(address).await?))
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        Ok(self.reach(address).await?.await?.0)
    }

    async fn reach(&self, address: &str) -> io::Result<Handshake> {
        let stream = self.plain.connect(address).await?;
        let (credentials, address) = (self.credentials.clone(), address.to_owned());
        Ok(handshake(async move { credentials.connect(stream, &address).await }))
    }
}

#[async_trait]
impl Listener for TlsPort {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        let (plain, from) = self.plain.accept().await?;
        let (credentials, handshakes) = (self.credentials.clone(), self.handshakes.clone());
        let address = from.parse().ok().as_ref().map(SocketAddr::ip);
        let source = Source { listener: self.id, address };
        let ration = self.ration();
        let securing = async move {
            ration.into_iter().for_each(|few| handshakes.make_room(few));
            handshakes.accept(credentials, plain.await?.0, source).await
        };
        Ok((handshake(securing), from))
    }

    fn ration(&self) -> Option<usize> {
        self.plain.ration()
    }

    fn has_files_for_clients(&self) -> bool {
        self.plain.has_files_for_clients()
    }
}

fn handshake(
    securing: impl Future<Output = io::Result<Secured<Box<dyn Connection>>>> + Send + 'static,
) -> Handshake {
    Box::pin(async move {
        let secured = tokio::time::timeout(HANDSHAKE_TIME_MAX, securing).await;
        let stream = secured.map_err(|_| ErrorKind::TimedOut)??;
        let principal = stream.principal().clone();
        Ok((Box::new(stream) as Box<dyn Connection>, principal))
    })
}
