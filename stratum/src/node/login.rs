//! Without TLS, the HTTP port knows no caller's name. Once etcd's port takes passwords, whoever
//! administers the cluster here must give one too, or could set any, or fetch the tokens' secret.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use stratum_access::users::Proof;
use stratum_access::{Permit, Resource, Right};
use stratum_cluster::Node;

use super::config::Port;
use super::needs;

const USERS_WAIT: Duration = Duration::from_secs(5);
/// These bring the MetaStore up, so they cannot wait for the users that it holds.
const BEFORE_USERS: [&str; 5] =
    ["/v1/init", "/v1/resume", "/v1/recover", "/v1/losses", "/v1/restore"];
const UNKNOWN: &str = "this node has not heard from the MetaStore who may administer the cluster; \
    see `stratum status`\n";
const DENIED: &str = "after `etcdctl auth enable` this takes an administrator's password: set \
    STRATUM_LOGIN to NAME:PASSWORD, or give curl --user\n";

pub(super) async fn demand(
    State(node): State<Node>,
    request: Request,
    next: Next,
) -> Result<Response, (StatusCode, &'static str)> {
    let (gate, path) = (node.gate(), request.uri().path());
    let needs_login = needs::on(Port::Http)(path).is_none()
        && match gate.are_users_enabled() {
            Some(is_enabled) => is_enabled,
            None if BEFORE_USERS.contains(&path) => false,
            None => {
                let users = node.host().timeout(USERS_WAIT, gate.users()).await;
                users.map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, UNKNOWN))?.is_enabled
            }
        };
    let caller = request.extensions().get().expect("`serve_http` gives every request a permit");
    if needs_login && !is_administrator(&node, caller, request.headers()).await {
        return Err((StatusCode::FORBIDDEN, DENIED));
    }
    Ok(next.run(request).await)
}

async fn is_administrator(node: &Node, caller: &Permit, headers: &HeaderMap) -> bool {
    let Some((user, password)) = basic_credentials(headers) else { return false };
    let login = node.gate().log_in(node.host(), caller, &user, Proof::Password(password)).await;
    login.is_some_and(|it| {
        it.is_token_current() && it.permit.allows(Right::Admin, Resource::CLUSTER)
    })
}

fn basic_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let coded = headers.get(header::AUTHORIZATION)?.as_bytes().strip_prefix(b"Basic ")?;
    let text = String::from_utf8(BASE64_STANDARD.decode(coded).ok()?).ok()?;
    text.split_once(':').map(|(user, password)| (user.into(), password.into()))
}
