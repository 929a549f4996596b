//! Keeps what logs in out of backups.
//!
//! What a server stores for SASL is enough to be the client. So a backup has it only under a key
//! that the cluster's secret gives, which is in no backup. A password that is sealed still works for
//! etcd, whose hash logs nobody in.

use aws_lc_rs::hmac;
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use base64::prelude::{BASE64_STANDARD, Engine};

use super::Users;
use super::password::{Hex, Password};

const MD5_BYTES: usize = 16;
const SEALED_BYTES: usize = MD5_BYTES + 8;

/// It wraps as in RFC 3394, which needs no nonce, so users that have not changed seal alike.
#[derive(Clone)]
pub struct SealingKey(hmac::Tag);

impl SealingKey {
    pub fn new(cluster_secret: &[u8]) -> Self {
        Self(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, cluster_secret), b"logins in backups"))
    }

    fn cipher(&self) -> AesKek {
        AesKek::new(&AES_256, self.0.as_ref()).expect("SHA-256 gives 256 bits")
    }

    fn seal(&self, password: &mut Password) {
        if let Some(Hex(md5)) = password.digest_md5.take_if(|it| !it.0.is_empty()) {
            let mut room = [0; SEALED_BYTES];
            // Only an MD5 can be wrapped in that room, and nothing else would log anyone in.
            let sealed = self.cipher().wrap(&md5, &mut room).ok();
            password.sealed_md5 = Some(BASE64_STANDARD.encode(sealed.unwrap_or_default()));
        }
    }

    fn open(&self, sealed: &str) -> Option<Vec<u8>> {
        let sealed: [u8; SEALED_BYTES] = BASE64_STANDARD.decode(sealed).ok()?.try_into().ok()?;
        Some(self.cipher().unwrap(&sealed, &mut [0; MD5_BYTES]).ok()?.to_vec())
    }
}

impl Users {
    /// As a backup may have them. Their JSON is no longer than before, so a restore has room for it.
    pub fn sealed(mut self, key: &SealingKey) -> Self {
        self.passwords_mut().for_each(|password| key.seal(password));
        self
    }

    /// Those users then cannot log in by SASL until their passwords are set again.
    pub fn forget_sealed(&mut self) {
        for password in self.passwords_mut().filter(|it| it.sealed_md5.is_some()) {
            (password.digest_md5, password.sealed_md5) = (Some(Hex::default()), None);
        }
    }

    /// Passwords that another key has sealed stay so.
    pub fn unseal(&mut self, key: &SealingKey) {
        for password in self.passwords_mut() {
            if let Some(md5) = password.sealed_md5.as_deref().and_then(|it| key.open(it)) {
                (password.digest_md5, password.sealed_md5) = (Some(Hex(md5)), None);
            }
        }
    }

    /// Those who cannot log in by SASL until their passwords are unsealed, or set again.
    pub fn names_of_sealed(&self) -> Vec<String> {
        let is_sealed =
            |name: &&String| self.password_of(name).is_some_and(|it| it.sealed_md5.is_some());
        self.users.keys().filter(is_sealed).cloned().collect()
    }

    fn passwords_mut(&mut self) -> impl Iterator<Item = &mut Password> {
        self.users.values_mut().filter_map(|user| user.password.as_mut())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::users::Change;

    #[test]
    fn only_the_key_that_sealed_a_password_gives_it_back() {
        let mut users = Users::default();
        for (user, is_for_sasl) in [("app", true), ("etcd", false)] {
            let password = Password::new(user, "secret", is_for_sasl).unwrap();
            users.apply(Change::SetPassword { user: user.into(), password }).unwrap();
        }
        let (ours, theirs) = (SealingKey::new(b"ours"), SealingKey::new(b"theirs"));
        let json = |users: &Users| serde_json::to_string(users).unwrap();
        let saved = json(&users.clone().sealed(&ours));
        assert!(!saved.contains(&hex::encode(users.password_of("app").unwrap().md5())));
        assert_eq!(saved, json(&users.clone().sealed(&ours)));
        assert_eq!(saved.len(), json(&users).len());

        // It is restored under another secret, and backed up again there.
        let mut restored = serde_json::from_str::<Users>(&saved).unwrap().sealed(&theirs);
        restored.unseal(&theirs);
        assert_eq!(restored.names_of_sealed(), ["app"]);
        let password = restored.password_of("app").unwrap();
        assert!(password.matches("secret") && password.is_for_sasl() && !password.admits_sasl());
        restored.unseal(&ours);
        assert!(restored == users);
    }
}
