//! An axum router on an entrance, over HTTP/1.1.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use stratum_access::{Admission, Charge, Entrance, Need, Needs, Permit, SMALL_BYTES_MAX};
use stratum_host::Host;

use crate::counted_io::CountedIo;
use crate::grpc::ACCEPT_PAUSE;
use crate::replies::charged_until_sent;
use crate::{COPIES, until_evicted};

/// For a request's head. The longest URL fits.
const BUFFER_BYTES_MAX: usize = 128 << 10;
/// Above what any handler takes, so that it is they who say what their limit is.
const BODY_BYTES_MAX: usize = 32 << 20;

/// The rights that a request's headers prove, in place of its connection's.
pub type Identify = Arc<dyn Fn(&Permit, &HeaderMap) -> Option<Permit> + Send + Sync>;

/// A router behind the checks of its entrance, for requests of any version of HTTP.
#[derive(Clone)]
pub(crate) struct GuardedRouter {
    service: TowerToHyperService<Router>,
    needs: Needs,
    has_tls: bool,
    identify: Option<Identify>,
}

impl GuardedRouter {
    pub fn new(entrance: &Entrance, router: Router, identify: Option<Identify>) -> Self {
        let service = TowerToHyperService::new(router.with_state(()));
        Self { service, needs: entrance.needs, has_tls: entrance.has_tls, identify }
    }

    pub async fn answer(&self, permit: &Permit, request: Request<impl RequestBody>) -> Response {
        let (mut head, mut body) = request.into_parts();
        let (need, mut charge) = ((self.needs)(head.uri.path()), permit.account().hold(0));
        let admitting = async {
            check_browser(&head, self.has_tls).map_err(forbidden)?;
            let proven =
                self.identify.as_ref().and_then(|identify| identify(permit, &head.headers));
            let caller = proven.as_ref().unwrap_or(permit);
            caller.check_need(need).map_err(forbidden)?;
            let body = read_body(&mut body, caller, need, &mut charge).await?;
            // The body may have come long after the head.
            caller.check_need(need).map(|()| body).map_err(forbidden)
        };
        match admitting.await {
            Ok(body) => {
                head.extensions.insert(permit.clone());
                let Ok(answer) =
                    self.service.call(Request::from_parts(head, Body::from(body))).await;
                answer
            }
            Err(refusal) => {
                discard_if_small(body, &head.headers).await;
                refusal
            }
        }
    }
}

pub(crate) trait RequestBody: HttpBody<Data = Bytes> + Unpin {}

impl<B: HttpBody<Data = Bytes> + Unpin> RequestBody for B {}

/// A handler is reached only by callers who have what the entrance says that its path needs. It
/// can take an `Extension<Permit>` to ask for more. Bodies and replies are charged to the caller's
/// account, and a request with no room for its body is answered 429.
pub async fn serve_http(host: Host, mut entrance: Entrance, router: Router) -> Infallible {
    let router = GuardedRouter::new(&entrance, router, None);
    loop {
        match entrance.accept().await {
            Ok((caller, _)) => host.spawn(attend(host.clone(), caller, router.clone())).detach(),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP client; check the limit on open files");
                host.sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

pub(crate) async fn attend(host: Host, admission: Admission, router: GuardedRouter) {
    let Ok((stream, permit)) = admission.await else { return };
    // A caller that comes while the node stops may still ask how it is, and is not waited for.
    let (guard, is_late) = (permit.hold_shutdown(), permit.drain().is_asked());
    let (_guard, is_streaming) = (guard.filter(|_| !is_late), AtomicBool::new(false));
    // What has been read since the last answer, as far as hyper may be keeping it.
    let buffered = Mutex::new(permit.account().hold(0));
    let stream = CountedIo::new(stream, |bytes: usize| {
        let mut buffered = buffered.lock();
        let bytes = BUFFER_BYTES_MAX.min(buffered.bytes() + bytes);
        buffered.set(bytes);
    });
    let guarded = service_fn(|request: Request<Incoming>| async {
        is_streaming.store(false, Relaxed);
        let response = match is_late && !request.method().is_safe() {
            true => {
                let (head, body) = request.into_parts();
                discard_if_small(body, &head.headers).await;
                refuse_as_stopping()
            }
            false => router.answer(&permit, request).await,
        };
        is_streaming.store(response.body().size_hint().exact().is_none(), Relaxed);
        let account = permit.account().clone();
        buffered.lock().set(0);
        Ok::<_, Infallible>(response.map(|body| charged_until_sent(body, account, (), None)))
    });
    let mut http = http1::Builder::new();
    http.max_buf_size(BUFFER_BYTES_MAX).keep_alive(!is_late);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), guarded));
    let (mut drain, mut is_draining) = (permit.drain().until_asked(), is_late);
    let serving = poll_fn(|context| {
        if !is_draining && drain.poll_unpin(context).is_ready() {
            connection.as_mut().graceful_shutdown();
            is_draining = true;
        }
        let has_ended = connection.poll_unpin(context).is_ready();
        // A stream may never end, and is resumed elsewhere.
        if has_ended || is_draining && is_streaming.load(Relaxed) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    });
    tokio::select! {
        biased;
        () = until_evicted(&host, &permit) => {}
        () = permit.until_narrowed() => {}
        () = permit.account().schedule(&host, serving) => {}
    }
}

