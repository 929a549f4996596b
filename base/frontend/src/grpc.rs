//! gRPC services on a listener, over HTTP/2.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderValue, Method, Request, Response, StatusCode, header};
use axum::response::IntoResponse;
use futures::future::{BoxFuture, Either, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use stratum_access::{Admission, Denied, Entrance, Needs, OverBudget, Permit};
use stratum_host::Host;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::service::Routes;

use crate::backpressure::{Backpressure, Unanswered};
use crate::counted_io::CountedIo;
use crate::draining::{CLIENT_WAIT, Draining};
use crate::gathered::Gathered;
use crate::http::{GuardedRouter, refuse_as_stopping};
use crate::inbox::{Inbox, Inboxes};
use crate::lasting::LastingCalls;
use crate::replies::{Endless, charged_until_sent, with_streamed_replies};
use crate::requests::Requests;
use crate::window::{ForbiddenFrame, SLOTS_OF_STREAM, Window};
use crate::{head_bytes, http2, until_evicted};

/// What a call takes in tasks, buffers and HTTP/2's tables, besides its headers and messages.
const CALL_BYTES: usize = 20 << 10;
/// So many calls are part of a connection's fixed cost, which is charged to the memory for connections.
/// One certificate may stand for thousands of services, each with a watch and a lease.
const CALLS_FREE: usize = 2;
/// Accepting fails when files run out, and trying again at once would only spin.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

type Others = Option<Arc<GuardedRouter>>;
type Socket = Gathered<CountedIo<Backpressure>>;

/// What the caller of a method may do.
///
/// # Panics
/// If the request did not come through [`serve_grpc`].
pub fn permit_of<T>(request: &tonic::Request<T>) -> &Permit {
    request.extensions().get().expect("`serve_grpc` gives every request a permit")
}

pub fn refuse(denied: Denied) -> Status {
    Status::permission_denied(denied.to_string())
}

pub(crate) fn over_budget(why: OverBudget) -> Status {
    Status::resource_exhausted(why.to_string())
}

/// Serves until it is dropped, which closes every connection. A method is reached only by callers
/// who have what the entrance says that it needs. Calls, their messages and their replies are
/// charged to the caller's account, so a method need charge only what it keeps besides. They
/// run in the caller's share of the thread, and so must any task that a method starts for it.
pub async fn serve_grpc(host: Host, entrance: impl Into<Entrance>, routes: Routes) {
    serve(host, entrance.into(), routes, None).await;
}

/// Requests that are not gRPC go to `others`. Without it they get 415.
pub(crate) async fn serve(host: Host, mut entrance: Entrance, routes: Routes, others: Others) {
    let service = TowerToHyperService::new(routes.prepare());
    let mut connections = FuturesUnordered::new();
    loop {
        let accepted = tokio::select! {
            biased;
            Some(()) = connections.next() => continue,
            accepted = entrance.accept() => accepted,
        };
        match accepted {
            Ok((admission, client)) => {
                let (service, others, needs) = (service.clone(), others.clone(), entrance.needs);
                let serving = serve_connection(host.clone(), admission, service, others, needs);
                connections.push(run_as_task(&host, async move {
                    if let Err(error) = serving.await {
                        tracing::debug!(client, %error, "a gRPC client's connection broke");
                    }
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a gRPC client; check the limit on open files");
                host.sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve_connection(
    host: Host,
    admission: Admission,
    service: TowerToHyperService<Routes>,
    others: Others,
    needs: Needs,
) -> io::Result<()> {
    let (stream, permit) = admission.await?;
    let (window, account) = (Window::new(&permit), permit.account());
    let _guard = permit.hold_shutdown();
    let (inboxes, unanswered, lasting, open, draining) = Default::default();
    let (host, permit) = (&host, &permit);
    let calls = Calls {
        host,
        permit,
        service,
        others,
        needs,
        window,
        inboxes,
        unanswered,
        lasting,
        open,
        draining,
    };
    let serving = async {
        let backpressure = Backpressure::new(host, account, &calls.window, &calls.unanswered);
        let (stream, socket) = Gathered::pair(CountedIo::new(stream, backpressure), account);
        let mut drain = permit.drain().until_asked();
        let mut connection = tokio::select! {
            biased;
            // A client that is not greeted sends its calls to its next address.
            () = &mut drain => return Ok(()),
            greeted = Box::pin(http2::handshake(stream)) => greeted.map_err(io::Error::other)?,
        };
        let mut pings = connection.ping_pong().expect("nothing else has taken it");
        let draining = async {
            drain.await;
            Box::pin(calls.draining.until_time_for_goaway(host)).await;
        };
        tokio::select! {
            biased;
            () = draining => {}
            served = poll_fn(|context| calls.take_turn(&mut connection, &socket, context)) => return served,
            () = http2::until_silent(host, &mut pings, &calls.window) => {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Box::pin(calls.send_away(connection, socket, pings)).await
    };
    tokio::select! {
        biased;
        () = until_evicted(host, permit) => Err(io::Error::other(OverBudget)),
        () = permit.until_narrowed() => Ok(()),
        served = account.schedule(host, serving) => served,
    }
}

/// What the calls of one connection share.
struct Calls<'a> {
    host: &'a Host,
    permit: &'a Permit,
    service: TowerToHyperService<Routes>,
    others: Others,
    needs: Needs,
    window: Window,
    inboxes: Inboxes,
    unanswered: Arc<Unanswered>,
    lasting: LastingCalls,
    /// Each call has a clone.
    open: Arc<()>,
    draining: Draining,
}

impl Calls<'_> {
    async fn send_away(
        &self,
        mut connection: h2::server::Connection<Socket, Bytes>,
        mut socket: Socket,
        mut pings: h2::PingPong,
    ) -> io::Result<()> {
        connection.graceful_shutdown();
        tokio::select! {
            biased;
            served = poll_fn(|context| self.take_turn(&mut connection, &socket, context)) => served?,
            () = self.draining.see_off(self.host, &mut pings) => return Ok(()),
        }
        // To drop a socket that is still written to resets it, and loses the answers that are not read yet.
        let mut sink = tokio::io::sink();
        let _ = self.host.timeout(CLIENT_WAIT, tokio::io::copy(&mut socket, &mut sink)).await;
        Ok(())
    }

    /// Reads and writes the socket, and leaves no call and no data waiting in `h2`. Each new call runs
    /// as a task, which ends by itself when the connection does.
    fn take_turn(
        &self,
        connection: &mut h2::server::Connection<Socket, Bytes>,
        socket: &Socket,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        let (account, mut calls, mut data_frames) = (self.permit.account(), 0, 0);
        while let Poll::Ready(accepted) = connection.poll_accept(context) {
            let Some(accepted) = accepted else { return Poll::Ready(Ok(())) };
            let (request, mut reply) = accepted.map_err(io::Error::other)?;
            calls += 1;
            let is_cancelled = reply.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready();
            if !is_cancelled {
                let request = request.map(|body| self.inboxes.open(body, account));
                data_frames += self.inboxes.fill();
                let responding = http2::respond(reply, self.answer(request)).map(drop);
                self.host.spawn(account.schedule(self.host, responding)).detach();
            }
        }
        data_frames += self.inboxes.fill();
        let _a_full_socket_wakes_this = socket.poll_end_turn(context)?;
        match self.window.end_turn(calls, data_frames, context) {
            Ok(()) => Poll::Pending,
            Err(ForbiddenFrame) => {
                Poll::Ready(Err(io::Error::other("it broke the rules of HTTP/2")))
            }
        }
    }

    fn answer(
        &self,
        request: Request<Inbox>,
    ) -> impl Future<Output = Response<Body>> + Unpin + use<> {
        let Self { host, permit, window, .. } = self;
        if !is_grpc(&request) {
            return Either::Right(self.answer_plain_http(request));
        }
        let (mut head, body) = request.into_parts();
        let need = (self.needs)(head.uri.path());
        if let Err(denied) = permit.check_need(need) {
            return Either::Right(ready(refuse(denied).into_http()).boxed());
        }
        let hold = permit.drain().is_asked().then(|| Box::pin(self.draining.hold()));
        let is_free = hold.is_none() && Arc::strong_count(&self.open) <= CALLS_FREE;
        let fixed_bytes = if is_free { 0 } else { CALL_BYTES };
        // Health and reflection have streams of their own making, and change nothing.
        let is_standard = head.uri.path().starts_with("/grpc.");
        let owed = (!is_standard).then(|| self.draining.owe(hold.is_some()));
        let account = permit.account().clone();
        let charge = account.hold(fixed_bytes + head_bytes(&head));
        let of_call = (charge, self.open.clone(), window.slots::<SLOTS_OF_STREAM>());
        let slot = window.slots::<1>();
        let requests = Requests::new(host, body, permit, need, self.unanswered.begin_call());
        head.extensions.insert(Permit::clone(permit));
        head.extensions.insert(requests.clone());
        head.extensions.insert(self.lasting.clone());
        let answering = self.service.call(Request::from_parts(head, requests.clone().into_body()));
        let answering = match hold {
            None => answering.boxed(),
            Some(hold) => Box::pin(async move {
                match hold.await {
                    Ok(()) => answering.await,
                    Err(refusal) => Ok(refusal.into_http()),
                }
            }),
        };
        Either::Left(answering.map(move |Ok(response)| {
            requests.note_answer_begun();
            let owed = owed.filter(|_| response.extensions().get::<Endless>().is_none());
            let overhead = (Arc::new((of_call, owed)), slot);
            with_streamed_replies(response)
                .map(|body| charged_until_sent(body, account, overhead, Some(requests)))
        }))
    }

    /// gRPC tells of a failure under the status 200, which any other caller would take for success.
    fn answer_plain_http(&self, request: Request<Inbox>) -> BoxFuture<'static, Response<Body>> {
        let (head, body) = request.into_parts();
        let (router, permit, window) = (self.others.clone(), self.permit.clone(), &self.window);
        let (account, is_stopping) = (permit.account().clone(), permit.drain().is_asked());
        let charge = account.hold(CALL_BYTES + head_bytes(&head));
        let of_call = (charge, self.open.clone(), window.slots::<SLOTS_OF_STREAM>());
        let (owed, slot) = (self.draining.owe(is_stopping), window.slots::<1>());
        Box::pin(async move {
            let response = match router {
                None => StatusCode::UNSUPPORTED_MEDIA_TYPE.into_response(),
                Some(_) if is_stopping => refuse_as_stopping(),
                Some(router) => router.answer(&permit, Request::from_parts(head, body)).await,
            };
            let owed = response.body().size_hint().exact().map(|_| owed);
            let overhead = (Arc::new((of_call, owed)), slot);
            response.map(|body| charged_until_sent(body, account, overhead, None))
        })
    }
}

fn is_grpc<B>(request: &Request<B>) -> bool {
    let content_type = request.headers().get(header::CONTENT_TYPE).map(HeaderValue::as_bytes);
    let rest = content_type.and_then(|it| it.strip_prefix(b"application/grpc"));
    request.method() == Method::POST && matches!(rest, Some([] | [b'+' | b';', ..]))
}

/// Starts `work` now. The result ends when it does, and stops it if dropped.
fn run_as_task<W>(host: &Host, work: W) -> impl Future<Output = ()> + use<W>
where
    W: Future<Output = ()> + Send + 'static,
{
    let (ending, ended) = oneshot::channel();
    let task = host.spawn(async move {
        work.await;
        let _ = ending.send(());
    });
    async move {
        let _ = ended.await;
        drop(task);
    }
}
