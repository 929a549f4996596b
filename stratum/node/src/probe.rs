//! `GET /healthz` and `/readyz` without TLS, for supervisors and load balancers that have no certificate.
//! Anyone may call it, so it gives no reasons, and takes nothing from the clients' budgets.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use stratum_cluster::Node;
use stratum_host::real::Tcp;
use stratum_host::{Handshake, Host, Network, Spare};

use super::config::Config;
use super::shared_pages::shared;

/// A connection is closed once so many newer ones have come, so idle ones cannot keep a probe out.
const CONNECTIONS_MAX: usize = 64;
/// The least that hyper allows.
const REQUEST_BYTES_MAX: usize = 8 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Returns only if the port cannot be opened.
pub(super) async fn serve(host: &Host, node: Node, config: &Config) -> anyhow::Result<()> {
    let Some(address) = config.health_address() else { return std::future::pending().await };
    let mut listener = Tcp { source: None }.listen_sparing(&address, Spare::FROM_OPERATORS).await?;
    let router = Router::new()
        .route("/healthz", shared(host, get(health)))
        .route("/readyz", shared(host, get(readiness)))
        .with_state(node);
    let mut connections = VecDeque::new();
    loop {
        match listener.accept().await {
            Ok((caller, _)) => connections.push_front(host.spawn(answer(caller, router.clone()))),
            Err(_) => host.sleep(ACCEPT_PAUSE).await,
        }
        connections.truncate(CONNECTIONS_MAX);
    }
}

async fn answer(caller: Handshake, router: Router) {
    let Ok((stream, _)) = caller.await else { return };
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
    let _ = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await;
}

async fn health(State(node): State<Node>) -> (StatusCode, &'static str) {
    without_reason(node.health().await)
}

async fn readiness(State(node): State<Node>) -> (StatusCode, &'static str) {
    without_reason(node.check_takes_clients())
}

fn without_reason(checked: Result<(), String>) -> (StatusCode, &'static str) {
    match checked {
        Ok(()) => (StatusCode::OK, "ok\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "not ready; the first port says why\n"),
    }
}
