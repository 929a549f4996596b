//! One reading of a party's files, made ready for rustls.

use std::io;
use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, Der, PrivateKeyDer, ServerName, TrustAnchor, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CipherSuite, ClientConfig, InconsistentKeys, RootCertStore, ServerConfig};
use x509_parser::certificate::X509Certificate;

use crate::callers::Callers;
use crate::files::Pems;
use crate::lists::{has_issued, key_of, lists_in, parse_certificate};
use crate::revocations::Revocations;
use crate::version_1::{WithVersion1, parse_version_1};
use crate::{Subject, invalid, unix_seconds};

/// It has no key, and stands in once every authority has expired, since rustls needs one.
const NOBODY: TrustAnchor = TrustAnchor {
    subject: Der::from_slice(&[]),
    subject_public_key_info: Der::from_slice(&[]),
    name_constraints: None,
};

pub(crate) struct Trust {
    pub pems: Pems,
    /// It expires with whatever vouches for it.
    pub own: Subject,
    /// When the next of its authorities ends, in seconds since 1970. It must then be made anew.
    pub good_until: i64,
    pub revocations: Arc<Revocations>,
    /// If not, `pems` has the last lists that were.
    pub is_list_readable: bool,
    pub calling: Arc<ClientConfig>,
    pub answering: Answering,
    /// The same, for a port whose callers may show no certificate.
    pub answering_anyone: Answering,
    callers: Arc<dyn ClientCertVerifier>,
    callees: Arc<WebPkiServerVerifier>,
}

pub(crate) struct Answering {
    /// Each offers both versions of HTTP, and prefers the one that it is named for.
    pub http2: Arc<ServerConfig>,
    pub http1: Arc<ServerConfig>,
}

impl Trust {
    /// No error quotes the files, since a key may have been put in the wrong one.
    pub fn new(pems: Pems, earlier: &[&Revocations], is_list_readable: bool) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        let authorities = sections::<CertificateDer>(&pems.ca, "the CA's file")?;
        let (now, end_of) = (unix_seconds(), |it: &CertificateDer| end_among(it, &authorities));
        let in_date = Vec::from_iter(authorities.iter().filter(|it| end_of(it) >= now).cloned());
        let good_until = in_date.iter().map(end_of).min().unwrap_or(i64::MAX);
        for authority in &in_date {
            roots.add(authority.clone()).map_err(invalid)?;
        }
        if roots.is_empty() {
            roots.roots.push(NOBODY);
        }
        // OpenSSL takes lists from among the authorities too, so people put them there.
        let beside = lists_in(&pems.ca).map_err(|why| invalid(format!("the CA's file: {why}")))?;
        let lists = [beside, lists_in(&pems.crl)?].concat();
        let revocations = Arc::new(Revocations::new(&lists, &authorities, earlier)?);
        let chain = sections::<CertificateDer>(&pems.cert, "the certificate's file")?;
        let key = sections::<PrivateKeyDer>(&pems.key, "the key's file")?.swap_remove(0);

        let (roots, provider) = (Arc::new(roots), provider());
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(invalid)?;
        let algorithms = provider.signature_verification_algorithms;
        let callers = Arc::new(WithVersion1 { webpki: callers, authorities: in_date, algorithms });
        let callees = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(invalid)?;

