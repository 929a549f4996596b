//! Gets, scans and queries.

use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_table_api::json::parse_key;
use stratum_table_api::pb::{self, Key};
use stratum_table_api::shallow::{RowsPage, ScanResponse, table_store_server::TableStore};

use super::call::AS_GIVEN;
use super::rows::Row;
use super::{Answer, Call, Failed, invalid, reply};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenKey {
    partition: Box<RawValue>,
    sort: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct Page {
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
    rows: Vec<Row>,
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
        retry_after_ms: 0,
    };
    let row = Some(call.service.get(request).await?.into_inner().row).filter(|it| !it.is_empty());
    reply(&call.pace_rows([row.ok_or_else(missing)?]).await[0])
}

pub(super) async fn get_many(mut call: Call) -> Answer {
    let keys: Vec<WrittenKey> = call.body(r#"[{"partition": "rack-7", "sort": "web-1"}]"#).await?;
    let keys = keys.iter().map(|key| {
        let partition = key_part("partition", Some(&key.partition))?;
        Ok(Key { partition, sort: key_part("sort", key.sort.as_deref())? })
    });
    let keys = keys.collect::<Result<_, Failed>>()?;
    let request = call.request(pb::BatchGetRequest { table: call.table.clone(), keys })?;
    let results = call.service.batch_get(request).await?.into_inner().results;
    reply(Page { next: None, rows: call.pace_rows(results.into_iter().map(|it| it.row)).await })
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
    let (bound, first_stamp) = call.parsed("page", AS_GIVEN, parse_scan_page)?.flatten().unzip();
    let served = &call.service.0.served;
    if let Some(bound) = bound.filter(|it| !it.is_empty()) {
        *(if scan.backward { &mut scan.to } else { &mut scan.from }) = bound;
    }
    let ScanResponse { rows, next, table_id } =
        call.service.scan(call.request(scan)?).await?.into_inner();
    let stamp = served.cluster().map_or(0, |cluster| cluster.0) ^ u64::from(table_id);
    if first_stamp.is_some_and(|first| first != stamp) {
        return Err(invalid(
            "the page is of another cluster, or the table has been dropped and made again; \
             begin with the first page",
        ));
    }
    let next = next.map(|next| format!("{}-{stamp}", hex::encode(next)));
    reply(Page { next, rows: call.pace_rows(rows).await })
}

/// A sort key, and a stamp of the cluster and the table. An empty text is the first page.
fn parse_scan_page(page: &str) -> Option<Option<(Bytes, u64)>> {
    if page.is_empty() {
        return Some(None);
    }
    let (sort, stamp) = page.split_once('-')?;
    Some(Some((hex::decode(sort).ok()?.into(), stamp.parse().ok()?)))
}

pub(super) async fn scan_table(mut call: Call) -> Answer {
    let scan = pb::ScanTableRequest {
        table: call.table.clone(),
        page: call.token("page")?.unwrap_or_default(),
        limit: call.number("limit")?.unwrap_or(0),
    };
    page(&call, call.service.scan_table(call.request(scan)?).await?.into_inner()).await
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
    page(&call, call.service.query_index(call.request(query)?).await?.into_inner()).await
}

pub(super) async fn look_up(mut call: Call) -> Answer {
    let look_up = pb::LookUpRequest {
        table: call.table.clone(),
        values: super::writes::values(call.body(r#"{"email": "ada@example.org"}"#).await?)?,
        page: call.token("page")?.unwrap_or_default(),
        limit: call.number("limit")?.unwrap_or(0),
    };
    page(&call, call.service.look_up(call.request(look_up)?).await?.into_inner()).await
}

async fn page(call: &Call, RowsPage { rows, next }: RowsPage) -> Answer {
    reply(Page { next: next.map(hex::encode), rows: call.pace_rows(rows).await })
}
