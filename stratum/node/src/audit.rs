//! Logs who calls the HTTP endpoints that change the cluster.

use std::time::Duration;

use axum::Extension;
use axum::body::to_bytes;
use axum::extract::Request;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use stratum_access::Permit;
use stratum_cluster::Node;

const DENIALS_PERIOD: Duration = Duration::from_secs(10);

pub(super) async fn log_changes(
    Extension(permit): Extension<Permit>,
    request: Request,
    next: Next,
) -> Response {
    let (head, body) = request.into_parts();
    // The server has read it all by now.
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let (action, is_of_rights) = (action(&head, &body), head.uri.path().starts_with("/v1/access"));
    let answering = next.run(Request::from_parts(head, body.into()));
    let Some(action) = action else { return answering.await };
    let mut response = Response::default();
    let answering = async {
        response = answering.await;
        match response.status() {
            status if status.is_success() => Ok(()),
            // Its words say whether the change was saved all the same. Another call's may hold a secret.
            status if is_of_rights => Err(format!("{status}: {}", words_of(&mut response).await)),
            status => Err(status.to_string()),
        }
    };
    let _ = permit.audited(action, answering).await;
    response
}

async fn words_of(response: &mut Response) -> String {
    let body = to_bytes(std::mem::take(response.body_mut()), usize::MAX).await.unwrap_or_default();
    *response.body_mut() = body.clone().into();
    String::from_utf8_lossy(&body).trim().into()
}

/// A body is told only where it is known to hold no secret, as a backup's URL may.
fn action(head: &Parts, body: &[u8]) -> Option<String> {
    let path = head.uri.path();
    match path.split('/').collect::<Vec<_>>()[2..] {
        _ if head.method.is_safe() => None,
        ["verify" | "losses"] | ["backup", "status" | "wait"] => None,
        // Its handler logs it, without the password.
        ["users"] => None,
        ["access" | "quotas" | "recover" | "resume" | "upgrade", ..]
        | ["instances", "create" | "drop"]
        | ["shards" | "layers" | "nodes", _, ..] => {
            let words = serde_json::from_slice::<serde_json::Value>(body).ok();
            Some(words.map_or(path.into(), |words| format!("{path} {words}")))
        }
        _ => Some(path.into()),
    }
}

pub(super) async fn keep_summing_up_denials(node: Node) {
    loop {
        node.host().tick(DENIALS_PERIOD).await;
        node.gate().sum_up_denials();
    }
}
