//! The door's port: its gRPC services, over HTTP/2.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stratum_host::{Host, Listener};
use stratum_stack::Directory;
use stratum_table_api::DESCRIPTORS;
use stratum_table_api::limits::{
    CONNECTION_WINDOW, FRAME_BYTES_MAX, MESSAGE_BYTES_MAX, STREAM_WINDOW,
};
use stratum_table_api::pb::table_store_server::TableStoreServer;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use super::Door;
use super::health::Health;
use super::pipeline::explain_too_large;
use super::service::Service;
use crate::Table;

const STREAMS_MAX: u32 = 1024;
/// Finds clients that vanished without closing their connections.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// Accepting fails when files run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The table store, with gRPC health and reflection. More services may be added to the result.
/// `secret` signs sessions, so it is the same on every node.
pub async fn routes(host: Host, directory: Arc<dyn Directory<Table>>, secret: Vec<u8>) -> Routes {
    let door = Arc::new(Door::new(host, directory, secret));
    let tables =
        TableStoreServer::new(Service(door.clone())).max_decoding_message_size(MESSAGE_BYTES_MAX);
    let tables =
        Routes::new(tables).into_axum_router().layer(axum::middleware::map_response(recode));

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let compiled_in = "the descriptors were checked at build time";
    Routes::from(tables)
        .add_service(HealthServer::new(Health(door)))
        .add_service(reflection().build_v1().expect(compiled_in))
        .add_service(reflection().build_v1alpha().expect(compiled_in))
}

/// A unary call that is far too large never reaches its method.
async fn recode(response: axum::response::Response) -> axum::response::Response {
    match Status::from_header_map(response.headers()) {
        Some(status) => explain_too_large(status).into_http(),
        None => response,
    }
}

/// Serves until it is dropped, which closes every connection.
pub async fn serve(host: Host, mut listener: Box<dyn Listener>, routes: Routes) {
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
                        tracing::debug!(client, %error, "a table client's connection broke");
                    }
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a table client; check the limit on open files");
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
