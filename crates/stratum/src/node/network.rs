//! The node's network. All of its ports and calls go through it, so either all have TLS or none.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use stratum_host::real::Tcp;
use stratum_host::{Connection, Handshake, Host, Listener, Network, Spare};
use stratum_tls::{Credentials, Secured};
use stratum_types::Principal;

use super::config::{Config, Port};

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
const RELOAD_EVERY: Duration = Duration::from_secs(1);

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

/// Picks up new files. Ones that cannot be used leave the old in use.
pub(super) async fn keep_reloading(host: Host, credentials: Credentials) {
    let expires = host.metrics().gauge("certificate_expiry_seconds", "When it expires, since 1970");
    let mut last_complaint = None;
    loop {
        expires.set(credentials.own().expires);
        host.sleep(RELOAD_EVERY).await;
        let credentials = credentials.clone();
        let reloaded =
            host.unblock(move || credentials.reload()).await.map_err(|it| it.to_string());
        match &reloaded {
            Ok(true) => tracing::info!("reloaded the certificates"),
            Err(why) if last_complaint.as_ref() != Some(why) => {
                tracing::warn!("keeping the old certificates: {why}");
            }
            _ => {}
        }
        last_complaint = reloaded.err();
    }
}

/// With credentials, it speaks only TLS.
pub fn over(tcp: Tcp, credentials: Option<Credentials>) -> Box<dyn Network> {
    match credentials {
        Some(credentials) => Box::new(Tls { plain: tcp, credentials }),
        None => Box::new(tcp),
    }
}

struct Tls<T> {
    plain: T,
    credentials: Credentials,
}

#[async_trait]
impl Network for Tls<Tcp> {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let plain = self.plain.listen(address).await?;
        Ok(Box::new(Tls { plain, credentials: self.credentials.clone() }))
    }

    async fn listen_sparing(&self, address: &str, spare: Spare) -> io::Result<Box<dyn Listener>> {
        let plain = self.plain.listen_sparing(address, spare).await?;
        Ok(Box::new(Tls { plain, credentials: self.credentials.clone() }))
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
impl Listener for Tls<Box<dyn Listener>> {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        let ((plain, from), credentials) = (self.plain.accept().await?, self.credentials.clone());
        Ok((handshake(async move { credentials.accept(plain.await?.0).await }), from))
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
