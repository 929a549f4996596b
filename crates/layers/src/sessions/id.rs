//! A session's name, which any node can issue and any node can check.

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;
use stratum_host::{Host, WallTime};
use stratum_stack::{Failure, FailureKind};
use xxhash_rust::xxh3::xxh3_128;

/// Issuing one writes nothing, and it is good on every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    pub(super) name: Name,
    signature: u128,
}

/// The part that goes into the log: the time of issue, then a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Name([u8; 16]);

impl SessionId {
    /// `secret` is the cluster's: random, and the same on every node.
    pub fn issue(host: &Host, secret: &[u8]) -> Self {
        let name = u128::from(host.wall_time().0) << 64 | u128::from(host.random());
        Self::signed(Name(name.to_be_bytes()), secret)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [self.name.0, self.signature.to_be_bytes()].concat()
    }

    /// Refuses whatever was not issued with this `secret`.
    pub fn parse(bytes: &[u8], secret: &[u8]) -> Result<Self, Failure> {
        if let ([name, signature], []) = bytes.as_chunks() {
            let id = Self::signed(Name(*name), secret);
            if id.signature == u128::from_be_bytes(*signature) {
                return Ok(id);
            }
        }
        Err(FailureKind::Invalid.because("this cluster did not issue that session; open a new one"))
    }

    fn signed(name: Name, secret: &[u8]) -> Self {
        let key = xxh3_128(secret).to_le_bytes();
        Self { name, signature: SipHasher24::new_with_key(&key).hash(&name.0).as_u128() }
    }
}

impl Name {
    pub(super) fn issued(self) -> WallTime {
        WallTime((u128::from_be_bytes(self.0) >> 64) as u64)
    }
}
