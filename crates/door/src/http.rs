//! An axum router on an entrance, over HTTP/1.1.

use std::convert::Infallible;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures::future::{Either, ok};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use stratum_access::{Admission, Entrance, Needs, Permit};
use stratum_host::Host;

use crate::grpc::ACCEPT_PAUSE;

/// A handler is reached only by callers who have what the entrance says that its path needs. It
/// can take an `Extension<Permit>` to ask for more.
pub async fn serve_http(host: Host, mut entrance: Entrance, router: Router) -> Infallible {
    let router = router.with_state(());
    loop {
        match entrance.accept().await {
            Ok((caller, _)) => host.spawn(attend(caller, entrance.needs, router.clone())).detach(),
            Err(_) => host.sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn attend(admission: Admission, needs: Needs, router: Router) {
    let Ok((stream, permit)) = admission.await else { return };
    let service = TowerToHyperService::new(router);
    let guarded = service_fn(|mut request: Request<Incoming>| {
        if let Err(why) = check(&request, &permit, needs) {
            return Either::Right(ok((StatusCode::FORBIDDEN, why + "\n").into_response()));
        }
        request.extensions_mut().insert(permit.clone());
        Either::Left(service.call(request))
    });
    tokio::select! {
        biased;
        _ = http1::Builder::new().serve_connection(TokioIo::new(stream), guarded) => {}
        () = permit.until_narrowed() => {}
    }
}

fn check(request: &Request<Incoming>, permit: &Permit, needs: Needs) -> Result<(), String> {
    // A browser shows its owner's certificate even when another site's page makes the request.
    let header = |name| request.headers().get(name).map(|it| it.to_str().unwrap_or_default());
    if let Some(origin) = header(header::ORIGIN)
        && origin.split_once("://").is_none_or(|(_, site)| Some(site) != header(header::HOST))
    {
        return Err("pages of other sites may not call this node".into());
    }
    permit.check_need(needs(request.uri().path())).map_err(|denied| denied.to_string())
}
