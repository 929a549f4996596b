//! What the frontend serves: gRPC services, and the same as JSON.

use std::sync::Arc;

use axum::response::Response;
use stratum_access::Permit;
use stratum_frontend::Health;
use stratum_frontend::Requests;
use stratum_serving::Served;
use stratum_table_api::limits::MESSAGE_BYTES_MAX;
use stratum_table_api::shallow::table_store_server::SERVICE_NAME;
use stratum_table_api::shallow::table_store_server::TableStoreServer;
use stratum_table_api::{ClusterName, DESCRIPTORS, pb};
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Status};

use super::Frontend;
use super::pipeline::explain_too_large;
use super::service::Service;
use crate::Table;

/// For reflection, whose answers quote their questions.
const QUESTION_BYTES_MAX: usize = 4 << 10;
/// What the library may hold for one stream of reflection: a task, and a few of the largest answers.
const REFLECTION_BYTES: usize = 512 << 10;

/// More may be added to either.
pub struct Services {
    /// With health and reflection.
    pub grpc: Routes,
    pub json: axum::Router,
}

/// `secret` signs sessions, so it is the same on every node.
pub fn open(served: Served<Table>, secret: Vec<u8>) -> Services {
    let frontend = Arc::new(Frontend::new(served, secret));
    frontend.tables.start_building();
    let tables = TableStoreServer::new(Service(frontend.clone()))
        .max_decoding_message_size(MESSAGE_BYTES_MAX);
    let finishing = axum::middleware::map_response(finish);
    let checking = frontend.clone();
    let tables = InterceptedService::new(tables, move |call| check_cluster(&checking, call));
    let tables = Routes::new(tables).into_axum_router().layer(finishing);

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let compiled_in = "the descriptors were checked at build time";
    let v1 =
        reflection().build_v1().expect(compiled_in).max_decoding_message_size(QUESTION_BYTES_MAX);
    let v1alpha = reflection()
        .build_v1alpha()
        .expect(compiled_in)
        .max_decoding_message_size(QUESTION_BYTES_MAX);
    let served = frontend.served.clone();
    let health = Health::server(frontend.host.clone(), SERVICE_NAME, move || {
        let served = served.clone();
        async move { served.check_health().await.is_ok() }
    });
    let grpc = Routes::from(tables)
        .add_service(health)
        .add_service(InterceptedService::new(v1, charge_for_reflection))
        .add_service(InterceptedService::new(v1alpha, charge_for_reflection));
    Services { grpc, json: super::json::router(frontend) }
}

/// For a simulated node, in place of [`open`].
pub fn open_without_port(served: Served<Table>) {
    Frontend::new(served, Vec::new()).tables.start_building();
}

/// For a simulated client of such a node, who has every right.
pub async fn call_alone(
    served: Served<Table>,
    secret: &[u8],
    call: pb::call::Request,
) -> pb::reply::Response {
    let mut request = Request::new(call);
    request.extensions_mut().insert(Permit::UNLIMITED.charging(served.account().clone()));
    match Service(Arc::new(Frontend::new(served, secret.into()))).call_alone(request).await {
        Ok(response) => response.decode_rows().expect("a node has encoded them"),
        Err(status) => pb::reply::Response::Failure(status.into()),
    }
}

/// A node that has joined no cluster refuses too, since a stream may last until it has joined another.
fn check_cluster(frontend: &Frontend, request: Request<()>) -> Result<Request<()>, Status> {
    let Some(named) = request.metadata().get(ClusterName::HEADER) else { return Ok(request) };
    let own = frontend.cluster();
    if *named == own { Ok(request) } else { Err(ClusterName::refusal(&own)) }
}

fn charge_for_reflection(request: Request<()>) -> Result<Request<()>, Status> {
    let requests: &Requests =
        request.extensions().get().expect("`serve_grpc` gives every call one");
    requests.charge_decoded(0, REFLECTION_BYTES).map(|()| request)
}

async fn finish(response: Response) -> Response {
    match Status::from_header_map(response.headers()) {
        // A unary call that is far too large never reaches its method.
        Some(status) => explain_too_large(status).into_http(),
        None => response,
    }
}
