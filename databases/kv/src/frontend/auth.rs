//! Whose rights a call has: those of its token's user, or else those of its connection.

use axum::http::{HeaderMap, HeaderValue, header};
use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use stratum_access::users::{Change, ChangeError, Login, Proof, Rejection, TokenKey};
use stratum_access::{Gate, Permit};
use tonic::Status;

use super::users::rejected;
use super::{Frontend, PATIENCE, no_leader};
use crate::pb;

/// Clients call these before they have a token. Each has its connection's rights then.
const TOKENLESS: [&str; 4] = ["/Authenticate", "/AuthStatus", "/MemberList", "/Status"];

/// What the frontend needs of its node, in order to have users.
pub struct Auth {
    pub gate: Gate,
    pub token_key: TokenKey,
    /// Users are the whole cluster's, so a named instance has none of this.
    pub change_users: Option<Box<dyn Fn(Change) -> Changing + Send + Sync>>,
}

type Changing = BoxFuture<'static, Result<(), ChangeError>>;

/// What a call's headers say.
pub(super) struct Metadata {
    pub wants_leader: bool,
    pub token: Option<HeaderValue>,
}

impl Metadata {
    pub fn of(headers: &HeaderMap) -> Self {
        Self {
            wants_leader: headers.get("hasleader").is_some_and(|it| it == "true"),
            token: headers.get("token").or_else(|| headers.get(header::AUTHORIZATION)).cloned(),
        }
    }
}

impl Frontend {
    /// There is none if the call goes by its connection's permit.
    pub(super) async fn login_for(
        &self,
        path: &str,
        connection: &Permit,
        token: Option<HeaderValue>,
    ) -> Result<Option<Box<Login>>, Status> {
        let token = token.filter(|it| !it.is_empty() && !path.ends_with("/Authenticate"));
        if token.is_none() && connection.has_certificate() {
            return Ok(None);
        }
        let Some(Auth { gate, token_key, .. }) = self.auth_if_enabled().await? else {
            return Ok(None);
        };
        let Some(token) = token else {
            let is_exempt = TOKENLESS.iter().any(|method| path.ends_with(method));
            return if is_exempt { Ok(None) } else { Err(rejected(Rejection::EmptyUser)) };
        };
        let token = token.to_str().unwrap_or_default().trim_start_matches("Bearer ");
        match gate.log_in_by_token(token_key, self.host.wall_time(), connection, token) {
            Some(login) => Ok(Some(Box::new(login))),
            None => Err(Status::unauthenticated("etcdserver: invalid auth token")),
        }
    }

    /// A node that does not know yet serves nobody who has proved no name.
    async fn auth_if_enabled(&self) -> Result<Option<&Auth>, Status> {
        let Some(auth) = &self.settings.auth else { return Ok(None) };
        let is_enabled = match auth.gate.are_users_enabled() {
            Some(is_enabled) => is_enabled,
            None => {
                let learning = Box::pin(self.host.timeout(PATIENCE, auth.gate.users()));
                learning.await.map_err(|_| no_leader())?.is_enabled
            }
        };
        Ok(is_enabled.then_some(auth))
    }

    pub(super) async fn authenticate(
        &self,
        caller: &Permit,
        pb::PasswordRequest { name, password }: pb::PasswordRequest,
    ) -> Result<pb::TokenResponse, Status> {
        let Some(Auth { gate, token_key, .. }) = self.auth_if_enabled().await? else {
            return Err(Status::failed_precondition("etcdserver: authentication is not enabled"));
        };
        let wrong = "etcdserver: authentication failed, invalid user ID or password";
        let login = gate.log_in(&self.host, caller, &name, Proof::Password(password)).await;
        let login = login.ok_or_else(|| Status::invalid_argument(wrong))?;
        let token = login.token(token_key, self.host.wall_time());
        Ok(pb::TokenResponse { header: self.stale_header().await?, token })
    }

    /// Ends when a call that lasts must be checked again, with a status after which clients retry.
    /// A certificate's connection is closed whole instead.
    pub(super) fn until_outdated(
        &self,
        permit: &Permit,
        login: Option<&Login>,
    ) -> BoxFuture<'static, Status> {
        let outdated =
            |()| Status::unavailable("the caller's password or rights have changed; ask again");
        match (self.settings.auth.as_ref().map(|it| it.gate.clone()), login.cloned()) {
            (Some(gate), Some(login)) => Box::pin(async move {
                tokio::select! {
                    biased;
                    () = login.until_ended() => outdated(()),
                    () = gate.until_users(|it| !it.is_enabled) => outdated(()),
                }
            }),
            (Some(gate), None) if !permit.has_certificate() => {
                async move { gate.until_users(|it| it.is_enabled).await }.map(outdated).boxed()
            }
            _ => pending().boxed(),
        }
    }
}
