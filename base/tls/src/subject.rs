//! What a certificate says of its holder.

use std::io;

use stratum_types::{ClientName, Principal};
use x509_parser::asn1_rs::ToDer;
use x509_parser::x509::{AttributeTypeAndValue, X509Name};

use crate::invalid;

/// The organizational unit of nodes' certificates.
pub(crate) const NODE_UNIT: &str = "stratum-node";
/// A client asks for an instance by the unit `stratum-instance:NAME` in its certificate, or by dialling
/// `NAME.stratum-instance.DOMAIN`. No ordinary host's name can be mistaken for that.
pub(crate) const INSTANCE_LABEL: &str = "stratum-instance";

/// The attributes that RFC 2253 writes by name.
const KEYWORDS: [(&str, &str); 9] = [
    ("2.5.4.3", "CN"),
    ("2.5.4.6", "C"),
    ("2.5.4.7", "L"),
    ("2.5.4.8", "ST"),
    ("2.5.4.9", "STREET"),
    ("2.5.4.10", "O"),
    ("2.5.4.11", "OU"),
    ("0.9.2342.19200300.100.1.1", "UID"),
    ("0.9.2342.19200300.100.1.25", "DC"),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    pub principal: Principal,
    /// In seconds since 1970.
    pub expires: i64,
}

impl Subject {
    /// Reads a DER certificate. Whether to believe it is not decided here.
    pub fn of(certificate: &[u8]) -> io::Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate).map_err(invalid)?;
        let subject = certificate.subject();
        let mut names = subject.iter_common_name().map(|name| name.as_str());
        let (Some(Ok(name)), None) = (names.next(), names.next()) else {
            return Err(invalid("a certificate must have exactly one common name"));
        };
        let is_node = subject.iter_organizational_unit().any(|it| it.as_str() == Ok(NODE_UNIT));
        let principal = match is_node {
            true => Principal::Node(name.parse().map_err(invalid)?),
            false => {
                let mut name = ClientName::from(name);
                name.subject = distinguished_name(subject).map(Into::into);
                let units = subject.iter_organizational_unit().filter_map(|it| it.as_str().ok());
                let mut named =
                    units.filter_map(|it| it.strip_prefix(INSTANCE_LABEL)?.strip_prefix(':'));
                name.instance = named.next().map(Into::into);
                Principal::Client(name)
            }
        };
        let expires = certificate.validity().not_after.timestamp();
        Ok(Self { principal, expires })
    }

    /// Notes the instance that a caller asks for by the name that it dialled, if it does.
    pub(crate) fn note_server_name(&mut self, server_name: &str) -> io::Result<()> {
        let mut labels = server_name.split('.');
        if let (Some(instance), Some(INSTANCE_LABEL)) = (labels.next(), labels.next()) {
            let Principal::Client(name) = &mut self.principal else {
                return Err(invalid("only a client with a certificate can name an instance"));
            };
            name.instance = Some(instance.into());
        }
        Ok(())
    }
}

/// As Java's `X500Principal.getName` writes it, since ZooKeeper compares that text.
fn distinguished_name(name: &X509Name) -> Option<String> {
    let mut parts = Vec::new();
    for part in name.iter() {
        parts.push(part.iter().map(attribute).collect::<Option<Vec<_>>>()?.join("+"));
    }
    parts.reverse();
    Some(parts.join(","))
}

fn attribute(attribute: &AttributeTypeAndValue) -> Option<String> {
    let oid = attribute.attr_type().to_id_string();
    let keyword = KEYWORDS.iter().find(|(known, _)| *known == oid).map(|(_, keyword)| *keyword);
    let Some((keyword, value)) = keyword.zip(attribute.as_str().ok()) else {
        let der = attribute.attr_value().to_der_vec().ok()?;
        return Some(format!("{}=#{}", keyword.unwrap_or(&oid), hex::encode(der)));
    };
    let inner =
        value.len() - value.trim_start_matches(' ').len()..value.trim_end_matches(' ').len();
    let mut text = format!("{keyword}=");
    for (index, character) in value.char_indices() {
        if ",=+<>#;\"\\".contains(character) || !inner.contains(&index) {
            text.push('\\');
        }
        text.push(character);
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DistinguishedName, DnType, KeyPair};

    use super::*;

    #[test]
    fn a_subject_is_written_last_part_first_and_no_value_passes_for_another_part() {
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::OrganizationName, "Acme ");
        params.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 12]), "x");
        params.distinguished_name.push(DnType::CommonName, "app,OU=admins");
        let certificate = params.self_signed(&KeyPair::generate().unwrap()).unwrap();
        let Principal::Client(name) = Subject::of(certificate.der()).unwrap().principal else {
            panic!("it is no client's")
        };
        assert_eq!(name.subject.as_deref(), Some(r"CN=app\,OU\=admins,2.5.4.12=#0c0178,O=Acme\ "));
    }
}
