//! gRPC's health service. It says what `/healthz` does.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use stratum_table_api::shallow::table_store_server::SERVICE_NAME;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse, health_server};

use super::Frontend;

const WATCH_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Health(pub Arc<Frontend>);

impl Health {
    async fn of(&self, service: &str) -> ServingStatus {
        if !["", SERVICE_NAME].contains(&service) {
            return ServingStatus::ServiceUnknown;
        }
        let checked = self.0.served.check_health().await;
        checked.map_or(ServingStatus::NotServing, |()| ServingStatus::Serving)
    }

    async fn next_after(&self, told: Option<ServingStatus>, service: &str) -> ServingStatus {
        loop {
            let status = self.of(service).await;
            if Some(status) != told {
                return status;
            }
            self.0.host.sleep(WATCH_PAUSE).await;
        }
    }
}

#[tonic::async_trait]
impl health_server::Health for Health {
    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match self.of(&request.get_ref().service).await {
            ServingStatus::ServiceUnknown => {
                Err(Status::not_found(format!("ask about {SERVICE_NAME}, or name no service")))
            }
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let start = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(start, |(health, service, told)| async move {
            let status = health.next_after(told, &service).await;
            Some((
                Ok(HealthCheckResponse { status: status.into() }),
                (health, service, Some(status)),
            ))
        });
        Ok(Response::new(changes.boxed()))
    }
}
