//! The registry's program and its HTTP API. Bad input is refused here, before it reaches a log.

use registry::{Action, AllInstances, Command, INSTANCES, Instance, Listed, Lookup, Registry};
use std::collections::BTreeMap;
use stratum::prelude::*;

const DATASET: &str = "services";

fn main() -> ExitCode {
    stratum::main(WithRegistry)
}

struct WithRegistry;

impl Extension for WithRegistry {
    fn stack(&self, standard: Stack) -> Stack {
        standard.serve(Registry)
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        let served = serve_database(node, config);
        let served = served.answering::<Lookup>().listing::<AllInstances>().answering_watches();
        let served = served.transacting();
        let renew = |caller, request, path| send(caller, request, path, Action::Renew);
        let deregister = |caller, request, path| send(caller, request, path, Action::Deregister);
        let routes = Router::new()
            .route("/services/{service}", get(lookup))
            .route("/services/{service}/{id}", post(register))
            .route("/services/{service}/{id}/renew", post(renew))
            .route("/services/{service}/{id}/deregister", post(deregister))
            .route("/services/{service}/{id}/rename/{to}", post(rename))
            .route("/instances", get(list))
            .route("/watch", get(watch))
            .route("/watch/{service}", get(watch));
        serve_http_frontend(node, config, served, routes).await
    }
}

async fn register(
    caller: Caller<Registry>,
    request: RequestId,
    path: Path<(String, String)>,
    Json(instance): Json<Instance>,
) -> Reply<Answer<Registry>> {
    send(caller, request, path, registering(instance)?).await
}

/// Moves an instance to another service, which may be on another shard. No lookup finds it in both, or in neither.
async fn rename(
    caller: Caller<Registry>,
    request: RequestId,
    Path((from, id, to)): Path<(String, String, String)>,
    Json(instance): Json<Instance>,
) -> Reply<Transacted<Registry>> {
    let (from, to) = (partition(&caller, from).await?, partition(&caller, to).await?);
    let leave = Command { service: from, id: id.clone(), action: Action::Deregister };
    let join = Command { service: to, id, action: registering(instance)? };
    Ok(Json(caller.transact_once(request, leave, [join]).await?))
}

fn registering(instance: Instance) -> Result<Action, Failed> {
    let Instance { address, metadata, ttl_seconds } = &instance;
    let metadata_bytes: usize = metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
    require((1..=86_400).contains(ttl_seconds), "a TTL is from 1 to 86400 seconds")?;
    require((1..=256).contains(&address.len()), "an address has 1 to 256 bytes")?;
    require(metadata.len() <= 16, "metadata has at most 16 keys")?;
    require(metadata_bytes <= 512, "metadata has at most 512 bytes")?;
    Ok(Action::Register(instance))
}

/// Takes effect once, however often a client sends the same `request`, and to whichever node.
async fn send(
    caller: Caller<Registry>,
    request: RequestId,
    Path((service, id)): Path<(String, String)>,
    action: Action,
) -> Reply<Answer<Registry>> {
    require((1..=128).contains(&id.len()), "an instance's ID has 1 to 128 bytes")?;
    let service = partition(&caller, service).await?;
    Ok(Json(caller.propose_once(request, Command { service, id, action }).await?))
}

async fn lookup(
    caller: Caller<Registry>,
    Path(service): Path<String>,
) -> Reply<BTreeMap<String, Instance>> {
    let service = partition(&caller, service).await?;
    Ok(Json(caller.read(Lookup(service)).await?))
}

async fn list(caller: Caller<Registry>, cursor: Cursor) -> Reply<JsonPage<Listed>> {
    Ok(Json(caller.page(DATASET, AllInstances, cursor).await?))
}

/// Sends the instances that are there and then every change, of one service or of all.
async fn watch(
    caller: Caller<Registry>,
    service: Option<Path<String>>,
    cursor: Cursor,
) -> Result<Response, Failed> {
    let prefix = match service {
        Some(Path(service)) => INSTANCES.partition_prefix(&partition(&caller, service).await?),
        None => INSTANCES.dataset_prefix(caller.dataset(DATASET).await?),
    };
    let describe = |change: RowChange<String, Instance>| {
        let RowChange { partition: service, key: id, value: instance, cause } = change;
        let event = match (cause, &instance) {
            (Cause::Listed, _) => "present",
            (Cause::Timer, _) => "expired",
            (Cause::Command, Some(_)) => "registered",
            (Cause::Command, None) => "deregistered",
        };
        json!({ "event": event, "service": service, "id": id, "instance": instance })
    };
    caller.watch_rows(INSTANCES, prefix, cursor, describe).await
}

async fn partition(caller: &Caller<Registry>, service: String) -> Result<Partition, Failed> {
    require((1..=128).contains(&service.len()), "a service's name has 1 to 128 bytes")?;
    Ok(Partition::new(caller.dataset(DATASET).await?, service))
}

/// Refuses the request with status 400, unless it keeps the rule.
fn require(is_kept: bool, rule: &'static str) -> Result<(), Failed> {
    is_kept.then_some(()).ok_or_else(|| FailureKind::Invalid.because(rule).into())
}
