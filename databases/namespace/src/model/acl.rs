//! Who may do what to a node.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use sha1::{Digest, Sha1};
use stratum_stack::Work;

use super::Code;

/// A node's ACL is rewritten with each of its children, so it must stay small. This is room for
/// about 300 digests.
const ACL_BYTES_MAX: usize = 16 << 10;
/// A client's digests travel with each of its writes.
const DIGEST_BYTES_MAX: usize = 4 << 10;
/// Each is compared with every entry of an ACL, for every request and every notification.
const DIGESTS_MAX: usize = 32;

/// The protocol's permission bits.
pub mod permission {
    pub const READ: i32 = 1;
    pub const WRITE: i32 = 2;
    pub const CREATE: i32 = 4;
    pub const DELETE: i32 = 8;
    pub const ADMIN: i32 = 16;
    pub const ALL: i32 = 31;
}

/// One entry of an ACL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub permissions: i32,
    pub scheme: String,
    pub id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Acl {
    /// Anyone may do anything. Most nodes are so, and then the ACL takes one byte and no parsing.
    Open,
    Listed(Vec<Grant>),
}

/// Who a connection has shown itself to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The `ip` scheme knows only IPv4, as in ZooKeeper 3.8.
    pub address: Option<Ipv4Addr>,
    /// Each is `user:hash`. Passwords never leave the frontend.
    digests: Vec<String>,
    /// The user who has logged in by SASL.
    pub sasl: Option<Arc<str>>,
    /// The subject of the connection's certificate.
    pub x509: Option<Arc<str>>,
}

impl Grant {
    pub fn to_anyone(permissions: i32) -> Self {
        Self { permissions, scheme: "world".into(), id: "anyone".into() }
    }

    /// Whether its hash is as long as one of MD5, SHA-2 or SHA-3.
    pub(crate) fn has_foreign_digest(&self) -> bool {
        let hash = self.id.split_once(':').filter(|_| self.scheme == "digest");
        let hash = hash.and_then(|(_, hash)| BASE64_STANDARD.decode(hash).ok());
        hash.is_some_and(|it| matches!(it.len(), 16 | 28 | 32 | 48 | 64))
    }

    fn is_valid(&self) -> bool {
        match &*self.scheme {
            "world" => self.id == "anyone",
            "digest" => self.id.trim_end_matches(':').split(':').count() == 2,
            "ip" => Subnet::parse(&self.id).is_some(),
            "sasl" | "x509" => !self.id.is_empty(),
            _ => false,
        }
    }

    fn covers(&self, who: &Credentials) -> bool {
        match &*self.scheme {
            "world" => true,
            "digest" => who.digests.contains(&self.id),
            "sasl" => who.sasl.as_deref() == Some(&self.id),
            "x509" => who.x509.as_deref() == Some(&self.id),
            "ip" => Subnet::parse(&self.id).zip(who.address).is_some_and(|(net, ip)| net.has(ip)),
            _ => false,
        }
    }
}

impl From<Vec<Grant>> for Acl {
    fn from(grants: Vec<Grant>) -> Self {
        match &grants[..] {
            [Grant { permissions: permission::ALL, scheme, id }]
                if scheme == "world" && id == "anyone" =>
            {
                Self::Open
            }
            _ => Self::Listed(grants),
        }
    }
}

impl Acl {
    /// What decoding it, copying it and checking it against `digests` take, for the meter.
    pub fn work(&self, digests: usize) -> Work {
        let Self::Listed(grants) = self else { return 0 };
        (grants.len() * (128 + 4 * digests)) as Work
    }

    /// Passes if `who` has any one of `permissions`.
    pub fn check(&self, who: &Credentials, permissions: i32) -> Result<(), Code> {
        let allows = |grant: &Grant| grant.permissions & permissions != 0 && grant.covers(who);
        match self {
            Self::Listed(grants) if !grants.iter().any(allows) => Err(Code::NoAuth),
            _ => Ok(()),
        }
    }

    /// How many entries it lists.
    pub fn entries(&self) -> usize {
        match self {
            Self::Open => 0,
            Self::Listed(grants) => grants.len(),
        }
    }

