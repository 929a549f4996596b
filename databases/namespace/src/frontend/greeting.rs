//! From a client's first bytes to a session.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use stratum_access::users::Login;
use stratum_access::{Account, Permit, Right, ShutdownGuard};
use stratum_frontend::{Caller, Closed, FramedSocket, Protocol};
use stratum_types::Principal;

use super::backend::{Backend, Freshness, Standing};
use super::claimant::Claimant;
use super::connection::Connection;
use super::hangup::Hangup;
use super::hub::Client;
use super::isolation_check::patience;
use super::session_password;
use super::{Frontend, WHOLE};
use crate::machine::{Command, Connect};
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, Password, Zxid};
use crate::protocol::handshake::{Hello, Welcome};
use crate::protocol::jute::Input;

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// A real one takes 45.
const HELLO_BYTES_MAX: usize = 1024;
/// How long a client may take over the last bytes that it is sent.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);
/// How long a node that is stopping waits for a client to read its last answers. To drop the socket of one
/// that still sends would reset it, and lose them.
const LINGER: Duration = Duration::from_millis(750);
/// A connection that never logged in counts against its address for this much longer. That limits
/// how fast a stranger can open sessions, and guess passwords.
const STRANGER_PAUSE: Duration = Duration::from_secs(2);

impl<B: Backend> Protocol for Frontend<B> {
    fn connections_max(&self) -> usize {
        self.settings.connections_max
    }

    fn is_open(&self) -> bool {
        self.backend.is_open()
    }

    fn note_backlog(&self) {
        self.backend.note_backlog(None);
    }

    fn note_backlog_of(&self, client: &str) {
        self.backend.note_backlog(Some(client));
    }

    async fn converse(&self, caller: Caller<'_>) {
        let Caller { mut socket, permit, address, greeted } = caller;
        let mut is_stranger = *permit.principal() == Principal::Unauthenticated;
        let (mut is_served, mut guard) = (false, None);
        let Err(why) = async {
            may_say_hello(permit).then_some(()).ok_or(Hangup::Denied)?;
            let hello = self.hear_hello(&mut socket, Some(permit).filter(|_| !is_stranger)).await?;
            if !is_stranger {
                greeted();
            }
            // Boxed, since every idle connection would otherwise keep room for it.
            let (mut connection, login) =
                Box::pin(self.welcome(&mut socket, hello, address, permit)).await?;
            (is_served, guard) = (true, permit.hold_shutdown());
            let mut of_user = None;
            if let Some(login) = login {
                of_user = Some(login.permit.clone());
                connection.adopt_login(*login);
                is_stranger = false;
                greeted();
            }
            // It only wakes the connection, which looks for itself. So one poll is enough.
            let mut waking = pin!(permit.drain().until_asked());
            let _ = futures::poll!(&mut waking);
            connection.run(of_user.as_ref().unwrap_or(permit)).await
        }
        .await;
        self.note_hangup(why);
        let owes_greeting = !is_served && socket.unsent_bytes() > 0;
        if owes_greeting || matches!(why, Hangup::Finished | Hangup::Unavailable) {
            self.close(&mut socket, permit, guard.take()).await;
        }
        drop(guard);
        if is_stranger {
            drop(socket);
            self.host().sleep(STRANGER_PAUSE).await;
        }
    }

    async fn hear_surplus(&self, Caller { mut socket, permit, greeted, .. }: Caller<'_>) {
        if may_say_hello(permit)
            && let Ok(hello) = self.hear_hello(&mut socket, None).await
        {
            if *permit.principal() != Principal::Unauthenticated {
                let claimant = Claimant::new(hello, permit);
                self.backend.hear_unanswered(&claimant, socket.account().client_name());
            } else if let Some(session) = hello.resume {
                // Some clients take a hang-up during a login for a wrong password, and give up.
                greeted();
                if let Ok(Some(_)) = self.log_in_to_resume(&mut socket, hello, permit).await {
                    self.backend.keep_alive(session, socket.account().client_name());
                }
                self.close(&mut socket, permit, None).await;
            }
        }
        self.note_hangup(Hangup::Full);
    }

    fn note_closed(&self, why: Closed) {
        self.note_hangup(why.into());
    }
}

impl<B: Backend> Frontend<B> {
    fn note_hangup(&self, why: Hangup) {
        self.host().mark(why.mark());
        self.traffic.hung_up(why);
    }

