//! A cluster's certificate authority. It keeps its files, and those that it issues, in one folder.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SerialNumber, SigningKey,
};
use rustls::pki_types::CertificateDer;
use stratum_types::{NodeId, small_file};
use x509_parser::asn1_rs::{Any, BitString, FromDer, Sequence, ToDer};
use x509_parser::extensions::ParsedExtension;

use crate::lists::{
    has_issued, has_listed, key_of, lists_in, parse_certificate, parse_list, serials_on,
};
use crate::subject::{INSTANCE_LABEL, NODE_UNIT};
use crate::trust::sections;
use crate::{Files, invalid, unix_seconds};

const AUTHORITY: &str = "ca";
const END_OF_LIST: &str = "-----END X509 CRL-----";
const DAY: Duration = Duration::from_hours(24);
const AUTHORITY_DAYS: u32 = 3650;
/// A certificate begins this long ago, for the sake of slow clocks.
const CLOCK_MARGIN: Duration = Duration::from_hours(1);

pub type Validity = std::ops::Range<SystemTime>;

pub struct Authority {
    folder: PathBuf,
    own: CertificateDer<'static>,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// From now, for so many days.
    pub fn days(days: u32) -> Validity {
        SystemTime::now() - CLOCK_MARGIN..SystemTime::now() + DAY * days
    }

    /// Makes a new one, unless the folder has one.
    pub fn create(folder: &Path) -> io::Result<Self> {
        let files = Files::in_folder(folder, AUTHORITY);
        if files.cert.exists() || files.key.exists() {
            let why = format!("{} has an authority already; use another folder", folder.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, why));
        }
        let key = KeyPair::generate().map_err(invalid)?;
        // Each has a name of its own, so that two can be trusted while one replaces the other.
        let mark: String =
            key.public_key_raw()[1..5].iter().map(|it| format!("{it:02x}")).collect();
        let mut params = params(&format!("Stratum CA {mark}"), &[], Self::days(AUTHORITY_DAYS))?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        fs::create_dir_all(folder)?;
        save(&files, &params.self_signed(&key).map_err(invalid)?.pem(), &key)?;
        Self::open(folder)
    }

    /// `ca.pem` may have other authorities' certificates too, in any order.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let pems = Files::in_folder(folder, AUTHORITY).read()?;
        let key = KeyPair::from_pem(&pems.key).map_err(|_| invalid("ca.key holds no key"))?;
        let has_key = |der: &CertificateDer| {
            parse_certificate(der).is_ok_and(|it| key_of(&it) == key.public_key_raw())
        };
        let own = sections::<CertificateDer>(&pems.cert, "ca.pem")?.into_iter().find(has_key);
        let own =
            own.ok_or_else(|| invalid("ca.pem lacks the certificate that goes with ca.key"))?;
        let issuer = Issuer::from_ca_cert_der(&own, key).map_err(invalid)?;
        Ok(Self { folder: folder.into(), own, issuer })
    }

    /// `hosts` are the names and addresses by which the node is reached.
    pub fn issue_node(&self, node: NodeId, hosts: &[String], valid: Validity) -> io::Result<Files> {
        let mut params = params(&node.to_string(), hosts, valid)?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, NODE_UNIT);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        self.issue(&node.to_string(), params)
    }

    pub fn issue_client(&self, name: &str, valid: Validity) -> io::Result<Files> {
        self.issue_client_of(name, None, valid)
    }

    /// Its holder reaches `instance` at the ports where others reach the default ones.
    pub fn issue_client_of(
        &self,
        name: &str,
        instance: Option<&str>,
        valid: Validity,
    ) -> io::Result<Files> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.@".contains(it);
        let is_taken = name == AUTHORITY || name.parse::<NodeId>().is_ok();
        if is_taken || !(1..=64).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(invalid(format!(
                "{name:?} cannot name a client; use up to 64 letters, digits and -_.@, \
                 and neither \"ca\" nor a node's ID"
            )));
        }
        let mut params = params(name, &[], valid)?;
        if let Some(instance) = instance {
            let unit = format!("{INSTANCE_LABEL}:{instance}");
            params.distinguished_name.push(DnType::OrganizationalUnitName, unit);
        }
        self.issue(name, params)
    }

    fn issue(&self, name: &str, mut params: CertificateParams) -> io::Result<Files> {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        params.is_ca = IsCa::ExplicitNoCa;
        let key = KeyPair::generate().map_err(invalid)?;
        let files = Files::in_folder(&self.folder, name);
        let certificate = params.signed_by(&key, &self.issuer).map_err(invalid)?;
        save(&files, &pem("CERTIFICATE", &self.under_own_name(certificate.der())?), &key)?;
        Ok(files)
    }

    /// Signs a certificate or a list again, with this authority's name exactly as its certificate has
    /// it. rcgen keeps only one attribute of each type, so it would shorten `DC=net, DC=example`.
    fn under_own_name(&self, signed: &[u8]) -> io::Result<Vec<u8>> {
        const SEQUENCE: u8 = 0x30;
        let (own, parts) = (parse_certificate(&self.own)?, fields_of(signed)?);
        let mut fields = fields_of(parts[0])?;
        let issuer = fields.iter_mut().filter(|it| it[0] == SEQUENCE).nth(1);
        *issuer.expect("in both it follows the algorithm") = own.subject().as_raw();
        let body = sequence_of(&fields)?;
        let signature = self.issuer.key().sign(&body).map_err(invalid)?;
        let signature = BitString::new(0, &signature).to_der_vec().map_err(invalid)?;
        sequence_of(&[&body, parts[1], &signature])
    }

    /// Whether `ca.pem` has another authority too, as while one replaces the other.
    pub fn trusts_another(&self) -> io::Result<bool> {
        let trusted = Files::in_folder(&self.folder, AUTHORITY).read()?.ca;
        Ok(sections::<CertificateDer>(&trusted, "ca.pem")?.len() > 1)
    }

    /// Adds the certificate in this file to the folder's revocation list, and says where that is.
    /// Other authorities' lists in that file are kept.
    pub fn revoke(&self, certificate: &Path) -> io::Result<PathBuf> {
        let shown = sections::<CertificateDer>(&fs::read_to_string(certificate)?, "the file")?;
        let (own, shown) = (parse_certificate(&self.own)?, parse_certificate(&shown[0])?);
        if shown.public_key() == own.public_key() {
            return Err(invalid("an authority cannot revoke itself; take it out of every ca.pem"));
        }
        if !has_issued(key_of(&own), &shown) {
            return Err(invalid(format!(
                "{} was issued by {}, and a list counts only for its own authority's certificates; \
                 give --certs the folder of that one",
                certificate.display(),
                shown.issuer()
            )));
        }
        // Or of two revocations at once, one would be lost.
        let folder = File::open(&self.folder)?;
        folder.lock()?;
        let files = Files::in_folder(&self.folder, AUTHORITY);
        let (mut serials, mut kept) =
            (BTreeSet::from([shown.raw_serial().to_vec()]), String::new());
        for text in
            files.read()?.crl.split_inclusive(END_OF_LIST).filter(|it| !it.trim().is_empty())
        {
            for list in lists_in(text)? {
                let list = parse_list(&list)?;
                match has_listed(key_of(&own), &list) {
                    true => serials.extend(serials_on(&list).map(Vec::from)),
                    false => kept += &format!("{}\n", text.trim()),
                }
            }
        }
        let Validity { start, end } = Self::days(AUTHORITY_DAYS);
        let revoked = serials.into_iter().map(|serial| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: start.into(),
            reason_code: None,
            invalidity_date: None,
        });
        let key_id = own.extensions().iter().find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
            _ => None,
        });
        let list = CertificateRevocationListParams {
            this_update: start.into(),
            next_update: end.into(),
            crl_number: SerialNumber::from(unix_seconds() as u64),
            issuing_distribution_point: None,
            revoked_certs: revoked.collect(),
            key_identifier_method: key_id.map_or(KeyIdMethod::Sha256, KeyIdMethod::PreSpecified),
        };
        let list = list.signed_by(&self.issuer).map_err(invalid)?;
        let pem = pem("X509 CRL", &self.under_own_name(list.der())?);
        let path = files.crl.expect("a folder has a place for the list");
        replace(&path, &(pem + &kept), 0o644)?;
        folder.sync_all().map(|()| path)
    }
}

