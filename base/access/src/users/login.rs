//! Proving a name by a password, or by a token that a password has earned.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use parking_lot::Mutex;
use stratum_host::{Host, WallTime};
use tokio::sync::Semaphore;

use super::{Password, Rejection, digest_md5};
use crate::{Gate, Permit};

const TOKEN_LIFE: Duration = Duration::from_hours(24);
/// How many threads of a node may be hashing passwords.
const HASHING_THREADS: usize = 2;
/// Each client always waits in the same one, so that its guesses delay few others.
const QUEUES: usize = 32;

pub enum Proof {
    Password(String),
    DigestMd5(digest_md5::Response),
}

/// A name that a caller has proved. It holds until that user's password changes.
#[derive(Clone)]
pub struct Login {
    /// The user's rights, at the expense of the caller's connection.
    pub permit: Permit,
    pub user: String,
    password: Password,
    gate: Gate,
}

/// Signs tokens. It is the same on every node, so any node takes them, and none stores them.
pub struct TokenKey(hmac::Key);

impl TokenKey {
    pub fn new(cluster_secret: &[u8]) -> Self {
        let own = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, cluster_secret), b"login tokens");
        Self(hmac::Key::new(hmac::HMAC_SHA256, own.as_ref()))
    }
}

pub(crate) struct PasswordChecks {
    queues: [Arc<Semaphore>; QUEUES],
    queue_of: RandomState,
    threads: Arc<Semaphore>,
    /// By user, a quick hash of the last password that was right, so that a fleet of one user's
    /// clients costs one slow hash.
    known: Mutex<BTreeMap<String, hmac::Tag>>,
}

impl Default for PasswordChecks {
    fn default() -> Self {
        Self {
            queues: std::array::from_fn(|_| Arc::new(Semaphore::new(1))),
            queue_of: RandomState::new(),
            threads: Arc::new(Semaphore::new(HASHING_THREADS)),
            known: Mutex::default(),
        }
    }
}

impl PasswordChecks {
    /// Runs `work` on a thread that may block. The work keeps its turn even if the caller leaves,
    /// so that nobody guesses faster by hanging up.
    async fn in_turn<T: Send + 'static>(
        &self,
        host: &Host,
        client: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let queue = self.queues[self.queue_of.hash_one(client) as usize % QUEUES].clone();
        let turn = (queue.acquire_owned().await, self.threads.clone().acquire_owned().await);
        let working = move || {
            let _turn = turn;
            work()
        };
        host.unblock(working).await
    }

    fn matches(&self, user: &str, password: &Password, text: &str) -> bool {
        let quick = password.sign(&hmac::Key::new(hmac::HMAC_SHA256, user.as_bytes()), text);
        let is_known = self.known.lock().get(user).is_some_and(|it| are_equal(it, quick));
        let is_right = is_known || password.matches(text);
        if is_right {
            self.known.lock().insert(user.into(), quick);
        }
        is_right
    }
}

impl Gate {
    /// Makes what is stored of a password, off this thread.
    pub async fn hash_password(
        &self,
        host: &Host,
        user: &str,
        text: String,
        is_for_sasl: bool,
    ) -> Result<Password, Rejection> {
        let name = user.to_owned();
        self.password_checks()
            .in_turn(host, user, move || Password::new(&name, &text, is_for_sasl))
            .await
    }

