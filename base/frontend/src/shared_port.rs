//! One port for gRPC and plain HTTP. A connection's first bytes tell its version, and in HTTP/2 each
//! request's content type tells whether it is gRPC.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use stratum_access::{Admission, Entrance};
use stratum_host::{Connection, Host};
use tokio::io::AsyncReadExt;
use tonic::service::Routes;

use crate::grpc;
use crate::http::{self, GuardedRouter, Identify};
use crate::opening::Opening;

/// No method of HTTP/1.1 begins as HTTP/2's preface does.
const PREFACE_START: [u8; 3] = *b"PRI";
const FIRST_BYTES_WAIT: Duration = Duration::from_secs(240);

/// [`serve_grpc`](crate::serve_grpc), but requests that are not gRPC go to `router`, as in
/// [`serve_http`](crate::serve_http).
pub async fn serve_grpc_and_http(
    host: Host,
    mut entrance: Entrance,
    routes: Routes,
    router: Router,
    identify: Identify,
) {
    let router = GuardedRouter::new(&entrance, router, Some(identify));
    take_http1_callers(host.clone(), &mut entrance, router.clone());
    grpc::serve(host, entrance, routes, Some(Arc::new(router))).await;
}

/// Only the others go on to whoever accepts from the entrance.
fn take_http1_callers(host: Host, entrance: &mut Entrance, router: GuardedRouter) {
    entrance.detour = Some(Box::new(move |admission: Admission| {
        let (host, router) = (host.clone(), router.clone());
        Box::pin(async move {
            let ((mut stream, permit), mut first) = (admission.await?, [0; PREFACE_START.len()]);
            let reading = host.timeout(FIRST_BYTES_WAIT, stream.read_exact(&mut first));
            reading.await.map_err(|_| ErrorKind::TimedOut)??;
            let is_http2 = first == PREFACE_START;
            let stream: Box<dyn Connection> = Box::new(Opening::new(stream, &first, is_http2));
            if is_http2 {
                return Ok((stream, permit));
            }
            let admitted = Box::pin(async { Ok((stream, permit)) });
            Box::pin(http::attend(host, admitted, router)).await;
            Err(io::Error::other("it spoke HTTP/1.1, and has ended"))
        })
    }));
}
