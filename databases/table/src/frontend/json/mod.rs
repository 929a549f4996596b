//! JSON over HTTP. Each request is made into a call of the gRPC [`Service`], so that the two have
//! the same rights, limits and answers. `docs/http.md` lists the paths.

mod call;
mod failure;
mod reads;
mod rows;
mod tables;
mod transactions;
mod watch;
mod writes;

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use axum::{Extension, Router};
use percent_encoding::percent_decode_str;
use serde::Serialize;
use stratum_access::Permit;
use stratum_serving::over_budget;
use stratum_table_api::limits::WRITE_BYTES_MAX;
use stratum_table_api::pb::Key;
use tokio::sync::oneshot;
use tonic::Status;

use self::call::Call;
use self::failure::{Failed, invalid};
use super::service::Service;
use super::{Frontend, translate};

/// Room for the largest write, in hexadecimal.
const BODY_BYTES_MAX: usize = 3 * WRITE_BYTES_MAX;

type Answer = Result<Response, Failed>;

pub(super) fn router(frontend: Arc<Frontend>) -> Router {
    Router::new()
        .route("/v1/sessions", any(serve))
        .route("/v1/transactions", any(serve))
        .route("/v1/tables", any(serve))
        .route("/v1/tables/{*rest}", any(serve))
        .with_state(frontend)
}

/// The work is done on the frontend's threads, since the port may share one with the protocols.
async fn serve(
    State(frontend): State<Arc<Frontend>>,
    Extension(permit): Extension<Permit>,
    request: Request,
) -> Response {
    let (answering, answer) = oneshot::channel();
    let (host, account) = (frontend.host.clone(), permit.account().clone());
    let _working = host.spawn(account.schedule(&host, async move {
        let (is_read, account) = (request.method() == Method::GET, permit.account().clone());
        let mut response = dispatch(Service(frontend), permit, request).await.into_response();
        // It is charged from now, since every other connection may have a turn before the port's.
        let (bytes, mut charge) = (response.body().size_hint().lower() as usize, account.hold(0));
        if !is_read {
            charge.set(bytes);
        } else if let Err(why) = charge.try_set(bytes) {
            response = Failed::from(Status::from(translate(over_budget(why)))).into_response();
        }
        let _ = answering.send((response, charge));
    }));
    answer.await.map_or_else(|_| Failed::stopping().into_response(), |(response, _charge)| response)
}

async fn dispatch(service: Service, permit: Permit, request: Request) -> Answer {
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, BODY_BYTES_MAX).await.map_err(|why| {
        invalid(format!("cannot read the body ({why}); keep it within {BODY_BYTES_MAX} bytes"))
    })?;
    let (method, path) = (head.method.as_str(), head.uri.path());
    let conditions = [header::IF_MATCH, header::IF_NONE_MATCH, header::IF_UNMODIFIED_SINCE];
    if method != "GET" && conditions.iter().any(|it| head.headers.contains_key(it)) {
        return Err(invalid(
            "a header cannot make a write conditional; give `if_version` after a ?",
        ));
    }
    let steps = Vec::from_iter(path.split('/').skip(2));
    let table = steps.get(1).map_or(Ok(String::new()), |name| text(name))?;
    let call = Call::new(service, permit, table, head.uri.query().unwrap_or_default(), body)?;
    let key = |partition, sort| Key { partition: bytes(partition), sort: bytes(sort) };
    match (method, steps[0], steps.get(2..)) {
        ("POST", "sessions", None) => writes::open_session(call).await,
        ("POST", "transactions", None) => transactions::transact(call).await,
        ("GET", "tables", None) => tables::list(call).await,
        ("PUT", _, Some([])) => tables::create(call).await,
        ("GET", _, Some([])) => tables::describe(call).await,
        ("DELETE", _, Some([])) => tables::drop(call).await,
        ("GET", _, Some(["routes"])) => tables::routes(call).await,
        ("PUT", _, Some(["feed"])) => tables::keep_feed(call).await,
        ("DELETE", _, Some(["feed"])) => tables::configure_feed(call, 0).await,
        ("PUT", _, Some(["indexes", column])) => tables::create_index(call, text(column)?).await,
        ("DELETE", _, Some(["indexes", column])) => tables::drop_index(call, text(column)?).await,
        ("GET", _, Some(["indexes", column, "rows"])) => reads::query(call, text(column)?).await,
        ("PUT", _, Some(["global-indexes", columns @ ..])) => {
            tables::create_global_index(call, texts(columns)?).await
        }
        ("DELETE", _, Some(["global-indexes", columns @ ..])) => {
            tables::drop_global_index(call, texts(columns)?).await
        }
        ("POST", _, Some(["lookup"])) => reads::look_up(call).await,
        ("GET", _, Some(["watch"])) => watch::watch(call).await,
        ("POST", _, Some(["watch"])) => watch::resume(call).await,
        ("POST", _, Some(["get"])) => reads::get_many(call).await,
        ("GET", _, Some(["rows"])) => reads::scan_table(call).await,
        ("GET", _, Some(["rows", partition])) => reads::scan(call, bytes(partition)).await,
        ("POST", _, Some(["rows", partition])) => writes::several(call, bytes(partition)).await,
        ("GET", _, Some(["rows", p, s])) => reads::get(call, key(p, s)).await,
        ("PUT", _, Some(["rows", p, s])) => writes::put(call, key(p, s)).await,
        ("PATCH", _, Some(["rows", p, s])) => writes::update(call, key(p, s)).await,
        ("DELETE", _, Some(["rows", p, s])) => writes::delete(call, key(p, s)).await,
        _ => Err(invalid(format!(
            "there is no call {method} {path}; see docs/http.md, and write a / in a key as %2F"
        ))),
    }
}

fn bytes(escaped: &str) -> bytes::Bytes {
    percent_decode_str(escaped).collect()
}

fn text(escaped: &str) -> Result<String, Failed> {
    String::from_utf8(bytes(escaped).into())
        .map_err(|_| invalid(format!("{escaped} is not UTF-8; only keys may be other bytes")))
}

fn texts(escaped: &[&str]) -> Result<Vec<String>, Failed> {
    escaped.iter().copied().map(text).collect()
}

fn reply(json: impl Serialize) -> Answer {
    let mut body = Vec::new();
    write_line(&json, &mut body)?;
    Ok(([("content-type", "application/json")], body).into_response())
}

fn write_line(json: &impl Serialize, out: &mut Vec<u8>) -> Result<(), Failed> {
    serde_json::to_writer(&mut *out, json)
        .map_err(|why| tonic::Status::internal(why.to_string()))?;
    out.push(b'\n');
    Ok(())
}
