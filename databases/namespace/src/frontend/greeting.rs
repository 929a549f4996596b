//! From a client's first bytes to a session.

use std::net::SocketAddr;
use std::time::Duration;

use stratum_access::Right;
use stratum_frontend::{Caller, Closed, FramedSocket, Protocol};
use stratum_serving::Pinned;
use stratum_stack::FailureKind;
use stratum_types::Principal;

use super::connection::Connection;
use super::hangup::Hangup;
use super::hub::Client;
use super::isolation_check::patience;
use super::{Frontend, WHOLE};
use crate::Namespace;
use crate::machine::{Command, Connect};
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, Password, SessionId, Zxid};
use crate::protocol::handshake::{Hello, Welcome};
use crate::protocol::jute::Input;
use crate::tree::{Session, Totals};

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// A real one takes 45.
const HELLO_BYTES_MAX: usize = 1024;
/// How long a client may take over the last bytes that it is sent.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);
/// A connection that never logged in counts against its address for this much longer. That limits
/// how fast a stranger can open sessions, and guess passwords.
const STRANGER_PAUSE: Duration = Duration::from_secs(2);

impl Protocol for Frontend {
    fn connections_max(&self) -> usize {
        self.settings.connections_max
    }

    fn is_open(&self) -> bool {
        !self.handle.replica().is_leaving()
    }

    async fn converse(&self, Caller { mut socket, permit, address, greeted }: Caller<'_>) {
        let mut is_stranger = *permit.principal() == Principal::Unauthenticated;
        let Err(why) = async {
            (is_stranger || permit.allows(Right::Read, WHOLE))
                .then_some(())
                .ok_or(Hangup::Denied)?;
            let hello = self.hear_hello(&mut socket, is_stranger).await?;
            if !is_stranger {
                greeted();
            }
            // Boxed, since every idle connection would otherwise keep room for it.
            let mut connection = Box::pin(self.welcome(&mut socket, hello, address)).await?;
            let mut of_user = None;
            if is_stranger {
                of_user = Some(Box::pin(connection.log_in_first(permit)).await?);
                is_stranger = false;
                greeted();
            }
            connection.run(of_user.as_ref().unwrap_or(permit)).await
        }
        .await;
        self.note_hangup(why);
        if why == Hangup::Finished {
            let _ = self.host().timeout(FAREWELL_WAIT, socket.close()).await;
        }
        if is_stranger {
            drop(socket);
            self.host().sleep(STRANGER_PAUSE).await;
        }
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

    /// A four-letter word is answered here, and goes no further.
    async fn hear_hello(
        &self,
        socket: &mut FramedSocket,
        is_stranger: bool,
    ) -> Result<Hello, Hangup> {
        let hearing = async {
            loop {
                socket.receive().await?;
                let word = socket.received().first_chunk().copied().filter(|_| !is_stranger);
                if let Some(text) = word.and_then(|word| self.answer_word(&word)) {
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

    async fn welcome<'a>(
        &'a self,
        socket: &'a mut FramedSocket,
        hello: Hello,
        address: String,
    ) -> Result<Connection<'a>, Hangup> {
        let (shortest, longest) =
            (self.settings.session_timeout_min, self.settings.session_timeout_max);
        let (timeout, renewed) = (hello.timeout.max(shortest).min(longest), self.host().now());
        let pinned = self.pinned.by(socket.account());
        let joining = self.host().timeout(patience(timeout), self.join(&pinned, &hello, timeout));
        // A node that wakes from a pause finds hellos whose clients have long since gone elsewhere.
        // Acting on those would take their sessions from them.
        let joined = tokio::select! {
            biased;
            why = until_gone(socket) => return Err(why),
            joined = joining => joined.unwrap_or(Err(Hangup::CutOff))?,
        };
        let Some((epoch, password)) = joined else {
            Welcome::EXPIRED.answer(&hello, socket.output());
            return Err(Hangup::Finished);
        };

        let credentials = credentials_of(&address);
        let client = Client { epoch, address, timeout, renewed };
        let attached = self.hub.attach(client, socket.account())?;
        Welcome { session: epoch.session, password, timeout }.answer(&hello, socket.output());
        Ok(Connection::new(self, pinned, socket, attached, epoch, credentials))
    }

    /// Opens or resumes the session in the log. There is none if it is over, or not this client's.
    async fn join(
        &self,
        pinned: &Pinned<Namespace>,
        hello: &Hello,
        timeout: Duration,
    ) -> Result<Option<(ConnectionEpoch, Password)>, Hangup> {
        let password = match (hello.resume, hello.password) {
            (None, _) => self.draw_password(),
            (Some(_), None) => return Ok(None),
            (Some(session), Some(password)) => {
                // In a storm the log may be slow, and the session must not expire in the queue.
                if pinned.read_stale(move |view| Session::admits(view, session, &password)).await? {
                    self.keep_alive(session);
                }
                password
            }
        };
        self.reach(hello.last_seen).await?;
        loop {
            let if_held_since = self.held_since(pinned, hello.resume).await?;
            let connect = Connect { resume: hello.resume, password, timeout, if_held_since };
            match pinned.propose(&Command::Connect(connect.clone())).await {
                Err(failure) if failure.kind == FailureKind::Overloaded => self.back_off().await,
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

    /// As far as this replica knows.
    async fn held_since(
        &self,
        pinned: &Pinned<Namespace>,
        session: Option<SessionId>,
    ) -> Result<Option<Zxid>, Hangup> {
        let Some(session) = session else {
            return Ok(None);
        };
        let known = pinned.read_stale(move |view| Session::load(view, session)).await?;
        Ok(Some(known.map_or(Zxid::default(), |it| it.held_since)))
    }

    /// Makes sure that this namespace has come as far as what the client has seen.
    async fn reach(&self, seen: Zxid) -> Result<(), Hangup> {
        let is_behind = || self.pinned.read_stale(move |view| Ok(!Totals::has_passed(view, seen)?));
        if is_behind().await? {
            self.handle.read().await?;
            if is_behind().await? {
                return Err(Hangup::Foreign);
            }
        }
        Ok(())
    }

    fn draw_password(&self) -> Password {
        let [high, low] = [(); 2].map(|()| u128::from(self.host().random()));
        (high << u64::BITS | low).to_le_bytes()
    }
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
