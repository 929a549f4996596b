//! From a client's first bytes to a session.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use stratum_access::users::Login;
use stratum_access::{Account, Permit, Right};
use stratum_frontend::{Caller, Closed, FramedSocket, Protocol};
use stratum_serving::Pinned;
use stratum_stack::{BriefReader, FailureKind, Fault, View};
use stratum_types::Principal;

use super::claimant::Claimant;
use super::connection::Connection;
use super::hangup::Hangup;
use super::hub::Client;
use super::isolation_check::patience;
use super::session_password;
use super::{Frontend, WHOLE};
use crate::Namespace;
use crate::machine::{Command, Connect};
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, Password, Zxid};
use crate::protocol::handshake::{Hello, Welcome};
use crate::protocol::jute::Input;
use crate::tree::Totals;

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// A real one takes 45.
const HELLO_BYTES_MAX: usize = 1024;
/// How long a client may take over the last bytes that it is sent.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);
/// A connection that never logged in counts against its address for this much longer. That limits
/// how fast a stranger can open sessions, and guess passwords.
const STRANGER_PAUSE: Duration = Duration::from_secs(2);

/// What one view says of a hello.
struct Standing {
    /// Whether the namespace has come as far as what the client has seen.
    has_passed: bool,
    /// Of the session to resume, if that is open and may be the caller's.
    held_since: Option<Zxid>,
}

impl Standing {
    fn of(view: &View, claimant: &Claimant) -> Result<Self, Fault> {
        let has_passed = Totals::has_passed(view, claimant.hello.last_seen)?;
        Ok(Self { has_passed, held_since: claimant.session(view)?.map(|it| it.held_since) })
    }
}

impl Protocol for Frontend {
    fn connections_max(&self) -> usize {
        self.settings.connections_max
    }

    fn is_open(&self) -> bool {
        !self.handle.replica().is_leaving()
    }

    fn note_backlog(&self) {
        self.liveness.note_backlog();
    }

    fn note_backlog_of(&self, client: &str) {
        self.liveness.note_backlog_of::<Namespace>(client);
    }

    async fn converse(&self, caller: Caller<'_>) {
        let Caller { mut socket, permit, address, greeted } = caller;
        let mut is_stranger = *permit.principal() == Principal::Unauthenticated;
        let mut is_served = false;
        let Err(why) = async {
            may_say_hello(permit).then_some(()).ok_or(Hangup::Denied)?;
            let hello = self.hear_hello(&mut socket, Some(permit).filter(|_| !is_stranger)).await?;
            if !is_stranger {
                greeted();
            }
            // Boxed, since every idle connection would otherwise keep room for it.
            let (mut connection, login) =
                Box::pin(self.welcome(&mut socket, hello, address, permit)).await?;
            is_served = true;
            let mut of_user = None;
            if let Some(login) = login {
                of_user = Some(login.permit.clone());
                connection.adopt_login(*login);
                is_stranger = false;
                greeted();
            }
            let waking = permit.drain().until_asked().then(|()| std::future::pending());
            tokio::select! {
                biased;
                never = waking => never,
                ended = connection.run(of_user.as_ref().unwrap_or(permit)) => ended,
            }
        }
        .await;
        self.note_hangup(why);
        let owes_greeting = !is_served && socket.unsent_bytes() > 0;
        if owes_greeting || matches!(why, Hangup::Finished | Hangup::Unavailable) {
            self.close(&mut socket, permit).await;
        }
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
                self.hear_unanswered(&Claimant::new(hello, permit), socket.account());
            } else if let Some(session) = hello.resume {
                // Some clients take a hang-up during a login for a wrong password, and give up.
                greeted();
                if let Ok(Some(_)) = self.log_in_to_resume(&mut socket, hello, permit).await {
                    self.keep_alive(session, socket.account());
                }
                self.close(&mut socket, permit).await;
            }
        }
        self.note_hangup(Hangup::Full);
    }

    fn note_closed(&self, why: Closed) {
        self.note_hangup(why.into());
    }
}

impl Frontend {
    fn note_hangup(&self, why: Hangup) {
        self.host().mark(why.mark());
        self.traffic.hung_up(why);
    }

