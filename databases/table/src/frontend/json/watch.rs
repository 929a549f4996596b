//! A watch, as lines: one for each change, and then one with the cursor that comes after them.

use std::convert::Infallible;

use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::{StreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_table_api::pb;
use stratum_table_api::shallow::{WatchResponse, row_change::Kind};
use tokio::sync::mpsc;

use super::call::AS_GIVEN;
use super::rows::Row;
use super::{Answer, Call, Failed, invalid, write_line};

#[derive(Serialize)]
struct Line {
    change: &'static str,
    row: Row,
    time_ms: Option<u64>,
    /// In hexadecimal, since many readers of JSON would round it.
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Resumption {
    cursor: String,
}

pub(super) async fn watch(mut call: Call) -> Answer {
    let cursor = call.token("cursor")?.unwrap_or_default();
    watch_from(call, cursor).await
}

/// The cursor of a table with hundreds of shards may be too long for a URL.
pub(super) async fn resume(mut call: Call) -> Answer {
    let Resumption { cursor } = call.body(r#"{"cursor": "…"}"#).await?;
    let cursor =
        hex::decode(cursor).map_err(|_| invalid(format!("`cursor` must be {AS_GIVEN}")))?;
    watch_from(call, cursor.into()).await
}

async fn watch_from(mut call: Call, cursor: Bytes) -> Answer {
    let partition = call.bytes("partition");
    if partition.as_ref().is_some_and(Bytes::is_empty) {
        return Err(invalid("the partition key is empty; leave it out to watch the whole table"));
    }
    let watch = pb::WatchRequest {
        table: call.table.clone(),
        partition: partition.unwrap_or_default(),
        cursor,
        with_rows: call.flag("with_rows")?,
        limit: call.number("limit")?.unwrap_or(0),
    };
    let once = call.flag("once")?;
    let mut responses = call.service.changes(call.request(watch)?).await?;
    // A watch that cannot begin gets a status. One that fails later gets a last line.
    let first = responses.next().await.ok_or_else(Failed::stopping)??;
    // Every other connection may have a turn before the task below takes it.
    let charge = call.permit.account().hold(first.encoded_len());
    let first = stream::iter([(first, charge)]).map(|(first, _charge)| Ok(first));
    let mut responses = first.chain(responses);
    let (sender, mut receiver) = mpsc::channel(1);
    let (host, account) = (call.service.0.host.clone(), call.permit.account().clone());
    let reading = host.spawn(account.schedule(&host, async move {
        while let Ok(room) = sender.reserve().await
            && let Some(response) = responses.next().await
        {
            let is_synced = response.as_ref().is_ok_and(|it| it.synced);
            let lines = async { lines(&call, response?).await }.await;
            let is_last = lines.is_err() || (once && is_synced);
            let lines = lines.unwrap_or_else(|failed| format!("{}\n", failed.to_json()).into());
            room.send((call.permit.account().hold(lines.len()), lines));
            if is_last {
                return;
            }
        }
    }));
    let body = stream::poll_fn(move |context| {
        let _reading = &reading;
        receiver.poll_recv(context).map(|lines| lines.map(|(_, it)| Ok::<_, Infallible>(it)))
    });
    Ok(([("content-type", "application/x-ndjson")], Body::from_stream(body)).into_response())
}

async fn lines(call: &Call, response: WatchResponse) -> Result<Vec<u8>, Failed> {
    let (WatchResponse { changes, cursor, synced }, mut lines) = (response, Vec::new());
    let rows = call.pace_rows(Vec::from_iter(changes.iter().map(|it| it.row.clone()))).await;
    for (change, row) in changes.into_iter().zip(rows) {
        let kind = match change.kind() {
            Kind::Existing => "existing",
            Kind::Written => "written",
            Kind::Deleted => "deleted",
            Kind::Expired => "expired",
        };
        let time_ms = Some(change.time_ms).filter(|&ms| ms > 0);
        let transaction = (change.transaction > 0).then(|| format!("{:016x}", change.transaction));
        write_line(&Line { change: kind, row, time_ms, transaction }, &mut lines)?;
    }
    write_line(&json!({ "cursor": hex::encode(cursor), "synced": synced }), &mut lines)?;
    Ok(lines)
}
