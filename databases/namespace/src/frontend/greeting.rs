//! From a client's first bytes to a session.

use std::net::SocketAddr;
use std::time::Duration;

use stratum_stack::{ClientId, FailureKind, Fault, View};

use super::Frontend;
use super::connection::Connection;
use super::hangup::Hangup;
use super::hub::Client;
use super::isolation_check::patience;
use super::socket::Socket;
use crate::machine::{Command, Connect};
use crate::model::acl::Credentials;
use crate::model::{ConnectionEpoch, Password, Zxid};
use crate::protocol::handshake::{Hello, Welcome};
use crate::protocol::jute::{Input, frame};
use crate::tree::{Session, Totals};

const HELLO_WAIT: Duration = Duration::from_secs(10);
/// A real one takes 45.
const HELLO_BYTES_MAX: usize = 1024;

impl Frontend {
    /// A four-letter word is answered here, and goes no further.
    pub(super) async fn hear_hello(&self, socket: &mut Socket) -> Result<Hello, Hangup> {
        let hearing = async {
            loop {
                socket.receive().await?;
                let word = socket.received().first_chunk().copied();
                if let Some(text) = word.and_then(|word| self.answer_word(&word)) {
                    socket.account().check_room_for(text.len())?;
                    socket.output().extend_from_slice(text.as_bytes());
                    socket.charge(0);
                    return Err(Hangup::Finished);
                }
                if let Some(hello) = socket.take_frame(HELLO_BYTES_MAX)? {
                    return Ok(Input(&hello).read()?);
                }
            }
        };
        self.host().timeout(HELLO_WAIT, hearing).await.unwrap_or(Err(Hangup::Silent))
    }

    pub(super) async fn welcome<'a>(
        &'a self,
        socket: &'a mut Socket,
        hello: Hello,
        address: String,
    ) -> Result<Connection<'a>, Hangup> {
        let (shortest, longest) =
            (self.settings.session_timeout_min, self.settings.session_timeout_max);
        let (timeout, renewed) = (hello.timeout.max(shortest).min(longest), self.host().now());
        let joining = self
            .host()
            .timeout(patience(timeout), self.join(socket.account().client(), &hello, timeout));
        // A node that wakes from a pause finds hellos whose clients have long since gone elsewhere.
        // Acting on those would take their sessions from them.
        let joined = tokio::select! {
            biased;
            why = until_gone(socket) => return Err(why),
            joined = joining => joined.unwrap_or(Err(Hangup::CutOff))?,
        };
        let Some((epoch, password)) = joined else {
            frame(socket.output(), &Welcome::EXPIRED);
            return Err(Hangup::Finished);
        };

        let credentials = credentials_of(&address);
        let client = Client { epoch, address, timeout, renewed };
        let mailbox = self.hub.attach(client, socket.account())?;
        frame(socket.output(), &Welcome { session: epoch.session, password, timeout });
        Ok(Connection::new(self, socket, mailbox, epoch, credentials))
    }

    /// Opens or resumes the session in the log. There is none if it is over, or not this client's.
    async fn join(
        &self,
        client: ClientId,
        hello: &Hello,
        timeout: Duration,
    ) -> Result<Option<(ConnectionEpoch, Password)>, Hangup> {
        let password = match (hello.resume, hello.password) {
            (None, _) => self.draw_password(),
            (Some(_), None) => return Ok(None),
            (Some(session), Some(password)) => {
                // In a storm the log may be slow, and the session must not expire in the queue.
                if self.glance(|view| Session::admits(view, session, &password))? {
                    self.keep_alive(session);
                }
                password
            }
        };
        self.reach(hello.last_seen).await?;
        let connect = Connect { resume: hello.resume, password, timeout };
        loop {
            match self.handle.propose(&Command::Connect(connect.clone())).by(client).await {
                Err(failure) if failure.kind == FailureKind::Overloaded => self.back_off().await,
                answer => {
                    return Ok(answer?.ok().map(|done| (connect.epoch(done.zxid), password)));
                }
            }
        }
    }

    /// Makes sure that this namespace has come as far as what the client has seen.
    async fn reach(&self, seen: Zxid) -> Result<(), Hangup> {
        let is_behind = || self.glance(|view| Ok(Totals::load(view)?.zxid < seen));
        if is_behind()? {
            self.handle.read().await?;
            if is_behind()? {
                return Err(Hangup::Foreign);
            }
        }
        Ok(())
    }

    /// Reads what this replica has, which may be old.
    fn glance<T>(&self, read: impl FnOnce(&View) -> Result<T, Fault>) -> Result<T, Hangup> {
        Ok(read(&self.handle.read_stale()?).map_err(|fault| self.handle.report(fault))?)
    }

    fn draw_password(&self) -> Password {
        let [high, low] = [(); 2].map(|()| u128::from(self.host().random()));
        (high << u64::BITS | low).to_le_bytes()
    }
}

/// Ends if the client leaves. Requests that it sends early stay in the socket's buffer.
async fn until_gone(socket: &mut Socket) -> Hangup {
    while socket.received().len() < HELLO_BYTES_MAX {
        if let Err(why) = socket.receive().await {
            return why;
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
