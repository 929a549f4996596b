//! Gives the commands that a later one could undo [their tickets](Node::run_with_ticket).

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use stratum_cluster::{AdminError, Node, Subject, Ticketed};

use super::http::Refusal;

/// Of a request, and of the refusal that names a valid one.
pub const TICKET_HEADER: &str = "stratum-ticket";

pub(super) async fn with_ticket(
    State(node): State<Node>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let subject = subject(request.uri().path()).filter(|_| request.method() == Method::POST);
    let Some(subject) = subject else { return Ok(next.run(request).await) };
    let ticket = request.headers().get(TICKET_HEADER).map(|text| {
        let number = text.to_str().ok().and_then(|it| it.parse().ok());
        number.ok_or_else(|| Refusal(AdminError::Invalid("a ticket is a number".into())))
    });
    let only_adds =
        matches!(request.uri().path(), "/v1/instances/create" | "/v1/instances/restore");
    let (ticket, command) = (ticket.transpose()?, next.run(request));
    let outcome = match only_adds {
        true => node.begin_with_ticket(subject, ticket, command).await,
        false => node.run_with_ticket(subject, ticket, command).await,
    };
    Ok(match outcome.map_err(Refusal)? {
        Ticketed::Ran(response) => response,
        Ticketed::Void(valid) => {
            let why = "other commands keep coming first; try again\n";
            (StatusCode::PRECONDITION_FAILED, [(TICKET_HEADER, valid)], why).into_response()
        }
    })
}

fn subject(path: &str) -> Option<Subject> {
    match Vec::from_iter(path.strip_prefix("/v1/")?.split('/'))[..] {
        ["access" | "users"] => Some(Subject::Access),
        ["backup", "start" | "stop"] => Some(Subject::Backup),
        ["instances", "create" | "drop" | "restore"] => Some(Subject::Instances),
        ["layers", _] | ["shards", _, "layers", _] => Some(Subject::Layers),
        ["upgrade", ..] => Some(Subject::Upgrade),
        ["nodes", node, "drain" | "remove"] => node.parse().ok().map(Subject::Node),
        ["shards", shard, "move" | "replicas" | "switch" | "unpin"] => {
            shard.parse().ok().map(Subject::Shard)
        }
        _ => None,
    }
}
