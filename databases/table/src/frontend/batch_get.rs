//! Many gets in one call. They go through an exchange like any others.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use prost::Message;
use stratum_access::Permit;
use stratum_table_api::limits::{PAGE_ROWS_MAX, WRITE_ANSWER_BYTES_MAX};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::{self, Code, Failure};
use stratum_table_api::shallow::{BatchGetResponse, Reply, reply::Response};

use super::exchange::Exchange;
use super::metering::Grouping;
use super::{Frontend, translate};

pub(super) async fn answer(
    frontend: Arc<Frontend>,
    permit: Permit,
    pb::BatchGetRequest { table, keys }: pb::BatchGetRequest,
    grouping: Grouping,
) -> Result<BatchGetResponse, Failure> {
    super::checks::table_name(&table)?;
    let mut wanted = keys.len() as u64;
    if keys.len() > PAGE_ROWS_MAX {
        return Err(Code::Invalid.because(format!("ask for {PAGE_ROWS_MAX} keys or fewer at once")));
    }
    let mut charge = permit.account().hold(0);
    let mut exchange = Exchange::new(frontend, permit);
    exchange.grouping = grouping;
    for (tag, key) in (0..).zip(keys) {
        let get = Request::Get(pb::GetRequest { table: table.clone(), key: Some(key) });
        exchange.admit(tag, get.encoded_len(), get);
    }
    let (mut results, mut bytes) = (BTreeMap::new(), 0);
    while (results.len() as u64) < wanted {
        let replies = poll_fn(|context| {
            if !exchange.advance(context) {
                context.waker().wake_by_ref();
            }
            exchange.outbox.take().map_or(Poll::Pending, Poll::Ready)
        });
        for reply in replies.await {
            let reply = reply.and_then(Reply::decode).map_err(|it| Failure::malformed(&it))?;
            match reply.response {
                _ if reply.tag >= wanted => {}
                Some(Response::Get(result)) => {
                    bytes += result.encoded_len();
                    results.insert(reply.tag, result);
                }
                Some(Response::Failure(failure)) => return Err(failure),
                _ => return Err(Code::Refused.because("another node's reply is of the wrong kind")),
            }
            while bytes > WRITE_ANSWER_BYTES_MAX
                && let Some((tag, last)) = results.pop_last()
            {
                (wanted, bytes) = (tag, bytes - last.encoded_len());
            }
        }
        charge.try_set(bytes).map_err(|why| translate(stratum_serving::over_budget(why)))?;
    }
    Ok(BatchGetResponse { results: results.into_values().collect() })
}
