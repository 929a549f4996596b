//! Proving a name by a password, or by a token that a password has earned.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use parking_lot::Mutex;
use stratum_host::{Host, WallTime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{Password, Rejection, Users, digest_md5};
use crate::{Gate, Permit};

const TOKEN_LIFE: Duration = Duration::from_hours(24);
/// How many threads of a node may be hashing passwords.
const HASHING_THREADS: usize = 2;
/// The queue in which new passwords wait. No client has this name.
const ADMINISTRATORS: &str = "";

pub enum Proof {
    Password(String),
    DigestMd5(digest_md5::Response),
}

/// A name that a caller has proved. It holds until that user's password changes, or
/// if a token proved it, until authentication is disabled.
#[derive(Clone)]
pub struct Login {
    /// The user's rights, at the expense of the caller's connection.
    pub permit: Permit,
    pub user: String,
    password: Password,
    /// [`Users::times_disabled`] when it began.
    times_disabled: u64,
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
    /// By client. Only the first of each waits for a thread, so clients take turns.
    queues: Mutex<BTreeMap<String, Weak<Semaphore>>>,
    threads: Arc<Semaphore>,
    /// By user, a quick hash of the last password that was right, so that a fleet of one user's
    /// clients costs one slow hash.
    known: Mutex<BTreeMap<String, hmac::Tag>>,
}

impl Default for PasswordChecks {
    fn default() -> Self {
        Self {
            queues: Mutex::default(),
            threads: Arc::new(Semaphore::new(HASHING_THREADS)),
            known: Mutex::default(),
        }
    }
}

impl PasswordChecks {
    async fn turn_of(&self, client: &str) -> OwnedSemaphorePermit {
        self.queue_of(client).acquire_owned().await.expect("no queue is ever closed")
    }

    fn queue_of(&self, client: &str) -> Arc<Semaphore> {
        let mut queues = self.queues.lock();
        queues.get(client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(1));
            queues.retain(|_, it| it.strong_count() > 0);
            queues.insert(client.into(), Arc::downgrade(&queue));
            queue
        })
    }

    /// Runs `work` on a thread that may block. The work keeps its turn even if the caller leaves,
    /// so that nobody guesses faster by hanging up.
    async fn hash<T: Send + 'static>(
        &self,
        host: &Host,
        turn: OwnedSemaphorePermit,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (own, threads, (tell, told)) = (host.clone(), self.threads.clone(), oneshot::channel());
        let hashing = async move {
            let _held = (turn, threads.acquire().await);
            let _ = tell.send(own.unblock(work).await);
        };
        host.spawn(hashing).detach();
        match told.await {
            Ok(outcome) => outcome,
            Err(_node_is_stopping) => std::future::pending().await,
        }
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
        let (name, checks) = (user.to_owned(), self.password_checks());
        let turn = checks.turn_of(ADMINISTRATORS).await;
        checks.hash(host, turn, move || Password::new(&name, &text, is_for_sasl)).await
    }

    /// A password that is remembered waits for its client's earlier ones, and for no other client.
    async fn matches(
        &self,
        host: &Host,
        client: &str,
        user: &str,
        password: Password,
        text: String,
    ) -> bool {
        let checks = self.password_checks();
        let turn = checks.turn_of(client).await;
        let quick = password.sign(&hmac::Key::new(hmac::HMAC_SHA256, user.as_bytes()), &text);
        if checks.known.lock().get(user).is_some_and(|it| are_equal(it, quick)) {
            return true;
        }
        let (gate, user) = (self.clone(), user.to_owned());
        let checking = move || {
            let is_right = password.matches(&text);
            if is_right {
                gate.password_checks().known.lock().insert(user, quick);
            }
            is_right
        };
        checks.hash(host, turn, checking).await
    }

    /// Every protocol checks passwords here. An unknown user fails as a wrong password does.
    pub async fn log_in(
        &self,
        host: &Host,
        caller: &Permit,
        user: &str,
        proof: Proof,
    ) -> Option<Login> {
        let users = self.users().await;
        let password = users.password_of(user).cloned().unwrap_or_else(Password::of_nobody);
        let (times_disabled, is_known) = (users.times_disabled, users.password_of(user).is_some());
        drop(users);
        let is_right = match proof {
            Proof::Password(text) => {
                let client = caller.account().client_name();
                self.matches(host, client, user, password.clone(), text).await
            }
            Proof::DigestMd5(response) => response.proves(password.md5()) && password.admits_sasl(),
        };
        if !is_right {
            host.metrics().counter("logins_refused", "Wrong passwords, and unknown users").inc();
            // What is no user's name may be a password that was typed in its place.
            let user = if is_known { user } else { "an unknown user" };
            self.denials().note(caller.caller(), format_args!("a wrong password for {user}"));
        }
        is_right.then(|| self.login_of(caller, user.into(), password, times_disabled))
    }

    /// There is none if the token is forged, has expired, or is older than its user's password.
    /// `age` is given the earliest and the latest that it can have been issued.
    pub fn log_in_by_token(
        &self,
        key: &TokenKey,
        age: impl FnOnce(RangeInclusive<WallTime>) -> Duration,
        caller: &Permit,
        token: &str,
    ) -> Option<Login> {
        let (claim, signature) = token.rsplit_once('.')?;
        let (user, expires) = claim.split_once('.')?;
        let user = String::from_utf8(hex::decode(user).ok()?).ok()?;
        let users = self.users_if_known()?;
        let login = |password| self.login_of(caller, user.clone(), password, users.times_disabled);
        let login = login(users.password_of(&user)?.clone());
        let (earliest, latest) = expires.split_once('.').unwrap_or((expires, expires));
        let issued = |end: &str| {
            Some(WallTime(0) + Duration::from_millis(end.parse().ok()?).saturating_sub(TOKEN_LIFE))
        };
        let is_good = are_equal(login.sign(key, claim), hex::decode(signature).ok()?)
            && age(issued(earliest)?..=issued(latest)?) < TOKEN_LIFE;
        is_good.then_some(login)
    }

    fn login_of(
        &self,
        caller: &Permit,
        user: String,
        password: Password,
        times_disabled: u64,
    ) -> Login {
        Login {
            permit: caller.for_user(&user, self.permit_by_name(&user)),
            user,
            password,
            times_disabled,
            gate: self.clone(),
        }
    }
}

