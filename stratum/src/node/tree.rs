//! `POST /v1/tree`: one node of the namespace and its children, from any node of the cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_access::{Account, OverBudget, Permit, Resource, Right};
use stratum_cluster::{Node, Purpose};
use stratum_namespace::Namespace;
use stratum_namespace::frontend::{Sight, browse};
use stratum_namespace::model::Code;
use stratum_net::{Handler, Lane, Message, Request};
use stratum_stack::{Database, Turns};
use stratum_table_api::json::text_or_bytes;
use tokio::sync::oneshot;

const ANSWER_WAIT: Duration = Duration::from_secs(3);
const REPLICAS_TRIED_MAX: usize = 3;
/// A look takes up to 2 MB between nodes, and six times that as JSON.
const LOOKS_MAX: usize = 8;
const LOOKS_PER_CLIENT_MAX: usize = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Look {
    path: String,
    #[serde(default)]
    from: u32,
}

impl Message for Look {
    const NAME: &'static str = "tree.look";
    const LANE: Lane = Lane::Bulk;
}

impl Request for Look {
    /// Or why this replica cannot say.
    type Reply = Result<Result<Sight, Code>, String>;
}

pub(super) fn routes(node: &Node) -> Router<Node> {
    let turns = Arc::new(Turns::new(LOOKS_MAX, LOOKS_PER_CLIENT_MAX));
    Router::new().route("/v1/tree", post(show)).with_state((node.clone(), turns))
}

pub(super) fn serve_peers(node: &Node) -> Handler {
    let here = node.clone();
    node.peers().serve(move |_, look: Look, responder| {
        let node = here.clone();
        let looking = async move {
            if let Ok(reply) = node.host().timeout(ANSWER_WAIT, look_here(&node, look)).await {
                responder.reply(&reply);
            }
        };
        here.host().for_clients().spawn(looking).detach();
    })
}

async fn look_here(node: &Node, Look { path, from }: Look) -> <Look as Request>::Reply {
    let replica = node.find_shard(&Purpose::HOME).and_then(|home| node.replica(home));
    let namespace = replica.and_then(|it| it.database()).ok_or("it has no replica")?;
    browse(&namespace, path, from).await.map_err(|why| why.message)
}

async fn show(
    State((node, turns)): State<(Node, Arc<Turns>)>,
    Extension(permit): Extension<Permit>,
    Json(look): Json<Look>,
) -> Response {
    if let Err(denied) = permit.check(Right::Read, Resource::all_of(Namespace::NAME)) {
        return refuse(StatusCode::FORBIDDEN, &denied.to_string());
    }
    let (account, (answer, answered)) = (permit.account().clone(), oneshot::channel());
    let (_path, client) = (account.hold(look.path.len()), account.client());
    let (turn, host) = (turns.take(client).await, node.host().for_clients());
    // A replica goes on if the caller hangs up, so the turn must too.
    let looking = async move {
        let seen = ask_replicas(&node, &look).await;
        let _ = answer.send((node.host().isolate(move || describe(seen, &account)).await, turn));
    };
    host.spawn(looking).detach();
    match answered.await {
        Ok((response, _turn)) => response,
        Err(_) => refuse(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping; try another"),
    }
}

fn refuse(code: StatusCode, why: &str) -> Response {
    (code, format!("{why}\n")).into_response()
}

fn describe(seen: <Look as Request>::Reply, account: &Account) -> Response {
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
        Ok(Err(_)) => refuse(StatusCode::BAD_REQUEST, "a path looks like /config/colour"),
        Err(why) => refuse(StatusCode::SERVICE_UNAVAILABLE, &why),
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

async fn ask_replicas(node: &Node, look: &Look) -> <Look as Request>::Reply {
    let home = node.find_shard(&Purpose::HOME);
    let replicas = home.map_or(Vec::new(), |home| node.hosts_of(home, Namespace::NAME));
    let mut why = "this node has not yet heard where the namespace is".to_owned();
    for (replica, _) in replicas.into_iter().take(REPLICAS_TRIED_MAX) {
        match node.peers().call(replica, look, ANSWER_WAIT).await {
            Ok(Ok(seen)) => return Ok(seen),
            Ok(Err(failure)) => why = format!("{replica} cannot read the namespace: {failure}"),
            Err(failure) => why = format!("{replica} cannot be asked: {failure}"),
        }
    }
    Err(why)
}
