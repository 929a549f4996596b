//! gRPC services on a listener, over HTTP/2.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::TryFutureExt;
use futures::future::{Either, ok};
use futures::stream::FuturesUnordered;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stratum_access::{Account, Admission, Denied, Entrance, Needs, OverBudget, Permit};
use stratum_host::Host;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::service::Routes;

use crate::backpressure::{Backpressure, Unanswered};
use crate::counted_io::CountedIo;
use crate::lasting::{LastingCalls, STREAMS_MAX};
use crate::replies::{charged_until_sent, with_streamed_replies};
use crate::requests::Requests;
use crate::window::{CONNECTION_WINDOW, FRAME_BYTES_MAX, Lost, STREAM_WINDOW, Window};
use crate::{head_bytes, until_evicted};

/// What a call takes in tasks, buffers and HTTP/2's tables, besides its headers and messages.
const CALL_BYTES: usize = 20 << 10;
/// So many calls are part of a connection's fixed cost, which is charged to the memory for connections.
/// One certificate may stand for thousands of services, each with a watch and a lease.
const CALLS_FREE: usize = 2;
/// Finds clients that vanished without closing their connections.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// Accepting fails when files run out, and trying again at once would only spin.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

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
    let mut entrance = entrance.into();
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
                let (service, needs) = (service.clone(), entrance.needs);
                let serving = serve_connection(host.clone(), admission, service, needs);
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
    needs: Needs,
) -> std::io::Result<()> {
    let (stream, permit) = admission.await?;
    let (window, open_calls) = (Window::new(&permit), Arc::new(()));
    let (unanswered, lasting) = (Arc::<Unanswered>::default(), LastingCalls::default());
    let backpressure = Backpressure::new(&host, permit.account(), &window, &unanswered);
    let stream = TokioIo::new(CountedIo::new(stream, backpressure));
    let guarded = service_fn(|request: hyper::Request<Incoming>| {
        let (mut head, body) = request.into_parts();
        let (need, body) = (needs(head.uri.path()), window.track(body));
        if let Err(denied) = permit.check_need(need) {
            return Either::Right(ok(refuse(denied).into_http()));
        }
        let fixed_bytes = if Arc::strong_count(&open_calls) > CALLS_FREE { CALL_BYTES } else { 0 };
        let overhead = permit.account().hold(fixed_bytes + head_bytes(&head));
        let requests = Requests::new(&host, body, &permit, need, unanswered.begin_call());
        let (account, overhead) =
            (permit.account().clone(), (Arc::new((overhead, open_calls.clone())), window.slot()));
        head.extensions.insert(permit.clone());
        head.extensions.insert(requests.clone());
        head.extensions.insert(lasting.clone());
        let answering =
            service.call(hyper::Request::from_parts(head, requests.clone().into_body()));
        Either::Left(answering.map_ok(move |response| {
            requests.note_answer_begun();
            with_streamed_replies(response).map(|body| {
                tonic::body::Body::new(charged_until_sent(body, account, overhead, Some(requests)))
            })
        }))
    });
    let mut http = http2::Builder::new(Spawner(host.clone(), permit.account().clone()));
    http.initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE);
    let mut serving = pin!(http.serve_connection(stream, guarded));
    let serving = poll_fn(|context| {
        let polled = serving.as_mut().poll(context);
        match window.settle() {
            Ok(()) => polled.map_err(std::io::Error::other),
            Err(Lost) => Poll::Ready(Err(std::io::Error::other("it broke the rules of HTTP/2"))),
        }
    });
    tokio::select! {
        biased;
        () = until_evicted(&host, &permit) => Err(std::io::Error::other(OverBudget)),
        served = permit.account().schedule(&host, serving) => served,
        () = permit.until_narrowed() => Ok(()),
    }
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

/// Runs each HTTP/2 stream as a task, which ends by itself when its connection does.
#[derive(Clone)]
struct Spawner(Host, Account);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Spawner {
    fn execute(&self, stream: F) {
        self.0.spawn(self.1.schedule(&self.0, stream)).detach();
    }
}