impl Login {
    pub fn token(&self, key: &TokenKey, now: RangeInclusive<WallTime>) -> String {
        let [earliest, latest] = [*now.start(), *now.end()].map(|it| (it + TOKEN_LIFE).0);
        let mut claim = format!("{}.{earliest}", hex::encode(&self.user));
        if latest > earliest {
            claim = format!("{claim}.{latest}");
        }
        format!("{claim}.{}", hex::encode(self.sign(key, &claim)))
    }

    fn sign(&self, key: &TokenKey, claim: &str) -> hmac::Tag {
        match self.times_disabled {
            0 => self.password.sign(&key.0, claim),
            times => self.password.sign(&key.0, &format!("{claim}.{times}")),
        }
    }

    /// Whether its token would still be taken, but for its age.
    pub fn is_current(&self) -> bool {
        self.gate.users_if_known().is_some_and(|users| self.is_current_in(&users))
    }

    pub fn is_current_in(&self, users: &Users) -> bool {
        users.times_disabled == self.times_disabled
            && users.password_of(&self.user) == Some(&self.password)
    }

    /// The server's last message in the exchange that led to this login.
    pub fn confirmation(&self, response: &digest_md5::Response) -> String {
        response.confirmation(self.password.md5())
    }

    /// Ends when the user's password changes or goes, or the user loses any right.
    pub async fn until_ended(self) {
        let is_outdated = |users: &Users| users.password_of(&self.user) != Some(&self.password);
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
        let token = gate
            .login_of(&Permit::UNLIMITED, "app".into(), set_passwords(), 0)
            .token(&key, now..=now);
        let works = |key, now: WallTime, token: &str| {
            gate.log_in_by_token(key, |it| now - *it.end(), &Permit::UNLIMITED, token).is_some()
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
