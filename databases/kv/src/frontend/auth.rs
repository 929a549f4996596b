//! Whose rights a call has: those of its token's user, or else those of its connection.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use stratum_access::users::{Change, ChangeError, Login, Proof, Rejection, TokenKey, Users};
use stratum_access::{Gate, Permit};
use stratum_frontend::Identify;
use stratum_layers::time::Issued;
use tonic::Status;

use super::token_clock::TokenAge;
use super::users::rejected;
use super::{Frontend, PATIENCE, no_leader};
use crate::pb;

/// Clients call these before they have a token. Each has its connection's rights then.
const TOKENLESS: [&str; 4] = ["/Authenticate", "/AuthStatus", "/MemberList", "/Status"];
/// The JSON gateway takes metadata under a prefix too.
const TOKEN_HEADERS: [&str; 4] =
    ["token", "grpc-metadata-token", "authorization", "grpc-metadata-authorization"];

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
            wants_leader: ["hasleader", "grpc-metadata-hasleader"]
                .iter()
                .any(|name| headers.get(*name).is_some_and(|it| it == "true")),
            token: TOKEN_HEADERS
                .iter()
                .find_map(|name| headers.get(*name).filter(|it| !it.is_empty()))
                .cloned(),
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
        let token = token.filter(|_| !path.ends_with("/Authenticate"));
        if token.is_none() && connection.has_certificate() {
            return Ok(None);
        }
        if self.auth_if_enabled().await?.is_none() {
            return Ok(None);
        }
        let Some(token) = token else {
            return check_tokenless(path).map(|()| None);
        };
        self.refresh_token_time().await;
        let (now, mut uncertain) = (self.token_time(), None);
        let mut login = self.log_in_by(connection, &token, |issued| {
            uncertain = Some(issued.clone()).filter(|it| it.start() < it.end());
            now - *issued.end()
        });
        if let Some(issued) = uncertain {
            let age = Box::pin(self.ask(TokenAge { issued, now })).await?;
            login = self.log_in_by(connection, &token, |_| age);
        }
        Ok(Some(Box::new(login.ok_or_else(invalid_token)?)))
    }

    /// For the checks that are made before the JSON gateway has a request's body.
    pub fn identify(self: Arc<Self>) -> Identify {
        Arc::new(move |connection, headers| {
            let least_age = |issued: Issued| self.token_time() - *issued.end();
            Some(self.log_in_by(connection, &Metadata::of(headers).token?, least_age)?.permit)
        })
    }

    fn log_in_by(
        &self,
        connection: &Permit,
        token: &HeaderValue,
        age: impl FnOnce(Issued) -> Duration,
    ) -> Option<Login> {
        let Auth { gate, token_key, .. } = self.settings.auth.as_ref()?;
        let token = token.to_str().ok()?.trim_start_matches("Bearer ");
        let login = gate.log_in_by_token(token_key, age, connection, token)?;
        gate.are_users_enabled()?.then_some(login)
    }

    /// Whether [`login_for`](Self::login_for) would still admit a call. Its request may come at any
    /// time after its headers, so ask this last of all before acting on it.
    pub(super) fn check_still_admitted(
        &self,
        path: &str,
        permit: &Permit,
        login: Option<&Login>,
    ) -> Result<(), Status> {
        let is_enabled = |auth: &Auth| auth.gate.are_users_enabled() == Some(true);
        match login {
            Some(login) => login.is_current().then_some(()).ok_or_else(invalid_token),
            None if permit.has_certificate() => Ok(()),
            None if self.settings.auth.as_ref().is_some_and(is_enabled) => check_tokenless(path),
            None => Ok(()),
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
        let now = self.date_token().await.ok_or_else(no_leader)?;
        let token = login.token(token_key, now);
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
                let is_void = |users: &Users| !users.is_enabled || !login.is_current_in(users);
                tokio::select! {
                    biased;
                    () = login.clone().until_ended() => outdated(()),
                    () = gate.until_users(is_void) => outdated(()),
                }
            }),
            (Some(gate), None) if !permit.has_certificate() => {
                async move { gate.until_users(|it| it.is_enabled).await }.map(outdated).boxed()
            }
            _ => pending().boxed(),
        }
    }
}

fn check_tokenless(path: &str) -> Result<(), Status> {
    let is_exempt = TOKENLESS.iter().any(|method| path.ends_with(method));
    is_exempt.then_some(()).ok_or_else(|| rejected(Rejection::EmptyUser))
}

fn invalid_token() -> Status {
    Status::unauthenticated("etcdserver: invalid auth token")
}
