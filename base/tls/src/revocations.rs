//! The certificates that have been revoked, as far as a party has ever been told.
//!
//! rustls is given no lists. It cannot read those of version 1, and of several with one issuer's
//! name it uses only the first. Also, a list may be lost or replaced by an older one, and a stolen
//! key must not work again for that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use stratum_types::small_file;
use x509_parser::certificate::X509Certificate;

use crate::invalid;
use crate::lists::{has_issued, has_listed, key_of, parse_certificate, parse_list, serials_on};

/// Whose certificate a serial number means.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Issuer {
    name: Vec<u8>,
    /// The key that signed the list, since an authority and its successor may have one name. If the
    /// key is unknown, as for an intermediate that only clients show, the name decides.
    key: Option<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Revocations {
    by_serial: BTreeMap<Vec<u8>, BTreeSet<Issuer>>,
    /// Of the authorities that are revoked and yet among the trusted. No chain need show those.
    revoked_keys: Vec<Vec<u8>>,
    /// How many were read earlier, and are no longer on the lists.
    pub unlisted: usize,
}

impl Revocations {
    /// Those on the `lists`, and all of the `earlier` ones.
    pub fn new(
        lists: &[CertificateRevocationListDer],
        authorities: &[CertificateDer],
        earlier: &[&Self],
    ) -> io::Result<Self> {
        let authorities = Vec::from_iter(authorities.iter().flat_map(|it| parse_certificate(it)));
        let earlier = || earlier.iter().flat_map(|it| it.entries());
        let former_keys = earlier().filter_map(|(_, issuer)| issuer.key.as_deref());
        let keys = BTreeSet::from_iter(authorities.iter().map(key_of).chain(former_keys));
        let mut all = Self::default();
        for list in lists {
            let list = parse_list(list)?;
            let key = keys.iter().find(|key| has_listed(key, &list)).map(|key| key.to_vec());
            let issuer = Issuer { name: list.issuer().as_raw().into(), key };
            serials_on(&list).for_each(|serial| _ = all.add(serial, &issuer));
        }
        let lost = Vec::from_iter(earlier().filter(|(serial, it)| !all.knows_key_for(serial, it)));
        all.unlisted = lost.into_iter().filter(|(serial, issuer)| all.add(serial, issuer)).count();
        while let Some(revoked) = (authorities.iter())
            .filter(|it| !all.revoked_keys.iter().any(|key| key == key_of(it)))
            .find(|it| all.covers_authority(it))
        {
            all.revoked_keys.push(key_of(revoked).into());
        }
        Ok(all)
    }

    pub fn load(file: &Path) -> io::Result<Self> {
        let parse = |mut all: Self, line: &str| {
            let mut words = line.split(' ').map(hex::decode);
            let (name, serial) = (words.next()?.ok()?, words.next()?.ok()?);
            all.add(&serial, &Issuer { name, key: words.next().transpose().ok()? });
            Some(all)
        };
        let all = match fs::read_to_string(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(Self::default()),
            text => text.ok().and_then(|text| text.lines().try_fold(Self::default(), parse)),
        };
        all.ok_or_else(|| {
            let file = file.display();
            invalid(format!("cannot read {file}; see that `ca.crl` is whole, and then remove this"))
        })
    }

    /// A line for each, in hex: the issuer's name, the serial number, and the issuer's key if known.
    pub fn save(&self, file: &Path) -> io::Result<()> {
        let lines = self.entries().map(|(serial, Issuer { name, key })| {
            let words = [name, serial].into_iter().chain(key);
            Vec::from_iter(words.map(hex::encode)).join(" ") + "\n"
        });
        small_file::replace(file, String::from_iter(lines).as_bytes(), small_file::USUAL)
    }

    pub fn is_empty(&self) -> bool {
        self.by_serial.is_empty()
    }

    /// Fails if a party's own certificate is revoked, or any that vouches for it.
    pub fn check(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
    ) -> Result<(), rustls::Error> {
        let mut intermediates = intermediates.iter().flat_map(|it| parse_certificate(it));
        let is_revoked = !self.is_empty()
            && (parse_certificate(own).is_ok_and(|it| self.covers(&it))
                || intermediates.any(|it| self.covers_authority(&it)));
        if is_revoked { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }

    /// A root cannot revoke itself, and may well have the serial number of something that it issued.
    fn covers_authority(&self, certificate: &X509Certificate) -> bool {
        self.covers(certificate) && !has_issued(key_of(certificate), certificate)
    }

    fn covers(&self, certificate: &X509Certificate) -> bool {
        let is_its_issuer = |Issuer { name, key }: &Issuer| match key {
            Some(key) => has_issued(key, certificate),
            None => name == certificate.issuer().as_raw(),
        };
        self.by_serial
            .get(&unsigned(certificate.raw_serial()))
            .into_iter()
            .flatten()
            .any(is_its_issuer)
            || self.revoked_keys.iter().any(|key| has_issued(key, certificate))
    }

    /// Whether an entry that has no key is here with one, as when a list came before its authority.
    fn knows_key_for(&self, serial: &[u8], issuer: &Issuer) -> bool {
        let mut known = self.by_serial.get(serial).into_iter().flatten();
        issuer.key.is_none() && known.any(|it| it.name == issuer.name && it.key.is_some())
    }

    /// Says whether it is new.
    fn add(&mut self, serial: &[u8], issuer: &Issuer) -> bool {
        self.by_serial.entry(unsigned(serial)).or_default().insert(issuer.clone())
    }

    fn entries(&self) -> impl Iterator<Item = (&Vec<u8>, &Issuer)> {
        self.by_serial.iter().flat_map(|(serial, all)| all.iter().map(move |it| (serial, it)))
    }
}

/// A serial number's bytes, read as a positive number, in DER. Certificates with negative or padded
/// ones pass a handshake, and `certs revoke` can list them only so.
fn unsigned(serial: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::from_iter(serial.iter().copied().skip_while(|byte| *byte == 0));
    if bytes.first().is_none_or(|first| *first >= 0x80) {
        bytes.insert(0, 0);
    }
    bytes
}