fn params(name: &str, hosts: &[String], valid: Validity) -> io::Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts).map_err(invalid)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (valid.start.into(), valid.end.into());
    Ok(params)
}

fn fields_of(sequence: &[u8]) -> io::Result<Vec<&[u8]>> {
    let (mut rest, mut fields) = (Any::from_der(sequence).map_err(invalid)?.1.data, Vec::new());
    while !rest.is_empty() {
        let (after, _) = Any::from_der(rest).map_err(invalid)?;
        fields.push(&rest[..rest.len() - after.len()]);
        rest = after;
    }
    Ok(fields)
}

fn sequence_of(fields: &[&[u8]]) -> io::Result<Vec<u8>> {
    Sequence::new(fields.concat().into()).to_der_vec().map_err(invalid)
}

fn pem(label: &str, der: &[u8]) -> String {
    const LINE_BYTES: usize = 48;
    let lines =
        String::from_iter(der.chunks(LINE_BYTES).map(|it| BASE64_STANDARD.encode(it) + "\n"));
    format!("-----BEGIN {label}-----\n{lines}-----END {label}-----\n")
}

fn save(files: &Files, certificate: &str, key: &KeyPair) -> io::Result<()> {
    replace(&files.key, &key.serialize_pem(), 0o600)?;
    replace(&files.cert, certificate, 0o644)
}

fn replace(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    small_file::replace(path, text.as_bytes(), mode)
}
