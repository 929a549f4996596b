//! What is stored of a password.

use std::num::NonZeroU32;

use aws_lc_rs::pbkdf2::{self, PBKDF2_HMAC_SHA256};
use aws_lc_rs::{hmac, rand};
use serde::{Deserialize, Serialize};

use super::{Rejection, as_hex, digest_md5, ensure};

pub(super) const BYTES_MAX: usize = 1024;
/// OWASP's figure for PBKDF2 with SHA-256.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(600_000).unwrap();
const HASH_BYTES: usize = 32;

/// It has no `Debug`, so that no log shows it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Password {
    iterations: NonZeroU32,
    #[serde(with = "as_hex")]
    salt: Vec<u8>,
    #[serde(with = "as_hex")]
    pbkdf2_sha256: Vec<u8>,
    /// Empty unless SASL may use the password. It is quick to guess from, and enough to log in with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) digest_md5: Option<Hex>,
    /// In place of that, in a backup and after its restore. See [`SealingKey`](super::SealingKey).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) sealed_md5: Option<String>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Hex(#[serde(with = "as_hex")] pub Vec<u8>);

impl Password {
    /// It is slow on purpose.
    pub(super) fn new(user: &str, text: &str, is_for_sasl: bool) -> Result<Self, Rejection> {
        ensure((1..=BYTES_MAX).contains(&text.len()), Rejection::BadPassword)?;
        let mut new = Self::of_nobody();
        pbkdf2::derive(
            PBKDF2_HMAC_SHA256,
            ITERATIONS,
            &new.salt,
            text.as_bytes(),
            &mut new.pbkdf2_sha256,
        );
        if is_for_sasl {
            new.digest_md5 = Some(Hex(digest_md5::secret(user, digest_md5::REALM, text)));
        }
        Ok(new)
    }

    /// Nothing matches it, and that takes as long to find as for any other.
    pub(super) fn of_nobody() -> Self {
        let (salt, pbkdf2_sha256) = (random_bytes().into(), vec![0; HASH_BYTES]);
        Self {
            iterations: ITERATIONS,
            salt,
            pbkdf2_sha256,
            digest_md5: Some(Hex::default()),
            sealed_md5: None,
        }
    }

    /// It was set for SASL, though it may be sealed just now.
    pub fn is_for_sasl(&self) -> bool {
        self.admits_sasl() || self.sealed_md5.is_some()
    }

    pub(super) fn admits_sasl(&self) -> bool {
        !self.md5().is_empty()
    }

    pub(super) fn md5(&self) -> &[u8] {
        self.digest_md5.as_ref().map_or(&[], |it| &it.0)
    }

    /// It is slow on purpose.
    pub(super) fn matches(&self, text: &str) -> bool {
        let Self { iterations, salt, pbkdf2_sha256, .. } = self;
        pbkdf2::verify(PBKDF2_HMAC_SHA256, *iterations, salt, text.as_bytes(), pbkdf2_sha256)
            .is_ok()
    }

    /// A signature that changes whenever the password is set.
    pub(super) fn sign(&self, key: &hmac::Key, message: &str) -> hmac::Tag {
        let mut context = hmac::Context::with_key(key);
        context.update(&self.salt);
        context.update(&self.pbkdf2_sha256);
        context.update(message.as_bytes());
        context.sign()
    }
}

pub(super) fn random_bytes() -> [u8; 16] {
    let mut bytes = [0; 16];
    rand::fill(&mut bytes).expect("the system gives random bytes");
    bytes
}
