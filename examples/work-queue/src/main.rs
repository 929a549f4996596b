//! `stratum`, with the queues in every node and an HTTP frontend to them.

use stratum::prelude::*;
use work_queue::{Action, AllWaiting, Command, Job, NextJob, Queues, WAITING};

const DATASET: &str = "queues";

fn main() -> ExitCode {
    stratum::main(WithQueues)
}

struct WithQueues;
impl Extension for WithQueues {
    fn stack(&self, standard: Stack) -> Stack {
        standard.serve(Queues)
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        let queues = serve_database(node, config);
        let queues = queues.answering::<NextJob>().listing::<AllWaiting>().answering_watches();
        let routes = Router::new()
            .route("/queues/{name}", get(read).post(write))
            .route("/waiting", get(list))
            .route("/watch", get(watch))
            .route("/watch/{name}", get(watch));
        serve_http_frontend(node, config, queues, routes).await
    }
}

async fn write(
    caller: Caller<Queues>,
    id: RequestId,
    Path(name): Path<String>,
    Json(action): Json<Action>,
) -> Reply<Answer<Queues>> {
    let queue = Partition::new(caller.dataset(DATASET).await?, name);
    Ok(Json(caller.propose_once(id, Command { queue, action }).await?))
}

async fn read(caller: Caller<Queues>, Path(name): Path<String>) -> Reply<Option<Job>> {
    let queue = Partition::new(caller.dataset(DATASET).await?, name);
    Ok(Json(caller.read(NextJob(queue)).await?))
}

async fn list(caller: Caller<Queues>, cursor: Cursor) -> Reply<JsonPage<(String, Job)>> {
    Ok(Json(caller.page(DATASET, AllWaiting, cursor).await?))
}

async fn watch(
    caller: Caller<Queues>,
    name: Option<Path<String>>,
    cursor: Cursor,
) -> Result<Response, Failed> {
    let dataset = caller.dataset(DATASET).await?;
    let prefix = match name {
        Some(Path(name)) => WAITING.partition_prefix(&Partition::new(dataset, name)),
        None => WAITING.dataset_prefix(dataset),
    };
    caller.watch_rows(WAITING, prefix, cursor, |change| change).await
}