    async fn close(
        &self,
        socket: &mut FramedSocket,
        permit: &Permit,
        guard: Option<ShutdownGuard>,
    ) {
        let closing = async {
            socket.close().await?;
            let is_staying = self.is_open() && !permit.drain().is_asked();
            if is_staying || self.host().timeout(LINGER, socket.linger()).await.is_ok() {
                return Ok(());
            }
            drop(guard);
            socket.linger().await
        };
        let _ = self.host().timeout(FAREWELL_WAIT, closing).await;
    }

    /// A four-letter word from a `known` caller is answered here, and goes no further.
    async fn hear_hello(
        &self,
        socket: &mut FramedSocket,
        known: Option<&Permit>,
    ) -> Result<Hello, Hangup> {
        let hearing = async {
            loop {
                socket.receive().await?;
                let word = socket.received().first_chunk().copied();
                if let Some((word, permit)) = word.zip(known)
                    && word.iter().all(u8::is_ascii_lowercase)
                    && let is_admin = permit.allows(Right::Admin, WHOLE)
                    && let Some(text) = Box::pin(self.answer_word(&word, is_admin)).await
                {
                    socket.account().check_room_for(text.len())?;
                    socket.output().extend_from_slice(text.as_bytes());
                    socket.charge(0);
                    return Err(Hangup::Finished);
                }
                socket.admit_frame(HELLO_BYTES_MAX)?;
                if let Some(hello) = socket.take_frame() {
                    return Ok(Input(&hello).read()?);
                }
            }
        };
        self.host().timeout(HELLO_WAIT, hearing).await.unwrap_or(Err(Hangup::Silent))
    }

