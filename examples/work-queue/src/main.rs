//! `stratum`, with the queue in every node and an HTTP frontend to it.

use std::process::ExitCode;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use serde::Deserialize;
use stratum::node::config::Config;
use stratum::node::{self, Node};
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Answer, Failure, FailureKind, Handle, Stack};
use work_queue::{Command, Job, Queue, next_job};

fn main() -> ExitCode {
    stratum::main(WithQueue)
}

struct WithQueue;

impl stratum::Extension for WithQueue {
    fn stack(&self, standard: Stack) -> Stack {
        standard.serve(Queue)
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        let routes = Router::new()
            .route("/sessions", post(open_session))
            .route("/queue", get(read).post(write));
        let secret = config.secret.0.clone();
        node::serve_http_frontend(node, config, |queue| {
            routes.clone().with_state(Frontend { queue, secret: secret.clone() })
        })
        .await
    }
}

#[derive(Clone)]
struct Frontend {
    queue: Handle<Queue>,
    secret: String,
}

/// A command that is sent again with the same two takes effect once, through whichever node.
#[derive(Deserialize)]
struct Once {
    #[serde(with = "hex")]
    session: Vec<u8>,
    request: u64,
}

type Response<T> = Result<Json<T>, (StatusCode, String)>;

async fn open_session(State(frontend): State<Frontend>) -> Json<String> {
    Json(hex::encode(
        SessionId::issue(frontend.queue.host(), frontend.secret.as_bytes()).to_bytes(),
    ))
}

async fn write(
    State(Frontend { queue, secret }): State<Frontend>,
    Query(Once { session, request }): Query<Once>,
    Json(command): Json<Command>,
) -> Response<Answer<Queue>> {
    let session = SessionId::parse(&session, secret.as_bytes()).map_err(failed)?;
    let proposing =
        queue.propose(&command).with(WriteId { session, request, settled_below: request });
    let late = |_| failed(FailureKind::OutcomeUnknown.because("no answer yet; send it again"));
    let answer = queue.host().timeout(Duration::from_secs(5), proposing.into_future()).await;
    answer.map_err(late)?.map(Json).map_err(failed)
}

async fn read(State(Frontend { queue, .. }): State<Frontend>) -> Response<Option<Job>> {
    let view = queue.read().await.map_err(failed)?;
    next_job(&view).map(Json).map_err(|fault| failed(queue.report(fault)))
}

fn failed(Failure { kind, message }: Failure) -> (StatusCode, String) {
    match kind {
        FailureKind::Invalid | FailureKind::Expired => (StatusCode::BAD_REQUEST, message),
        _ => (StatusCode::SERVICE_UNAVAILABLE, message),
    }
}
