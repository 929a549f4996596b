//! Gets, scans and queries.

use axum::http::StatusCode;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use stratum_table_api::json::{parse_key, row};
use stratum_table_api::pb::{self, Key, table_store_server::TableStore};

use super::{Answer, Call, Failed, invalid, reply};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenKey {
    partition: Box<RawValue>,
    sort: Option<Box<RawValue>>,
}

/// Empty if it was left out.
pub(super) fn key_part(which: &str, json: Option<&RawValue>) -> Result<Bytes, Failed> {
    let key = json.map_or(Ok(Bytes::new()), |json| parse_key(json.get()));
    key.map_err(|why| invalid(format!("the {which} key {why}")))
}

pub(super) async fn get(call: Call, key: Key) -> Answer {
    let request = call.request(pb::GetRequest { table: call.table.clone(), key: Some(key) })?;
    let missing = || Failed {
        status: StatusCode::NOT_FOUND,
        code: "no_such_row",
        message: "the table has no row with this key".into(),
    };
    reply(row(call.service.get(request).await?.into_inner().row.ok_or_else(missing)?))
}

pub(super) async fn get_many(mut call: Call) -> Answer {
    let keys: Vec<WrittenKey> = call.body(r#"[{"partition": "rack-7", "sort": "web-1"}]"#)?;
    let keys = keys.iter().map(|key| {
        let partition = key_part("partition", Some(&key.partition))?;
        Ok(Key { partition, sort: key_part("sort", key.sort.as_deref())? })
    });
    let keys = keys.collect::<Result<_, Failed>>()?;
    let request = call.request(pb::BatchGetRequest { table: call.table.clone(), keys })?;
    let results = call.service.batch_get(request).await?.into_inner().results;
    reply(json!({ "rows": Vec::from_iter(results.into_iter().map(|it| it.row.map(row))) }))
}

pub(super) async fn scan(mut call: Call, partition: Bytes) -> Answer {
    let mut scan = pb::ScanRequest {
        table: call.table.clone(),
        partition,
        from: call.bytes("from").unwrap_or_default(),
        to: call.bytes("to").unwrap_or_default(),
        limit: call.number("limit")?.unwrap_or(0),
        backward: call.flag("backward")?,
    };
    if let Some(page) = call.token("page")?.filter(|page| !page.is_empty()) {
        *(if scan.backward { &mut scan.to } else { &mut scan.from }) = page;
    }
    let pb::ScanResponse { rows, next } =
        call.service.scan(call.request(scan)?).await?.into_inner();
    page(pb::RowsPage { rows, next })
}

pub(super) async fn scan_table(mut call: Call) -> Answer {
    let scan = pb::ScanTableRequest {
        table: call.table.clone(),
        page: call.token("page")?.unwrap_or_default(),
        limit: call.number("limit")?.unwrap_or(0),
    };
    page(call.service.scan_table(call.request(scan)?).await?.into_inner())
}

pub(super) async fn query(mut call: Call, column: String) -> Answer {
    let query = pb::QueryIndexRequest {
        table: call.table.clone(),
        column,
        equals: call.value("equals")?,
        from: call.value("from")?,
        to: call.value("to")?,
        page: call.token("page")?.unwrap_or_default(),
        limit: call.number("limit")?.unwrap_or(0),
    };
    page(call.service.query_index(call.request(query)?).await?.into_inner())
}

fn page(pb::RowsPage { rows, next }: pb::RowsPage) -> Answer {
    let mut page = json!({});
    page["rows"] = rows.into_iter().map(row).collect();
    if let Some(next) = next {
        page["next"] = hex::encode(next).into();
    }
    reply(page)
}
