//! A watch, as lines: one for each change, and then one with the cursor that comes after them.

use std::convert::Infallible;

use axum::body::Body;
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use serde_json::json;
use stratum_table_api::json::row;
use stratum_table_api::pb;
use stratum_table_api::pb::row_change::Kind;
use tokio::sync::mpsc;

use super::{Answer, Call, Failed};

pub(super) async fn watch(mut call: Call) -> Answer {
    let watch = pb::WatchRequest {
        table: call.table.clone(),
        partition: call.bytes("partition").unwrap_or_default(),
        cursor: call.token("cursor")?.unwrap_or_default(),
        with_rows: call.flag("with_rows")?,
        limit: call.number("limit")?.unwrap_or(0),
    };
    let once = call.flag("once")?;
    let mut responses = call.service.changes(call.request(watch)?).await?;
    // A watch that cannot begin gets a status. One that fails later gets a last line.
    let first = responses.next().await.ok_or_else(Failed::stopping)??;
    let mut responses = stream::iter([Ok(first)]).chain(responses);
    let (sender, mut receiver) = mpsc::channel(1);
    let account = call.permit.account().clone();
    let reading = call.service.0.host.spawn(async move {
        while let Ok(room) = sender.reserve().await
            && let Some(response) = responses.next().await
        {
            let is_last = response.as_ref().map_or(true, |it| once && it.synced);
            let lines =
                response.map_or_else(|it| format!("{}\n", Failed::from(it).to_json()), lines);
            room.send((account.hold(lines.len()), lines));
            if is_last {
                return;
            }
        }
    });
    let body = stream::poll_fn(move |context| {
        let _reading = &reading;
        receiver.poll_recv(context).map(|lines| lines.map(|(_, it)| Ok::<_, Infallible>(it)))
    });
    Ok(([("content-type", "application/x-ndjson")], Body::from_stream(body)).into_response())
}

fn lines(pb::WatchResponse { changes, cursor, synced }: pb::WatchResponse) -> String {
    let changes = changes.into_iter().map(|change| {
        let kind = match change.kind() {
            Kind::Existing => "existing",
            Kind::Written => "written",
            Kind::Deleted => "deleted",
            Kind::Expired => "expired",
        };
        let time_ms = Some(change.time_ms).filter(|&ms| ms > 0);
        json!({ "change": kind, "row": change.row.map(row), "time_ms": time_ms })
    });
    let cursor = json!({ "cursor": hex::encode(cursor), "synced": synced });
    changes.chain([cursor]).map(|line| format!("{line}\n")).collect()
}
