//! Making, describing, changing and dropping tables.

use serde_json::json;
use stratum_table_api::json::global_index;
use stratum_table_api::{pb, shallow::table_store_server::TableStore};

use super::{Answer, Call, invalid, reply};

pub(super) async fn list(call: Call) -> Answer {
    let listed = call.service.list_tables(call.request(pb::ListTablesRequest {})?).await?;
    reply(json!({ "tables": listed.get_ref().tables }))
}

pub(super) async fn create(mut call: Call) -> Answer {
    let shards = call.number("shards")?.unwrap_or(0);
    let (table, if_revision) = (call.table.clone(), call.number("if_revision")?);
    let request = call.request(pb::CreateTableRequest { table, shards, if_revision })?;
    let done = call.service.create_table(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "created": done.created }))
}

pub(super) async fn describe(call: Call) -> Answer {
    let request = call.request(pb::DescribeTableRequest { table: call.table.clone() })?;
    let table = call.service.describe_table(request).await?.into_inner();
    let indexes = table.indexes.iter().map(|it| json!({ "column": it.column, "ready": it.ready }));
    let mut described = json!({
        "id": table.id,
        "shards": table.shards,
        "indexes": Vec::from_iter(indexes),
        "feed_retention_ms": table.feed_retention_ms,
    });
    if !table.global_indexes.is_empty() {
        described["global_indexes"] = table.global_indexes.into_iter().map(global_index).collect();
    }
    if !table.unfinished.is_empty() {
        described["unfinished"] = table.unfinished.into();
    }
    reply(described)
}

pub(super) async fn drop(mut call: Call) -> Answer {
    let if_id = call.number("if_id")?;
    let request = call.request(pb::DropTableRequest { table: call.table.clone(), if_id })?;
    reply(json!({ "dropped": call.service.drop_table(request).await?.get_ref().dropped }))
}

/// Hashes are in hexadecimal, since many readers of JSON would round them.
pub(super) async fn routes(call: Call) -> Answer {
    let request =
        call.request(pb::RoutesRequest { table: call.table.clone(), ..Default::default() })?;
    let routes = call.service.routes(request).await?.into_inner().routes.into_iter().map(|it| {
        let [first, last] = [it.first_hash, it.last_hash].map(|hash| format!("{hash:016x}"));
        json!({ "first_hash": first, "last_hash": last, "readers": it.readers, "writers": it.writers })
    });
    reply(json!({ "routes": Vec::from_iter(routes) }))
}

pub(super) async fn create_index(mut call: Call, column: String) -> Answer {
    let (table, if_revision) = (call.table.clone(), call.number("if_revision")?);
    let request = call.request(pb::CreateIndexRequest { table, column, if_revision })?;
    let done = call.service.create_index(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "created": done.created }))
}

pub(super) async fn drop_index(mut call: Call, column: String) -> Answer {
    let (table, if_revision) = (call.table.clone(), call.number("if_revision")?);
    let request = call.request(pb::DropIndexRequest { table, column, if_revision })?;
    let done = call.service.drop_index(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "dropped": done.dropped }))
}

pub(super) async fn create_global_index(mut call: Call, columns: Vec<String>) -> Answer {
    let (table, unique, if_revision) =
        (call.table.clone(), call.flag("unique")?, call.number("if_revision")?);
    let request =
        call.request(pb::CreateGlobalIndexRequest { table, columns, unique, if_revision })?;
    let done = call.service.create_global_index(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "created": done.created }))
}

pub(super) async fn drop_global_index(mut call: Call, columns: Vec<String>) -> Answer {
    let (table, if_revision) = (call.table.clone(), call.number("if_revision")?);
    let request = call.request(pb::DropGlobalIndexRequest { table, columns, if_revision })?;
    let done = call.service.drop_global_index(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "dropped": done.dropped }))
}

pub(super) async fn keep_feed(mut call: Call) -> Answer {
    let missing = || invalid("say how long changes are kept, as in ?retention_ms=3600000");
    let retention_ms = call.number("retention_ms")?.ok_or_else(missing)?;
    configure_feed(call, retention_ms).await
}

pub(super) async fn configure_feed(mut call: Call, retention_ms: u64) -> Answer {
    let (table, if_revision) = (call.table.clone(), call.number("if_revision")?);
    let request = call.request(pb::ConfigureFeedRequest { table, retention_ms, if_revision })?;
    let done = call.service.configure_feed(request).await?.into_inner();
    reply_unless(done.other_revision, json!({ "feed_retention_ms": retention_ms }))
}

/// A revision is text, since many readers of JSON would round it.
fn reply_unless(other_revision: u64, done: serde_json::Value) -> Answer {
    match other_revision {
        0 => reply(done),
        revision => reply(json!({ "other_revision": revision.to_string() })),
    }
}
