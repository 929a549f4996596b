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
const NEEDS_SECRET: &str = "this cluster has users, and this node cannot check their passwords \
    until it hears the MetaStore; set STRATUM_LOGIN to :SECRET, with the `secret` in a node's config\n";
const DENIED: &str = "after `etcdctl auth enable` this takes an administrator's password: set \
    STRATUM_LOGIN to NAME:PASSWORD, or give curl --user. With no name, the `secret` in a node's \
    config will do\n";

/// Closes the paths that are for administrators.
pub(super) fn guard(paths: Router, node: Node, secret: Secret) -> Router {
    paths.route_layer(from_fn_with_state((node, secret), check))
}

async fn check(
    State((node, secret)): State<(Node, Secret)>,
    mut request: Request,
    next: Next,
) -> Result<Response, (StatusCode, &'static str)> {
    let path = request.uri().path();
    let credentials = basic_credentials(request.headers());
    let has_secret = credentials.as_ref().is_some_and(|(user, password)| {
        user.is_empty() && verify_slices_are_equal(password.as_bytes(), secret.0.as_bytes()).is_ok()
    });
    let needs_login = needs::on(Port::Http)(path).is_none()
        && !has_secret
        && are_users_enabled(&node, path, request.method().is_safe()).await?;
    if needs_login {
        let caller = request.extensions().get().expect("`serve_http` gives every request a permit");
        let permit = administrator(&node, caller, credentials).await;
        // So that the audit log has the user's name.
        request.extensions_mut().insert(permit.ok_or((StatusCode::FORBIDDEN, DENIED))?);
    }
    Ok(next.run(request).await)
}

async fn are_users_enabled(
    node: &Node,
    path: &str,
    is_read: bool,
) -> Result<bool, (StatusCode, &'static str)> {
    let refusal = match node.gate().are_users_enabled() {
        Some(is_enabled) => return Ok(is_enabled),
        // It tells no more than the status does.
        None if is_read && path == "/v1/nodes" => return Ok(false),
        None if !brings_meta_store_up(path) => (StatusCode::SERVICE_UNAVAILABLE, UNKNOWN),
        None if node.were_users_enabled().await => (StatusCode::FORBIDDEN, NEEDS_SECRET),
        None => return Ok(false),
    };
    let wait = if is_read { USERS_WAIT_OF_READ } else { USERS_WAIT };
    let users = node.host().timeout(wait, node.gate().users()).await;
    users.map(|it| it.is_enabled).map_err(|_| refusal)
}

/// These cannot wait for the users, which the MetaStore holds, so a node goes by its note of whether there
/// were any. None tells a secret, or sets a password in a cluster that has been founded.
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

/// Each denial is logged.
async fn administrator(
    node: &Node,
    caller: &Permit,
    credentials: Option<(String, String)>,
) -> Option<Permit> {
    let Some((user, password)) = credentials else {
        node.gate().note_denial(caller, "it gave no administrator's password");
        return None;
    };
    let login = node.gate().log_in(node.host(), caller, &user, Proof::Password(password)).await?;
    login.permit.check(Right::Admin, Resource::CLUSTER).ok()?;
    login.is_current().then_some(login.permit)
}

fn basic_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let coded = headers.get(header::AUTHORIZATION)?.as_bytes().strip_prefix(b"Basic ")?;
    let text = String::from_utf8(BASE64_STANDARD.decode(coded).ok()?).ok()?;
    text.split_once(':').map(|(user, password)| (user.into(), password.into()))
}
