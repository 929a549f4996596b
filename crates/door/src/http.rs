//! An axum router on an entrance, over HTTP/1.1.

use std::convert::Infallible;
use std::net::Ipv4Addr;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use futures::future::{Either, ok};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use stratum_access::{Admission, Entrance, Needs};
use stratum_host::Host;

use crate::grpc::ACCEPT_PAUSE;

/// A handler is reached only by callers who have what the entrance says that its path needs. It
/// can take an `Extension<Permit>` to ask for more.
pub async fn serve_http(host: Host, mut entrance: Entrance, router: Router) -> Infallible {
    let router = router.with_state(());
    loop {
        match entrance.accept().await {
            Ok((caller, _)) => {
                let Entrance { needs, has_tls, .. } = entrance;
                host.spawn(attend(caller, needs, has_tls, router.clone())).detach();
            }
            Err(_) => host.sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn attend(admission: Admission, needs: Needs, has_tls: bool, router: Router) {
    let Ok((stream, permit)) = admission.await else { return };
    let service = TowerToHyperService::new(router);
    let guarded = service_fn(|mut request: Request<Incoming>| {
        let has_right =
            || permit.check_need(needs(request.uri().path())).map_err(|it| it.to_string());
        if let Err(why) = check_browser(request.headers(), has_tls).and_then(|()| has_right()) {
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

/// A browser lends its owner's certificate, and its place in the network, to the pages of any site.
fn check_browser(headers: &HeaderMap, has_tls: bool) -> Result<(), String> {
    let header = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
    let (origin, site) = (header(header::ORIGIN), header(header::HOST));
    if origin.is_some_and(|it| it.split_once("://").is_none_or(|(_, from)| Some(from) != site)) {
        return Err("pages of other sites may not call this node".into());
    }
    // A site can point its own name at this node, and then only a certificate gives it away.
    let is_browser = origin.is_some() || headers.contains_key(header::ACCEPT_LANGUAGE);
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
