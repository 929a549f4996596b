//! One port for gRPC and HTTP/1.1, which are told apart by a connection's first bytes.

use std::io::{self, ErrorKind};
use std::time::Duration;

use axum::Router;
use stratum_access::{Admission, Entrance};
use stratum_host::{Connection, Host};
use tokio::io::AsyncReadExt;

use crate::http::{self, Identify};
use crate::opening::Opening;

/// No method of HTTP/1.1 begins as HTTP/2's preface does.
const PREFACE_START: [u8; 3] = *b"PRI";
const FIRST_BYTES_WAIT: Duration = Duration::from_secs(240);

/// Serves the entrance's HTTP/1.1 callers from `router`, as [`serve_http`](crate::serve_http) does.
/// Only the others go on to whoever accepts from it.
pub fn share_with_http1(host: Host, entrance: &mut Entrance, router: Router, identify: Identify) {
    let (needs, has_tls, router) = (entrance.needs, entrance.has_tls, router.with_state(()));
    entrance.detour = Some(Box::new(move |admission: Admission| {
        let (host, router, identify) = (host.clone(), router.clone(), identify.clone());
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
            Box::pin(http::attend(host, admitted, needs, has_tls, router, Some(identify))).await;
            Err(io::Error::other("it spoke HTTP/1.1, and has ended"))
        })
    }));
}
