//! What a certificate says of its holder.

use std::io;

use stratum_types::Principal;

use crate::invalid;

/// The organizational unit of nodes' certificates.
pub(crate) const NODE_UNIT: &str = "stratum-node";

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
            false => Principal::Client(name.into()),
        };
        let expires = certificate.validity().not_after.timestamp();
        Ok(Self { principal, expires })
    }
}
