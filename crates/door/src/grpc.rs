//! gRPC services on a listener, over HTTP/2.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, ok};
use futures::stream::FuturesUnordered;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stratum_access::{Denied, Entrance, Permit};
use stratum_host::Host;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::service::Routes;

/// Wide enough that flow control costs no round trip between calls.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
const FRAME_BYTES_MAX: u32 = 256 << 10;
const STREAMS_MAX: u32 = 1024;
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

/// Serves until it is dropped, which closes every connection. A method is reached only by callers
/// who have what the entrance says that it needs.
pub async fn serve_grpc(host: Host, entrance: impl Into<Entrance>, routes: Routes) {
    let mut entrance = entrance.into();
    let service = TowerToHyperService::new(routes.prepare());
    let mut http = http2::Builder::new(Spawner(host.clone()));
    http.initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE);
    let mut connections = FuturesUnordered::new();
    loop {
        let accepted = tokio::select! {
            biased;
            Some(()) = connections.next() => continue,
            accepted = entrance.accept() => accepted,
        };
        match accepted {
            Ok((admission, client)) => {
                let (http, service, needs) = (http.clone(), service.clone(), entrance.needs);
                let serving = async move {
                    let (stream, permit) = admission.await?;
                    let guarded = service_fn(|mut request: hyper::Request<Incoming>| {
                        if let Err(denied) = permit.check_need(needs(request.uri().path())) {
                            return Either::Right(ok(refuse(denied).into_http()));
                        }
                        request.extensions_mut().insert(permit.clone());
                        Either::Left(service.call(request))
                    });
                    tokio::select! {
                        biased;
                        served = http.serve_connection(TokioIo::new(stream), guarded) => served.map_err(std::io::Error::other),
                        () = permit.until_narrowed() => Ok(()),
                    }
                };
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
struct Spawner(Host);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Spawner {
    fn execute(&self, stream: F) {
        self.0.spawn(stream).detach();
    }
}