    /// What to store when `who` asks for this ACL: no repeats, and their identities for `auth`.
    pub fn resolve(&self, who: &Credentials) -> Result<Self, Code> {
        let Self::Listed(asked) = self else { return Ok(Self::Open) };
        let (mut seen, mut grants, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
        for grant in asked.iter().filter(|&grant| seen.insert(grant)) {
            let earlier = grants.len();
            if grant.scheme == "auth" {
                grants.extend(who.creators().map(|(scheme, id)| Grant {
                    permissions: grant.permissions,
                    scheme: scheme.into(),
                    id: id.into(),
                }));
            } else if grant.is_valid() {
                grants.push(grant.clone());
            }
            bytes += grants[earlier..].iter().map(|grant| grant.id.len() + 16).sum::<usize>();
            if grants.len() == earlier || bytes > ACL_BYTES_MAX {
                return Err(Code::InvalidAcl);
            }
        }
        if grants.is_empty() { Err(Code::InvalidAcl) } else { Ok(grants.into()) }
    }

    /// The entries as `who` may see them. Only an administrator sees the hashes of passwords.
    pub fn shown_to(self, who: &Credentials) -> Result<Vec<Grant>, Code> {
        self.check(who, permission::READ | permission::ADMIN)?;
        let hides_hashes = self.check(who, permission::ADMIN).is_err();
        let Self::Listed(mut grants) = self else {
            return Ok(vec![Grant::to_anyone(permission::ALL)]);
        };
        for grant in grants.iter_mut().filter(|grant| hides_hashes && grant.scheme == "digest") {
            grant.id = format!("{}:x", user_of(&grant.id));
        }
        Ok(grants)
    }
}

impl Credentials {
    pub fn of(address: Option<Ipv4Addr>) -> Self {
        Self { address, ..Self::default() }
    }

    /// Whom the scheme `auth` stands for. A certificate counts only if there is no login, since the
    /// services that share it may keep each other out by their logins.
    fn creators(&self) -> impl Iterator<Item = (&str, &str)> {
        let digests = self.digests.iter().map(|id| ("digest", &**id));
        let x509 = self.x509.as_deref().filter(|_| self.digests.is_empty() && self.sasl.is_none());
        digests
            .chain(self.sasl.as_deref().map(|id| ("sasl", id)))
            .chain(x509.map(|id| ("x509", id)))
    }

    pub fn authenticate(&mut self, scheme: &str, secret: &[u8]) -> Result<(), Code> {
        match scheme {
            "ip" => Ok(()),
            "x509" if self.x509.is_some() => Ok(()),
            "digest" => self.add_digest(&String::from_utf8_lossy(secret)),
            _ => Err(Code::AuthFailed),
        }
    }

    fn add_digest(&mut self, login: &str) -> Result<(), Code> {
        let digest = format!("{}:{}", user_of(login), BASE64_STANDARD.encode(Sha1::digest(login)));
        if self.digests.contains(&digest) {
            return Ok(());
        }
        let bytes: usize = self.digests.iter().chain([&digest]).map(String::len).sum();
        if bytes > DIGEST_BYTES_MAX || self.digests.len() == DIGESTS_MAX {
            return Err(Code::AuthFailed);
        }
        self.digests.push(digest);
        Ok(())
    }

    /// About what a copy takes in memory.
    pub fn bytes(&self) -> usize {
        self.digests.iter().map(|digest| size_of_val(digest) + digest.len()).sum()
    }

    pub fn digest_count(&self) -> usize {
        self.digests.len()
    }

    /// Each identity, as its scheme and its user.
    pub fn users(&self) -> Vec<(String, String)> {
        let address = self.address.map(|address| ("ip".into(), address.to_string()));
        let digests = self.digests.iter().map(|digest| ("digest".into(), user_of(digest).into()));
        let proved = [("x509", &self.x509), ("sasl", &self.sasl)]
            .map(|(scheme, id)| Some((scheme.into(), id.as_deref()?.into())));
        address.into_iter().chain(proved.into_iter().flatten()).chain(digests).collect()
    }
}

fn user_of(login: &str) -> &str {
    login.split_once(':').map_or(login, |(user, _)| user)
}

struct Subnet {
    base: Ipv4Addr,
    bits: u32,
}

impl Subnet {
    fn parse(text: &str) -> Option<Self> {
        let (base, bits) = text.split_once('/').unwrap_or((text, "32"));
        Some(Self { base: base.parse().ok()?, bits: bits.parse().ok().filter(|&bits| bits <= 32)? })
    }

    fn has(&self, address: Ipv4Addr) -> bool {
        (self.base.to_bits() ^ address.to_bits()).leading_zeros() >= self.bits
    }
}
