//! gRPC services on a listener, over HTTP/2.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stratum_host::{Host, Listener};
use tokio::sync::oneshot;
use tonic::service::Routes;

/// Wide enough that flow control costs no round trip between calls.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
const FRAME_BYTES_MAX: u32 = 256 << 10;
const STREAMS_MAX: u32 = 1024;
/// Finds clients that vanished without closing their connections.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// Accepting fails when files run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves until it is dropped, which closes every connection.
pub async fn serve_grpc(host: Host, mut listener: Box<dyn Listener>, routes: Routes) {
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
            accepted = listener.accept() => accepted,
        };
        match accepted {
            Ok((connection, client)) => {
                let serving = http.serve_connection(TokioIo::new(connection), service.clone());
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
