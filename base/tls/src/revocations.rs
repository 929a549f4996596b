//! The certificates that have been revoked, as far as a party has ever been told.
//!
//! rustls knows only the lists that it is given, and of those only the first of each authority. But
//! a list may be lost, or replaced by an older one, and a stolen key must not work again for that.

use std::collections::BTreeSet;
use std::io;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::invalid;
use crate::trust::sections;

/// Each is the name of an issuer, and a serial number.
#[derive(Default)]
pub(crate) struct Revocations(BTreeSet<(Vec<u8>, Vec<u8>)>);

/// Those in the text of a `ca.crl`, which is empty if there is no such file.
pub(crate) fn lists_in(pem: &str) -> io::Result<Vec<CertificateRevocationListDer<'static>>> {
    if pem.is_empty() { Ok(Vec::new()) } else { sections(pem, "the revocation list") }
}

impl Revocations {
    pub fn on(lists: &[CertificateRevocationListDer]) -> io::Result<Self> {
        let mut all = BTreeSet::new();
        for list in lists {
            let (_, list) = parse_x509_crl(list).map_err(invalid)?;
            let serials = list.iter_revoked_certificates().map(|it| it.raw_serial().to_vec());
            all.extend(serials.map(|serial| (list.issuer().as_raw().to_vec(), serial)));
        }
        Ok(Self(all))
    }

    pub fn serials_of(&self, issuer: &[u8]) -> impl Iterator<Item = &[u8]> {
        self.0.iter().filter(move |(by, _)| by == issuer).map(|(_, serial)| &serial[..])
    }

    /// Says how many of the `earlier` ones were missing.
    pub fn add(&mut self, earlier: &Self) -> usize {
        earlier.0.iter().filter(|&revoked| self.0.insert(revoked.clone())).count()
    }

    pub fn check(&self, chain: &[CertificateDer]) -> io::Result<()> {
        let is_revoked = |certificate: &CertificateDer| {
            parse_x509_certificate(certificate).is_ok_and(|(_, it)| {
                self.0.contains(&(it.issuer().as_raw().into(), it.raw_serial().into()))
            })
        };
        match !self.0.is_empty() && chain.iter().any(is_revoked) {
            true => Err(invalid("the certificate has been revoked")),
            false => Ok(()),
        }
    }
}