/// Rights and room are checked by the stated length, or else before each chunk is kept.
async fn read_body(
    mut body: impl RequestBody,
    permit: &Permit,
    need: Option<Need>,
    charge: &mut Charge,
) -> Result<Vec<u8>, Response> {
    let mut bytes = Vec::new();
    while !body.is_end_stream() {
        let to_come = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let length = bytes.len().saturating_add(to_come);
        if length > SMALL_BYTES_MAX {
            permit.check_large(need).map_err(forbidden)?;
        }
        if length > BODY_BYTES_MAX {
            return Err(failed(StatusCode::BAD_REQUEST, "invalid", "the body is too large"));
        }
        (charge.try_set(COPIES * length))
            .map_err(|why| failed(StatusCode::TOO_MANY_REQUESTS, "overloaded", why))?;
        let Some(frame) = body.frame().await else { break };
        let frame = frame.map_err(|_| failed(StatusCode::BAD_REQUEST, "invalid", "a cut body"))?;
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    Ok(bytes)
}

/// A request that is answered before it has ended is reset, and curl then drops the answer too.
/// Whoever has a large body, or waits for leave to send it, is answered at once all the same.
async fn discard_if_small(mut body: impl RequestBody, headers: &HeaderMap) {
    let length = headers.get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    if length.is_some_and(|it: usize| it <= SMALL_BYTES_MAX)
        && !headers.contains_key(header::EXPECT)
    {
        while let Some(Ok(_)) = body.frame().await {}
    }
}

pub(crate) fn refuse_as_stopping() -> Response {
    failed(StatusCode::SERVICE_UNAVAILABLE, "unavailable", crate::stopping().message())
}

fn forbidden(why: impl std::fmt::Display) -> Response {
    (StatusCode::FORBIDDEN, format!("{why}\n")).into_response()
}

/// In the form of `docs/http.md`. The message must need no escaping.
fn failed(status: StatusCode, code: &str, message: impl std::fmt::Display) -> Response {
    let json = format!("{{\"code\":\"{code}\",\"error\":\"{message}\"}}\n");
    (status, [(header::CONTENT_TYPE, "application/json")], json).into_response()
}

/// A browser lends its owner's certificate, and its place in the network, to the pages of any site.
fn check_browser(Parts { method, uri, headers, .. }: &Parts, has_tls: bool) -> Result<(), String> {
    let header = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
    let (origin, site) = (header(header::ORIGIN), header(header::HOST));
    let site = site.or(uri.authority().map(|it| it.as_str()));
    if origin.is_some_and(|it| it.split_once("://").is_none_or(|(_, from)| Some(from) != site)) {
        return Err("pages of other sites may not call this node".into());
    }
    // A site can point its own name at this node, and then only a certificate gives it away.
    // A browser names the origin with every other method.
    let may_omit_origin = matches!(*method, Method::GET | Method::HEAD);
    let is_browser =
        origin.is_some() || may_omit_origin && headers.contains_key(header::ACCEPT_LANGUAGE);
    if is_browser && !has_tls && site.is_some_and(may_be_registered) {
        return Err(
            "a browser must call a node without TLS by its IP address, or as localhost".into()
        );
    }
    Ok(())
}

/// Whether a stranger could own the name in `name:port`.
fn may_be_registered(site: &str) -> bool {
    let name = site.split(':').next().unwrap_or(site);
    name.contains('.') && name.parse::<Ipv4Addr>().is_err()
}