    async fn close(&self, socket: &mut FramedSocket, permit: &Permit) {
        let closing = async {
            socket.close().await?;
            let is_staying = self.is_open() && !permit.drain().is_asked();
            if is_staying { Ok(()) } else { socket.linger().await }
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
                let answer = |(word, permit): (_, &Permit)| {
                    self.answer_word(&word, permit.allows(Right::Admin, WHOLE))
                };
                if let Some(text) = word.zip(known).and_then(answer) {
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
        permit: &Permit,
    ) -> Result<(Connection<'a>, Option<Box<Login>>), Hangup> {
        let (timeout, renewed) = (self.timeout_for(&hello), self.host().now());
        let pinned = self.pinned.by(socket.account());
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
            self.host().timeout(patience(timeout), self.join(&pinned, &claimant, timeout));
        // A node that wakes from a pause finds hellos whose clients have long since gone elsewhere.
        // Acting on those would take their sessions from them.
        let joined = tokio::select! {
            biased;
            why = until_gone(socket) => {
                if stranger.is_none() || login.is_some() {
                    self.hear_unanswered(&claimant, socket.account());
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
                self.keep_alive(epoch.session, socket.account());
            }
        }

        let credentials = credentials_of(&address);
        let client = Client { epoch, address, timeout, renewed };
        let attached = self.hub.attach(client, socket.account())?;
        let connection =
            Connection::new(self, pinned, socket, attached, epoch, timeout, credentials);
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
        let (pinned, timeout) = (self.pinned.by(socket.account()), self.timeout_for(&hello));
        if !self.may_resume(&pinned, &Claimant::new(hello, stranger)).await? {
            Welcome::EXPIRED.answer(&hello, socket.output());
            return Err(Hangup::Finished);
        }
        Welcome { session, password, timeout }.answer(&hello, socket.output());
        let login = self.log_in_first(socket, stranger).await?;
        if self.is_impostor(&pinned, &Claimant::logged_in(hello, &login)).await? {
            return Err(Hangup::Denied);
        }
        Ok(Some(login))
    }

    async fn may_resume(
        &self,
        pinned: &Pinned<Namespace>,
        claimant: &Claimant,
    ) -> Result<bool, Hangup> {
        let reading = async { self.standing(pinned, self.handle.read().await?, claimant).await };
        let standing =
            self.host().timeout(patience(self.timeout_for(&claimant.hello)), reading).await;
        let Standing { has_passed, held_since } = standing.unwrap_or(Err(Hangup::CutOff))?;
        has_passed.then_some(held_since.is_some()).ok_or(Hangup::Foreign)
    }

    /// Whether it asks for an imported session that it may not have. The log checks only the password.
    async fn is_impostor(
        &self,
        pinned: &Pinned<Namespace>,
        claimant: &Claimant,
    ) -> Result<bool, Hangup> {
        Ok(claimant.as_adopter().is_some() && !self.may_resume(pinned, claimant).await?)
    }

    /// Opens or resumes the session in the log. There is none if it is over, or not this client's.
    async fn join(
        &self,
        pinned: &Pinned<Namespace>,
        claimant: &Claimant,
        timeout: Duration,
    ) -> Result<Option<(ConnectionEpoch, Password)>, Hangup> {
        let hello = &claimant.hello;
        let password = match (hello.resume, hello.password) {
            (None, _) => session_password::draw(self.host(), self.handle.replica().format()),
            (Some(_), None) => return Ok(None),
            (Some(_), Some(password)) => password,
        };
        let client = pinned.served().account();
        let is_resume = self.renew_at_once(claimant, client)?;
        let place = self.joining.enter(client.payer(), is_resume);
        if self.joining.has_backlog() {
            self.host().mark("namespace.hello_waited");
            self.note_backlog_of(client.client_name());
        }
        let (_turn, caller) = (place.until_called().await, stratum_stack::Caller::default());
        loop {
            let held_since = self.held_since(pinned, claimant).await?;
            if self.is_impostor(pinned, claimant).await? {
                return Ok(None);
            }
            let if_held_since = hello.resume.map(|_| held_since.unwrap_or_default());
            let connect = Connect {
                resume: hello.resume,
                password: session_password::stored(password),
                timeout,
                if_held_since,
            };
            let command = match claimant.as_adopter() {
                Some(name) => Command::Adopt { connect: connect.clone(), client: name.into() },
                None => Command::Connect(connect.clone()),
            };
            let proposing = pinned.propose(&command).waiting(&caller);
            match if held_since.is_some() { proposing.first() } else { proposing }.await {
                Err(failure) if failure.kind == FailureKind::Overloaded => {
                    pinned.until_disks_may_have_room().await
                }
                // This replica was behind, and now is not. The client still waits here.
                Ok(Err(rejection)) if rejection.code == Code::SessionMoved => {}
                Ok(Err(rejection)) if rejection.code == Code::ConnectionLoss => {
                    return Err(Hangup::Unavailable);
                }
                answer => {
                    return Ok(answer?.ok().map(|done| (connect.epoch(done.zxid), password)));
                }
            }
        }
    }

    /// A client that tries in vain to resume its session is alive, and its next try may not even be heard.
    fn hear_unanswered(&self, claimant: &Claimant, client: &Account) {
        if self.renew_at_once(claimant, client) == Ok(true) {
            self.note_backlog_of(client.client_name());
        }
    }

    /// So that the session does not expire while its hello waits. Says whether there may be one.
    fn renew_at_once(&self, claimant: &Claimant, client: &Account) -> Result<bool, Hangup> {
        let mut reader = BriefReader::new(self.handle.read_stale()?);
        let found = reader.read_at_once(|view| claimant.session(view));
        if let (Ok(Ok(Some(_))), Some(session)) = (&found, claimant.hello.resume) {
            self.keep_alive(session, client);
        }
        Ok(!matches!(found, Ok(Ok(None))))
    }

    /// Renews the session, if this replica knows it. It fails for a client of another namespace.
    async fn held_since(
        &self,
        pinned: &Pinned<Namespace>,
        claimant: &Claimant,
    ) -> Result<Option<Zxid>, Hangup> {
        let mut standing = self.standing(pinned, self.handle.read_stale()?, claimant).await?;
        claimant
            .hello
            .resume
            .zip(standing.held_since)
            .inspect(|&(session, _)| self.keep_alive(session, pinned.served().account()));
        if !standing.has_passed {
            standing = self.standing(pinned, self.handle.read().await?, claimant).await?;
        }
        standing.has_passed.then_some(standing.held_since).ok_or(Hangup::Foreign)
    }

    /// After a restart every session's row is cold, so this outwaits a busy disk.
    async fn standing(
        &self,
        pinned: &Pinned<Namespace>,
        view: View,
        claimant: &Claimant,
    ) -> Result<Standing, Hangup> {
        let claimant = claimant.clone();
        let read = move |view: &View| Standing::of(view, &claimant);
        let standing = pinned.read_large(self.handle.hold(view), read, |_| 0).await?;
        Ok(standing.map_err(|fault| self.handle.report(fault))?)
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