    /// A stranger logs in here. The protocol welcomes it before that, but its session is neither
    /// moved nor renewed until it has.
    async fn welcome<'a>(
        &'a self,
        socket: &'a mut FramedSocket,
        hello: Hello,
        address: String,
        permit: &'a Permit,
    ) -> Result<(Connection<'a, B>, Option<Box<Login>>), Hangup> {
        let (timeout, renewed) = (self.timeout_for(&hello), self.host().now());
        let account = &socket.account().clone();
        let stranger = Some(permit).filter(|it| *it.principal() == Principal::Unauthenticated);
        let mut login = None;
        if let Some(stranger) = stranger {
            login = self.log_in_to_resume(socket, hello, stranger).await?;
        }
        let claimant = match &login {
            Some(login) => Claimant::logged_in(hello, login),
            None => Claimant::new(hello, permit),
        };
        let joining =
            self.host().timeout(patience(timeout), self.join(&claimant, account, timeout));
        // A node that wakes from a pause finds hellos whose clients have long since gone elsewhere.
        // Acting on those would take their sessions from them.
        let joined = tokio::select! {
            biased;
            why = until_gone(socket) => {
                if stranger.is_none() || login.is_some() {
                    self.backend.hear_unanswered(&claimant, account.client_name());
                }
                return Err(why);
            }
            joined = joining => joined.unwrap_or(Err(Hangup::CutOff))?,
        };
        let Some((epoch, password)) = joined else {
            // One that has had its answer is told when it calls again.
            if login.is_none() {
                Welcome::EXPIRED.answer(&hello, socket.output());
            }
            return Err(Hangup::Finished);
        };
        if login.is_none() {
            Welcome { session: epoch.session, password, timeout }.answer(&hello, socket.output());
            if let Some(stranger) = stranger {
                login = Some(self.log_in_first(socket, stranger).await?);
                self.backend.keep_alive(epoch.session, account.client_name());
            }
        }

        let credentials = credentials_of(&address);
        let client = Client { epoch, address, timeout, renewed };
        let attached = self.backend.attach(&self.hub, client, account)?;
        let ends = (socket, permit.account().client_name());
        let connection = Connection::new(self, ends, attached, epoch, timeout, credentials);
        let confirming = self.backend.confirm_attached(epoch, account);
        self.host().timeout(patience(timeout), confirming).await.unwrap_or(Err(Hangup::CutOff))?;
        Ok((connection, login.map(Box::new)))
    }

    fn timeout_for(&self, hello: &Hello) -> Duration {
        hello.timeout.max(self.settings.session_timeout_min).min(self.settings.session_timeout_max)
    }

    /// Welcomes a stranger back, and has it log in. It does nothing if the hello claims no session.
    async fn log_in_to_resume(
        &self,
        socket: &mut FramedSocket,
        hello: Hello,
        stranger: &Permit,
    ) -> Result<Option<Login>, Hangup> {
        let Some((session, password)) = hello.resume.zip(hello.password) else { return Ok(None) };
        let (account, timeout) = (&socket.account().clone(), self.timeout_for(&hello));
        if !self.may_resume(&Claimant::new(hello, stranger), account).await? {
            Welcome::EXPIRED.answer(&hello, socket.output());
            return Err(Hangup::Finished);
        }
        Welcome { session, password, timeout }.answer(&hello, socket.output());
        let login = self.log_in_first(socket, stranger).await?;
        if self.is_impostor(&Claimant::logged_in(hello, &login), account).await? {
            return Err(Hangup::Denied);
        }
        Ok(Some(login))
    }

    async fn may_resume(&self, claimant: &Claimant, account: &Account) -> Result<bool, Hangup> {
        let reading = self.backend.standing(claimant, account, Freshness::AfterBarrier);
        let standing =
            self.host().timeout(patience(self.timeout_for(&claimant.hello)), reading).await;
        let Standing { has_passed, held_since } = standing.unwrap_or(Err(Hangup::CutOff))?;
        has_passed.then_some(held_since.is_some()).ok_or(Hangup::Foreign)
    }

    /// Whether it asks for an imported session that it may not have. The log checks only the password.
    async fn is_impostor(&self, claimant: &Claimant, account: &Account) -> Result<bool, Hangup> {
        Ok(claimant.as_adopter().is_some() && !self.may_resume(claimant, account).await?)
    }

    /// Opens or resumes the session in the log. There is none if it is over, or not this client's.
    async fn join(
        &self,
        claimant: &Claimant,
        account: &Account,
        timeout: Duration,
    ) -> Result<Option<(ConnectionEpoch, Password)>, Hangup> {
        let hello = &claimant.hello;
        let password = match (hello.resume, hello.password) {
            (None, _) => session_password::draw(self.host(), self.backend.format()),
            (Some(_), None) => return Ok(None),
            (Some(_), Some(password)) => password,
        };
        let is_resume = self.backend.renew_at_once(claimant, account.client_name())?;
        let place = self.joining.enter(account.payer(), is_resume);
        if self.joining.has_backlog() {
            self.host().mark("namespace.hello_waited");
            self.note_backlog_of(account.client_name());
        }
        let _turn = place.until_called().await;
        loop {
            let held_since = self.held_since(claimant, account).await?;
            if self.is_impostor(claimant, account).await? {
                return Ok(None);
            }
            let if_held_since = hello.resume.map(|_| held_since.unwrap_or_default());
            let connect = Connect {
                resume: hello.resume,
                password: session_password::stored(password),
                timeout: timeout + B::renewal_interval(timeout),
                if_held_since,
            };
            let command = match claimant.as_adopter() {
                Some(name) => Command::Adopt { connect: connect.clone(), client: name.into() },
                None => Command::Connect(connect.clone()),
            };
            match self.backend.connect(&command, account, held_since.is_some()).await? {
                // The replica was behind, and now is not. The client still waits here.
                Err(rejection) if rejection.code == Code::SessionMoved => {}
                Err(rejection) if rejection.code == Code::ConnectionLoss => {
                    return Err(Hangup::Unavailable);
                }
                answer => return Ok(answer.ok().map(|done| (connect.epoch(done.zxid), password))),
            }
        }
    }

    /// Renews the session, if the replica knows it. It fails for a client of another namespace.
    async fn held_since(
        &self,
        claimant: &Claimant,
        account: &Account,
    ) -> Result<Option<Zxid>, Hangup> {
        let mut standing = self.backend.standing(claimant, account, Freshness::Stale).await?;
        if let Some((session, _)) = claimant.hello.resume.zip(standing.held_since) {
            self.backend.keep_alive(session, account.client_name());
        }
        if !standing.has_passed {
            standing = self.backend.standing(claimant, account, Freshness::AfterBarrier).await?;
        }
        standing.has_passed.then_some(standing.held_since).ok_or(Hangup::Foreign)
    }
}

/// A stranger's rights are checked when it has logged in.
fn may_say_hello(permit: &Permit) -> bool {
    *permit.principal() == Principal::Unauthenticated || permit.check(Right::Read, WHOLE).is_ok()
}

/// Ends if the client leaves. Requests that it sends early stay in the socket's buffer.
async fn until_gone(socket: &mut FramedSocket) -> Hangup {
    while socket.received().len() < HELLO_BYTES_MAX {
        if let Err(why) = socket.receive().await {
            return why.into();
        }
    }
    std::future::pending().await
}

fn credentials_of(address: &str) -> Credentials {
    Credentials::of(match address.parse() {
        Ok(SocketAddr::V4(address)) => Some(*address.ip()),
        Ok(SocketAddr::V6(address)) => address.ip().to_ipv4_mapped(),
        Err(_) => None,
    })
}
