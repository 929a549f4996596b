//! Logging in by SASL. The client asks for a challenge, and then answers it. A failure ends the
//! connection.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_access::users::digest_md5::Challenge;
use stratum_access::users::{Login, Proof};
use stratum_access::{Permit, Right};

use super::Connection;
use crate::frontend::hangup::Hangup;
use crate::frontend::{Frontend, WHOLE};
use crate::model::{Code, Data, Zxid};
use crate::protocol::jute::{Input, frame};
use crate::protocol::opcode;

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
}

impl Connection<'_> {
    /// Serves a caller without a certificate nothing but a login, and returns its user's permit.
    pub async fn log_in_first(&mut self, stranger: &Permit) -> Result<Permit, Hangup> {
        let host = self.frontend.host();
        let logging_in = async {
            self.take_requests()?;
            loop {
                self.exchange_until(|this, _| this.peek()).await?;
                let frame = self.take_request();
                let input = &mut Input(&frame);
                let (xid, kind): (i32, i32) = input.read()?;
                if kind != opcode::SASL {
                    return Err(self.refuse_login(xid));
                }
                if let Some(permit) = self.take_sasl_step(xid, input.read()?, stranger).await? {
                    return Ok(permit);
                }
            }
        };
        host.timeout(LOGIN_WAIT, logging_in).await.unwrap_or(Err(Hangup::Silent))
    }

    /// Returns the user's permit after the last step.
    pub(super) async fn take_sasl_step(
        &mut self,
        xid: i32,
        token: Data,
        caller: &Permit,
    ) -> Result<Option<Permit>, Hangup> {
        self.until(Self::is_settled).await?;
        let (answer, permit) = match std::mem::take(&mut self.sasl) {
            Sasl::Unused => {
                let challenge = Challenge::random();
                let text = challenge.text();
                self.sasl = Sasl::Challenged(challenge);
                (text, None)
            }
            Sasl::Challenged(challenge) => {
                let verifying = self.frontend.verify(challenge, token, caller);
                let verified = self.frontend.host().timeout(LOGIN_WAIT, verifying).await;
                let Some((login, confirmation)) = verified.map_err(|_| Hangup::Unavailable)? else {
                    return Err(self.refuse_login(xid));
                };
                let permit = login.permit.clone();
                self.credentials.sasl = Some(login.user.as_str().into());
                self.pinned = self.pinned.for_user(&login.user);
                self.sasl = Sasl::LoggedIn(login.until_ended().boxed());
                (confirmation, Some(permit))
            }
            Sasl::LoggedIn(_) => return Err(self.refuse_login(xid)),
        };
        self.reply(xid, Zxid::default(), Ok(answer)).map(|()| permit)
    }

    /// ZooKeeper's client reads a token from the reply, whatever its code says.
    fn refuse_login(&mut self, xid: i32) -> Hangup {
        let zxid = Zxid::default();
        let refusal = self.reply_with(zxid, |output| {
            frame(output, &(xid, zxid, Code::AuthFailed as i32, Data::None))
        });
        refusal.err().unwrap_or(Hangup::Finished)
    }
}

impl Frontend {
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
        [caller, &login.permit]
            .iter()
            .any(|it| it.allows(Right::Read, WHOLE))
            .then_some((login, confirmation))
    }
}
