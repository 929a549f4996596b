//! `POST /v1/tree`: one node of the namespace and its children, from any node of the cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde_json::json;
use stratum_access::{Account, OverBudget, Permit, Resource, Right};
use stratum_cluster::Node;
use stratum_namespace::Namespace;
use stratum_namespace::frontend::{Look, Sight};
use stratum_namespace::model::Code;
use stratum_serving::Served;
use stratum_stack::{Database, Failure, Turns};
use stratum_table_api::json::text_or_bytes;
use tokio::sync::oneshot;

/// A look takes up to 2 MB between nodes, and six times that as JSON.
const LOOKS_MAX: usize = 8;
const LOOKS_PER_CLIENT_MAX: usize = 2;
const CLEARING_WAIT: Duration = Duration::from_secs(10);
const CLEARING_CHECK: Duration = Duration::from_millis(50);

pub(super) fn routes(node: &Node) -> Router<Node> {
    let turns = Arc::new(Turns::new(LOOKS_MAX, LOOKS_PER_CLIENT_MAX));
    let namespace = node.serve::<Namespace>(node.host(), None).answering::<Look>();
    Router::new().route("/v1/tree", post(show)).with_state((namespace, turns))
}

async fn show(
    State((namespace, turns)): State<(Served<Namespace>, Arc<Turns>)>,
    Extension(permit): Extension<Permit>,
    Json(look): Json<Look>,
) -> Response {
    if let Err(denied) = permit.check(Right::Read, Resource::all_of(Namespace::NAME)) {
        return refuse(StatusCode::FORBIDDEN, &denied.to_string());
    }
    let (account, (answer, answered)) = (permit.account().clone(), oneshot::channel());
    let (_path, client) = (account.hold(look.path.len()), account.client());
    let (turn, host) = (turns.take(client).await, namespace.host().clone());
    // A replica goes on if the caller hangs up, so the turn must too.
    let looking = async move {
        let seen = look_once_cleared(&namespace.by(&account), look).await;
        let _ =
            answer.send((namespace.host().isolate(move || describe(seen, &account)).await, turn));
    };
    host.spawn(looking).detach();
    match answered.await {
        Ok((response, _turn)) => response,
        Err(_) => refuse(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping; try another"),
    }
}

/// Waits while a session that has ended still has nodes there.
async fn look_once_cleared(
    namespace: &Served<Namespace>,
    look: Look,
) -> Result<Result<Sight, Code>, Failure> {
    let deadline = namespace.host().now() + CLEARING_WAIT;
    loop {
        match namespace.read(look.clone()).await {
            Ok(Err(Code::SessionExpired)) if namespace.host().now() < deadline => {}
            seen => return seen,
        }
        namespace.host().sleep(CLEARING_CHECK).await;
    }
}

fn refuse(code: StatusCode, why: &str) -> Response {
    (code, format!("{why}\n")).into_response()
}

fn describe(seen: Result<Result<Sight, Code>, Failure>, account: &Account) -> Response {
    match seen {
        Ok(Ok(Sight { data, stat, children, next })) => {
            let data = data.as_deref().map(text_or_bytes);
            let page = json!({"data": data, "stat": stat, "children": children, "next": next});
            match encode(&page, account) {
                Ok(page) => ([(header::CONTENT_TYPE, "application/json")], page).into_response(),
                Err(why) => refuse(StatusCode::TOO_MANY_REQUESTS, &why.to_string()),
            }
        }
        Ok(Err(Code::NoNode)) => refuse(StatusCode::NOT_FOUND, "there is no such node"),
        Ok(Err(Code::NoAuth)) => {
            refuse(StatusCode::FORBIDDEN, "its ACL does not let everyone read it")
        }
        Ok(Err(Code::ConnectionLoss)) => {
            refuse(StatusCode::SERVICE_UNAVAILABLE, "an import is under way")
        }
        Ok(Err(Code::SessionExpired)) => refuse(
            StatusCode::SERVICE_UNAVAILABLE,
            "an ended session's nodes are being deleted; try again",
        ),
        Ok(Err(_)) => refuse(StatusCode::BAD_REQUEST, "a path looks like /config/colour"),
        Err(why) => refuse(StatusCode::SERVICE_UNAVAILABLE, &why.message),
    }
}

/// It is measured first, so that no memory is taken for a page that there is no room for.
fn encode(page: &serde_json::Value, account: &Account) -> Result<Vec<u8>, OverBudget> {
    struct Length(usize);
    impl std::fmt::Write for Length {
        fn write_str(&mut self, text: &str) -> std::fmt::Result {
            self.0 += text.len();
            Ok(())
        }
    }
    let mut length = Length(0);
    let _ = std::fmt::write(&mut length, format_args!("{page}"));
    account.check_room_for(length.0)?;
    let mut bytes = Vec::with_capacity(length.0);
    serde_json::to_writer(&mut bytes, page).expect("a Vec has room");
    Ok(bytes)
}
