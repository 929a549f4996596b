//! The certificates that have been revoked, as far as a party has ever been told.
//!
//! rustls knows only the lists that it is given, and of those only the first of each authority. But
//! a list may be lost, or replaced by an older one, and a stolen key must not work again for that.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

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

    pub fn load(file: &Path) -> io::Result<Self> {
        let parse = |line: &str| {
            let (issuer, serial) = line.split_once(' ')?;
            from_hex(issuer).zip(from_hex(serial))
        };
        let all = match fs::read_to_string(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(BTreeSet::new()),
            text => text.ok().and_then(|text| text.lines().map(parse).collect()),
        };
        all.map(Self).ok_or_else(|| {
            let file = file.display();
            invalid(format!("cannot read {file}; see that `ca.crl` is whole, and then remove this"))
        })
    }

    /// A line for each, in hex.
    pub fn save(&self, file: &Path) -> io::Result<()> {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let lines = self.0.iter().map(|(by, serial)| format!("{} {}\n", hex(by), hex(serial)));
        let draft = file.with_added_extension("draft");
        // A file whose sync may have failed is never written to again.
        let _ = fs::remove_file(&draft);
        let mut written = File::create_new(&draft)?;
        written.write_all(String::from_iter(lines).as_bytes())?;
        written.sync_all()?;
        fs::rename(draft, file)?;
        File::open(file.parent().ok_or(ErrorKind::NotFound)?)?.sync_all()
    }

    pub fn count(&self) -> usize {
        self.0.len()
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

fn from_hex(text: &str) -> Option<Vec<u8>> {
    (0..text.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok())
        .collect()
}