    /// Every protocol checks passwords here. An unknown user fails as a wrong password does.
    pub async fn log_in(
        &self,
        host: &Host,
        caller: &Permit,
        user: &str,
        proof: Proof,
    ) -> Option<Login> {
        let password =
            self.users().await.password_of(user).cloned().unwrap_or_else(Password::of_nobody);
        let is_right = match proof {
            Proof::Password(text) => {
                let (gate, user, password) = (self.clone(), user.to_owned(), password.clone());
                let checking = move || gate.password_checks().matches(&user, &password, &text);
                self.password_checks().in_turn(host, caller.account().client_name(), checking).await
            }
            Proof::DigestMd5(response) => {
                response.proves(&password.digest_md5) && password.is_for_sasl()
            }
        };
        if !is_right {
            host.metrics().counter("logins_refused", "Wrong passwords, and unknown users").inc();
            // What is no user's name may be a password that was typed in its place.
            let user = self.password_of(user).map_or("an unknown user", |_| user);
            self.denials().note(caller.caller(), format_args!("a wrong password for {user}"));
        }
        is_right.then(|| self.login_of(caller, user.into(), password))
    }

    /// There is none if the token is forged, has expired, or is older than its user's password.
    pub fn log_in_by_token(
        &self,
        key: &TokenKey,
        now: WallTime,
        caller: &Permit,
        token: &str,
    ) -> Option<Login> {
        let (claim, signature) = token.rsplit_once('.')?;
        let (user, expires) = claim.split_once('.')?;
        let user = String::from_utf8(hex::decode(user).ok()?).ok()?;
        let password = self.password_of(&user)?;
        let is_good = are_equal(password.sign(&key.0, claim), hex::decode(signature).ok()?)
            && now < WallTime(expires.parse().ok()?);
        is_good.then(|| self.login_of(caller, user, password))
    }

    fn login_of(&self, caller: &Permit, user: String, password: Password) -> Login {
        Login {
            permit: caller.for_user(&user, self.permit_by_name(&user)),
            user,
            password,
            gate: self.clone(),
        }
    }
}

impl Login {
    pub fn token(&self, key: &TokenKey, now: WallTime) -> String {
        let claim = format!("{}.{}", hex::encode(&self.user), (now + TOKEN_LIFE).0);
        format!("{claim}.{}", hex::encode(self.password.sign(&key.0, &claim)))
    }

    /// The server's last message in the exchange that led to this login.
    pub fn confirmation(&self, response: &digest_md5::Response) -> String {
        response.confirmation(&self.password.digest_md5)
    }

    /// Ends when the user's password changes or goes, or the user loses any right.
    pub async fn until_ended(self) {
        let is_outdated =
            |users: &super::Users| users.password_of(&self.user) != Some(&self.password);
        tokio::select! {
            biased;
            () = self.gate.until_users(is_outdated) => {}
            () = self.permit.until_narrowed() => {}
        }
    }
}

fn are_equal(one: impl AsRef<[u8]>, other: impl AsRef<[u8]>) -> bool {
    verify_slices_are_equal(one.as_ref(), other.as_ref()).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::users::{Change, Users};

    #[test]
    fn a_token_fails_once_it_is_altered_or_old_or_its_password_is_set_again() {
        let (gate, key, now) = (Gate::default(), TokenKey::new(b"ours"), WallTime(1));
        let set_passwords = || {
            let (mut users, password) = (Users::default(), Password::of_nobody());
            for user in ["app", "root"] {
                users
                    .apply(Change::SetPassword { user: user.into(), password: password.clone() })
                    .unwrap();
            }
            gate.set_users(users);
            password
        };
        let token =
            gate.login_of(&Permit::UNLIMITED, "app".into(), set_passwords()).token(&key, now);
        let works = |key, now, token: &str| {
            gate.log_in_by_token(key, now, &Permit::UNLIMITED, token).is_some()
        };
        let theirs = TokenKey::new(b"theirs");
        assert!(works(&key, now, &token));
        assert!(!works(&key, now + TOKEN_LIFE, &token));
        assert!(!works(&theirs, now, &token));
        assert!(!works(&key, now, &token.replacen(&hex::encode("app"), &hex::encode("root"), 1)));
        assert!(!works(&key, now, &token.replacen('.', ".9", 1)));
        assert!((0..token.len()).all(|length| !works(&key, now, &token[..length])));
        set_passwords();
        assert!(!works(&key, now, &token));
    }
}