        let own = certified_key(&chain, &key, &provider)
            .map_err(|why| invalid(format!("the key does not suit the certificate: {why}")))?;
        let own = Arc::new(SingleCertAndKey::from(own));
        let mut calling = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(invalid)?
            .with_webpki_verifier(callees.clone())
            .with_client_cert_resolver(own.clone());
        // Our own ports do not ask for this, but an etcd that keeps a log does.
        calling.alpn_protocols = vec![b"h2".into()];
        // A resumed session shows no certificate, so it would outlive expiry and revocation.
        calling.resumption = Resumption::disabled();
        let answering = |needs_certificate| {
            let (webpki, revocations) = (callers.clone(), revocations.clone());
            let newcomers = Callers { webpki, revocations, is_list_readable, needs_certificate };
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()
                .map_err(invalid)?
                .with_client_cert_verifier(Arc::new(newcomers))
                .with_cert_resolver(own.clone());
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            let offering = |protocols: [&[u8]; 2]| {
                let mut config = config.clone();
                config.alpn_protocols = protocols.map(Vec::from).into();
                Arc::new(config)
            };
            let (http2, http1) = (offering([b"h2", b"http/1.1"]), offering([b"http/1.1", b"h2"]));
            io::Result::Ok(Answering { http2, http1 })
        };
        let (answering, answering_anyone) = (answering(true)?, answering(false)?);
        let above = chain[1..].iter().chain(&authorities).flat_map(|it| parse_certificate(it));
        let above = Vec::from_iter(above);
        let expires = end_of_path(&parse_certificate(&chain[0])?, &Vec::from_iter(&above));
        Ok(Self {
            own: Subject { expires, ..Subject::of(&chain[0])? },
            good_until,
            revocations,
            is_list_readable,
            calling: Arc::new(calling),
            answering,
            answering_anyone,
            pems,
            callers,
            callees,
        })
    }

    /// Fails if peers who trust the same would refuse this certificate from the node at `host`.
    pub fn fit_for(self, host: Option<&ServerName>) -> io::Result<Self> {
        if host.is_some() {
            let chain = sections(&self.pems.cert, "the certificate's file")?;
            self.check(&chain, None).and(self.check(&chain, host))?;
        }
        Ok(self)
    }

    /// For a chain that has passed a handshake.
    pub fn subject_unless_revoked(&self, chain: &[CertificateDer]) -> io::Result<Subject> {
        let (own, rest) = chain.split_first().ok_or_else(|| invalid("no certificate was shown"))?;
        self.revocations.check(own, rest).map_err(invalid)?;
        Subject::of(own)
    }

    /// Whether a handshake would accept this chain now: from a caller, or from the `callee`.
    pub fn check(&self, chain: &[CertificateDer], callee: Option<&ServerName>) -> io::Result<()> {
        let (own, rest) = chain.split_first().ok_or_else(|| invalid("no certificate was shown"))?;
        let now = UnixTime::now();
        let checked = match callee {
            Some(name) => self.callees.verify_server_cert(own, rest, name, &[], now).map(drop),
            None => self.callers.verify_client_cert(own, rest, now).map(drop),
        };
        checked.and_then(|()| self.revocations.check(own, rest)).map_err(invalid)
    }
}

/// rustls ignores the dates of whatever it is told to trust. That suits a root, whose dates are only its
/// own word. An intermediate's are its issuer's.
fn end_among(authority: &CertificateDer, all: &[CertificateDer]) -> i64 {
    let is_root = |it: &X509Certificate| it.subject().as_raw() == it.issuer().as_raw();
    let all = Vec::from_iter(all.iter().filter_map(|it| parse_certificate(it).ok()));
    let has_roots_key =
        |other: &X509Certificate| all.iter().any(|it| is_root(it) && key_of(it) == key_of(other));
    let intermediates = Vec::from_iter(all.iter().filter(|it| !has_roots_key(it)));
    let own = parse_certificate(authority).ok().filter(|it| !is_root(it));
    own.map_or(i64::MAX, |it| end_of_path(&it, &intermediates))
}

/// Of the path from `lowest` through the `others` that lasts longest.
fn end_of_path(lowest: &X509Certificate, others: &[&X509Certificate]) -> i64 {
    let (issuers, rest): (Vec<_>, Vec<_>) = others.iter().copied().partition(|it| {
        it.subject().as_raw() == lowest.issuer().as_raw() && has_issued(key_of(it), lowest)
    });
    let above = issuers.iter().map(|it| end_of_path(it, &rest)).max();
    lowest.validity().not_after.timestamp().min(above.unwrap_or(i64::MAX))
}

fn certified_key(
    chain: &[CertificateDer<'static>],
    key: &PrivateKeyDer,
    provider: &CryptoProvider,
) -> Result<CertifiedKey, rustls::Error> {
    let Some(own) = parse_version_1(&chain[0]) else {
        return CertifiedKey::from_der(chain.into(), key.clone_key(), provider);
    };
    let key = provider.key_provider.load_private_key(key.clone_key())?;
    match key.public_key().is_some_and(|it| *it == *own.public_key().raw) {
        true => Ok(CertifiedKey::new(chain.into(), key)),
        false => Err(InconsistentKeys::KeyMismatch.into()),
    }
}

/// The same provider becomes the process's default, for the libraries that make their own configs.
fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let _ = provider.clone().install_default();
    Arc::new(provider)
}

/// There is at least one.
pub(crate) fn sections<T: PemObject>(pem: &str, what: &str) -> io::Result<Vec<T>> {
    let sections = T::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>().ok();
    sections
        .filter(|sections| !sections.is_empty())
        .ok_or_else(|| invalid(format!("{what} does not hold what it should, in PEM")))
}
