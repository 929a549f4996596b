//! Without TLS, the HTTP port knows no caller's name. Once etcd's port takes passwords, whoever
//! administers the cluster here must give one too, or could set any, or fetch the cluster's secret.

use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use stratum_access::users::Proof;
use stratum_access::{Permit, Resource, Right};
use stratum_cluster::Node;

use super::config::{Port, Secret};
use super::needs;

const USERS_WAIT: Duration = Duration::from_secs(5);
/// The commands give a read up after two seconds.
const USERS_WAIT_OF_READ: Duration = Duration::from_millis(1500);
const UNKNOWN: &str = "this node has not heard from the MetaStore who may administer the cluster; \
    see `stratum status`. A new cluster needs `stratum init` first\n";
const DENIED: &str = "after `etcdctl auth enable` this takes an administrator's password: set \
    STRATUM_LOGIN to NAME:PASSWORD, or give curl --user. With no name, the `secret` in a node's \
    config will do\n";

/// Closes the paths that are for administrators.
pub(super) fn guard(paths: Router, node: Node, secret: Secret) -> Router {
    paths.route_layer(from_fn_with_state((node, secret), check))
}

async fn check(
    State((node, secret)): State<(Node, Secret)>,
    request: Request,
    next: Next,
) -> Result<Response, (StatusCode, &'static str)> {
    let (gate, path) = (node.gate(), request.uri().path());
    let credentials = basic_credentials(request.headers());
    let has_secret = credentials.as_ref().is_some_and(|(user, password)| {
        user.is_empty() && verify_slices_are_equal(password.as_bytes(), secret.0.as_bytes()).is_ok()
    });
    let needs_login = needs::on(Port::Http)(path).is_none()
        && !has_secret
        && match gate.are_users_enabled() {
            Some(is_enabled) => is_enabled,
            None if brings_meta_store_up(path) => false,
            // It tells no more than the status does.
            None if request.method().is_safe() && path == "/v1/nodes" => false,
            None => {
                let wait = if request.method().is_safe() { USERS_WAIT_OF_READ } else { USERS_WAIT };
                let users = node.host().timeout(wait, gate.users()).await;
                users.map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, UNKNOWN))?.is_enabled
            }
        };
    let caller = request.extensions().get().expect("`serve_http` gives every request a permit");
    if needs_login && !is_administrator(&node, caller, credentials).await {
        return Err((StatusCode::FORBIDDEN, DENIED));
    }
    Ok(next.run(request).await)
}

/// These cannot wait for the users, which the MetaStore holds. None tells a secret, or sets a
/// password in a cluster that has been founded.
fn brings_meta_store_up(path: &str) -> bool {
    matches!(
        path,
        "/v1/init"
            | "/v1/allow-growth"
            | "/v1/resume"
            | "/v1/recover"
            | "/v1/losses"
            | "/v1/restore"
    )
}

async fn is_administrator(node: &Node, caller: &Permit, login: Option<(String, String)>) -> bool {
    let Some((user, password)) = login else { return false };
    let login = node.gate().log_in(node.host(), caller, &user, Proof::Password(password)).await;
    login.is_some_and(|it| it.is_current() && it.permit.allows(Right::Admin, Resource::CLUSTER))
}

fn basic_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let coded = headers.get(header::AUTHORIZATION)?.as_bytes().strip_prefix(b"Basic ")?;
    let text = String::from_utf8(BASE64_STANDARD.decode(coded).ok()?).ok()?;
    text.split_once(':').map(|(user, password)| (user.into(), password.into()))
}
