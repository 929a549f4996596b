//! Logging in by SASL. The client asks for a challenge, and then answers it. A failure ends the
//! connection.

use std::future::poll_fn;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_access::users::digest_md5::Challenge;
use stratum_access::users::{Login, Proof};
use stratum_access::{Permit, Right, SMALL_BYTES_MAX};
use stratum_frontend::FramedSocket;

use super::{Connection, Serve};
use crate::frontend::hangup::Hangup;
use crate::frontend::{Frontend, WHOLE};
use crate::model::{Code, Data, Zxid};
use crate::protocol::jute::{Input, frame};
use crate::protocol::{opcode, reply};

/// For a caller who has no rights until then.
const LOGIN_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) enum Sasl {
    #[default]
    Unused,
    Challenged(Challenge),
    /// The future ends when the login does.
    LoggedIn(BoxFuture<'static, ()>),
}

impl Sasl {
    pub fn check_not_ended(&mut self, context: &mut Context) -> Result<(), Hangup> {
        let Self::LoggedIn(ending) = self else { return Ok(()) };
        if ending.poll_unpin(context).is_ready() { Err(Hangup::Denied) } else { Ok(()) }
    }

    /// Returns the token to answer with, and after the last step the login. None is a refusal.
    async fn step(
        &mut self,
        frontend: &Frontend<impl Serve>,
        token: Data,
        caller: &Permit,
    ) -> Option<(String, Option<Login>)> {
        match std::mem::take(self) {
            Self::Unused => {
                let challenge = Challenge::random();
                let text = challenge.text();
                *self = Self::Challenged(challenge);
                Some((text, None))
            }
            Self::Challenged(challenge) => {
                let (login, confirmation) = frontend.verify(challenge, token, caller).await?;
                Some((confirmation, Some(login)))
            }
            Self::LoggedIn(_) => None,
        }
    }
}

impl<B: Serve> Connection<'_, B> {
    pub(super) async fn take_sasl_step(
        &mut self,
        xid: i32,
        token: Data,
        caller: &Permit,
    ) -> Result<(), Hangup> {
        self.until(B::is_settled).await?;
        let stepping = self.sasl.step(self.frontend, token, caller);
        let step = self.frontend.host().timeout(LOGIN_WAIT, stepping).await;
        let Some((answer, login)) = step.map_err(|_| Hangup::Unavailable)? else {
            self.reply_with(Zxid::default(), |output| refuse_login(output, xid))?;
            return Err(Hangup::Finished);
        };
        login.into_iter().for_each(|login| self.adopt_login(login));
        self.reply(xid, Zxid::default(), Ok(answer))
    }

    pub fn adopt_login(&mut self, login: Login) {
        self.credentials.sasl = Some(login.user.as_str().into());
        self.sasl = Sasl::LoggedIn(login.until_ended().boxed());
    }
}

/// ZooKeeper's client reads a token from the reply, whatever its code says.
fn refuse_login(output: &mut Vec<u8>, xid: i32) {
    frame(output, &(xid, Zxid::default(), Code::AuthFailed as i32, Data::None));
}

impl<B: Serve> Frontend<B> {
    /// Serves a caller without a certificate nothing but a login. It gets no pong, which would say
    /// that its session is being renewed. The last reply is left unsent.
    pub(in crate::frontend) async fn log_in_first(
        &self,
        socket: &mut FramedSocket,
        stranger: &Permit,
    ) -> Result<Login, Hangup> {
        let mut sasl = Sasl::Unused;
        let logging_in = async {
            loop {
                poll_fn(|context| socket.poll_flush(context)).await?;
                socket.admit_frame(SMALL_BYTES_MAX)?;
                let Some(frame) = socket.take_frame() else {
                    socket.receive().await?;
                    socket.charge(0);
                    continue;
                };
                let input = &mut Input(&frame);
                let (xid, kind): (i32, i32) = input.read()?;
                let step = match kind {
                    opcode::PING => continue,
                    opcode::SASL => sasl.step(self, input.read()?, stranger).await,
                    _ => None,
                };
                let Some((answer, login)) = step else {
                    refuse_login(socket.output(), xid);
                    return Err(Hangup::Finished);
                };
                reply::reply(socket.output(), xid, Zxid::default(), Ok(answer));
                if let Some(login) = login {
                    return Ok(login);
                }
            }
        };
        self.host().timeout(LOGIN_WAIT, logging_in).await.unwrap_or(Err(Hangup::Silent))
    }

    /// A login fails too if neither it nor the connection gives a right to the namespace.
    async fn verify(
        &self,
        challenge: Challenge,
        token: Data,
        caller: &Permit,
    ) -> Option<(Login, String)> {
        let response = challenge.read_response(&token?)?;
        let proof = Proof::DigestMd5(response.clone());
        let login = self.gate.as_ref()?.log_in(self.host(), caller, &response.user, proof).await?;
        let confirmation = login.confirmation(&response);
        let may_connect =
            caller.allows(Right::Read, WHOLE) || login.permit.check(Right::Read, WHOLE).is_ok();
        may_connect.then_some((login, confirmation))
    }
}
