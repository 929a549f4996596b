//! `stratum`, with the queue in every node and an HTTP frontend to it.

use std::process::ExitCode;

use axum::{Json, Router, routing::get};
use serde::{Deserialize, Serialize};
use stratum::node::http_frontend::{Caller, Reply, RequestId};
use stratum::node::{self, Node, config::Config};
use stratum_serving::Query;
use stratum_stack::{Answer, Fault, Stack, View};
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
        let queue = node::serve_database(node, config).answering::<NextJob>();
        let routes = Router::new().route("/queue", get(read).post(write));
        node::serve_http_frontend(node, config, queue, routes).await
    }
}

async fn write(
    queue: Caller<Queue>,
    id: RequestId,
    Json(command): Json<Command>,
) -> Reply<Answer<Queue>> {
    Ok(Json(queue.propose_once(id, command).await?))
}

async fn read(queue: Caller<Queue>) -> Reply<Option<Job>> {
    Ok(Json(queue.read(NextJob).await?))
}

#[derive(Clone, Serialize, Deserialize)]
struct NextJob;

impl Query for NextJob {
    type Database = Queue;
    const NAME: &'static str = "next job";
    type Answer = Option<Job>;

    fn read(&self, view: &View) -> Result<Option<Job>, Fault> {
        next_job(view)
    }
}
