//! Callers' certificates of version 1, which `openssl x509 -req` makes before OpenSSL 3.2, and which
//! webpki does not read. They have no extensions, so only the issuer and the dates are to be checked.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::x509::X509Version;

use crate::lists::{has_issued, key_of, parse_certificate};

/// As many as webpki allows in a path.
const INTERMEDIATES_MAX: usize = 6;

/// Takes those that one of the `authorities` vouches for, and leaves all others to `webpki`.
#[derive(Debug)]
pub(crate) struct WithVersion1 {
    pub webpki: Arc<dyn ClientCertVerifier>,
    pub authorities: Vec<CertificateDer<'static>>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl WithVersion1 {
    /// Whether a path leads from `own` to an authority. The intermediates may be in any order.
    fn is_vouched_for(&self, own: &X509Certificate, shown: &[CertificateDer], now: i64) -> bool {
        let trusted = Vec::from_iter(self.authorities.iter().flat_map(|it| parse_certificate(it)));
        let shown = shown.iter().take(INTERMEDIATES_MAX);
        let shown = Vec::from_iter(shown.flat_map(|it| parse_certificate(it)));
        let mut shown = Vec::from_iter(&shown);
        // The ends of all paths with so many intermediates. One that is cross-signed has several issuers.
        let mut ends = vec![own];
        for below in 0..=shown.len() {
            let extends_a_path = |issuer| ends.iter().any(|end| is_issuer(issuer, end));
            if trusted.iter().any(extends_a_path) {
                return true;
            }
            let (next, rest) =
                shown.into_iter().partition(|it| may_issue(it, below, now) && extends_a_path(it));
            (ends, shown) = (next, rest);
        }
        false
    }
}

/// An authority with limits on names does not count, since only webpki can judge those.
fn is_issuer(authority: &X509Certificate, of: &X509Certificate) -> bool {
    authority.subject().as_raw() == of.issuer().as_raw()
        && matches!(authority.name_constraints(), Ok(None))
        && has_issued(key_of(authority), of)
}

/// What RFC 5280 (6.1.3 and 6.1.4) asks of an intermediate that has so many others `below` it.
/// If it names purposes, they must include clients.
fn may_issue(intermediate: &X509Certificate, below: usize, now: i64) -> bool {
    let allows = |extension: &X509Extension| match extension.parsed_extension() {
        ParsedExtension::BasicConstraints(it) => {
            it.path_len_constraint.is_none_or(|most| below <= most as usize)
        }
        ParsedExtension::KeyUsage(it) => it.key_cert_sign(),
        ParsedExtension::ExtendedKeyUsage(it) => it.client_auth,
        ParsedExtension::ParseError { .. } => false,
        _ => !extension.critical,
    };
    let valid = intermediate.validity();
    intermediate.is_ca()
        && (valid.not_before.timestamp()..=valid.not_after.timestamp()).contains(&now)
        && intermediate.extensions().iter().all(allows)
}

impl ClientCertVerifier for WithVersion1 {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let Some(own) = parse_version_1(own) else {
            return self.webpki.verify_client_cert(own, intermediates, now);
        };
        let now = now.as_secs().cast_signed();
        if !self.is_vouched_for(&own, intermediates, now) {
            Err(CertificateError::UnknownIssuer.into())
        } else if now < own.validity().not_before.timestamp() {
            Err(CertificateError::NotValidYet.into())
        } else if now > own.validity().not_after.timestamp() {
            Err(CertificateError::Expired.into())
        } else {
            Ok(ClientCertVerified::assertion())
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(own) = parse_version_1(own) else {
            return self.webpki.verify_tls12_signature(message, own, signed);
        };
        (self.algorithms.mapping.iter())
            .filter(|(scheme, _)| *scheme == signed.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|it| it.verify_signature(key_of(&own), message, signed.signature()).is_ok())
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(own) = parse_version_1(own) else {
            return self.webpki.verify_tls13_signature(message, own, signed);
        };
        let key = own.public_key().raw.into();
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.webpki.root_hint_subjects()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.webpki.supported_verify_schemes()
    }
}

pub(crate) fn parse_version_1(der: &[u8]) -> Option<X509Certificate<'_>> {
    let is_plain =
        |it: &X509Certificate| it.version() == X509Version::V1 && it.extensions().is_empty();
    parse_certificate(der).ok().filter(is_plain)
}
