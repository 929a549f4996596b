//! `POST /v1/tree`: one node of the namespace and its children, from any node of the cluster.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_access::{Permit, Resource, Right};
use stratum_cluster::{Node, Purpose};
use stratum_namespace::Namespace;
use stratum_namespace::door::{Sight, browse};
use stratum_namespace::model::Code;
use stratum_net::{Handler, Lane, Message, Request};
use stratum_stack::Database;
use stratum_table_api::json::text_or_bytes;

const ANSWER_WAIT: Duration = Duration::from_secs(3);
const REPLICAS_TRIED_MAX: usize = 3;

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

pub(super) fn routes() -> Router<Node> {
    Router::new().route("/v1/tree", post(show))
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
        here.host().spawn(looking).detach();
    })
}

async fn look_here(node: &Node, Look { path, from }: Look) -> <Look as Request>::Reply {
    let replica = node.find_shard(&Purpose::HOME).and_then(|home| node.replica(home));
    let namespace = replica.and_then(|it| it.database()).ok_or("it has no replica")?;
    browse(&namespace, &path, from).await.map_err(|why| why.message)
}

async fn show(
    State(node): State<Node>,
    Extension(permit): Extension<Permit>,
    Json(look): Json<Look>,
) -> Response {
    let refuse = |code: StatusCode, why: &str| (code, format!("{why}\n")).into_response();
    if let Err(denied) = permit.check(Right::Read, Resource::all_of(Namespace::NAME)) {
        return refuse(StatusCode::FORBIDDEN, &denied.to_string());
    }
    match ask_replicas(&node, &look).await {
        Ok(Ok(Sight { data, stat, children, next })) => {
            let data = data.as_deref().map(text_or_bytes);
            Json(json!({"data": data, "stat": stat, "children": children, "next": next}))
                .into_response()
        }
        Ok(Err(Code::NoNode)) => refuse(StatusCode::NOT_FOUND, "there is no such node"),
        Ok(Err(Code::NoAuth)) => {
            refuse(StatusCode::FORBIDDEN, "its ACL does not let everyone read it")
        }
        Ok(Err(_)) => refuse(StatusCode::BAD_REQUEST, "a path looks like /config/colour"),
        Err(why) => refuse(StatusCode::SERVICE_UNAVAILABLE, &why),
    }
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
