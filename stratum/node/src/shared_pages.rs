//! Callers who ask for a costly page at the same time share one computation of it.
//!
//! That computation begins after all of them asked, so nobody is shown an older state than they
//! would have been alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{RawPathParams, Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use parking_lot::Mutex;
use stratum_access::Permit;
use stratum_host::Host;
use stratum_stack::{ClientId, Turns};
use tokio::sync::watch;

/// A computation that takes longer is waiting for a silent node, and the next begins beside it.
const TURN_MAX: Duration = Duration::from_millis(200);

type Page = Response<Bytes>;
type Key = (ClientId, String);

struct Route {
    host: Host,
    turns: Turns,
    not_begun: Mutex<BTreeMap<Key, watch::Sender<Option<Page>>>>,
}

/// For a route of GET alone, whose answer depends on nothing but its path.
pub(super) fn shared<S>(host: &Host, route: MethodRouter<S>) -> MethodRouter<S>
where
    S: Clone + Send + Sync + 'static,
{
    let state = Route { host: host.clone(), turns: Turns::new(4, 1), not_begun: Mutex::default() };
    route.route_layer(from_fn_with_state(Arc::new(state), share))
}

async fn share(
    State(route): State<Arc<Route>>,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Response {
    // A route with parameters has many pages. A client that asks for them all delays only itself.
    let (path, known) = (request.uri().path(), request.extensions());
    let has_parameters = parameters.iter().next().is_some();
    let permit = known.get::<Permit>().filter(|_| has_parameters);
    let key = (permit.map(|it| it.account().client()).unwrap_or_default(), path.to_owned());
    let mut page = {
        let mut not_begun = route.not_begun.lock();
        let page = not_begun.entry(key).or_insert_with_key(|key| {
            let page = watch::Sender::new(None);
            let computing = route.clone().compute(key.clone(), page.clone(), next.run(request));
            route.host.spawn(computing).detach();
            page
        });
        page.subscribe()
    };
    match page.wait_for(Option::is_some).await.ok().and_then(|page| page.clone()) {
        Some(page) => page.map(Body::from),
        None => {
            (StatusCode::SERVICE_UNAVAILABLE, "the page was not made; ask again\n").into_response()
        }
    }
}

impl Route {
    async fn compute(
        self: Arc<Self>,
        key: Key,
        page: watch::Sender<Option<Page>>,
        answering: impl Future<Output = Response>,
    ) {
        let turn = tokio::select! {
            biased;
            turn = self.turns.take(key.0) => Some(turn),
            () = self.until_abandoned(&key, &page) => None,
        };
        let Some(turn) = turn else { return };
        self.not_begun.lock().remove(&key);
        let mut computing = Box::pin(async {
            let (head, body) = answering.await.into_parts();
            let body = to_bytes(body, usize::MAX).await.ok();
            page.send_replace(body.map(|body| Page::from_parts(head, body)));
        });
        let began = self.host.now();
        match self.host.timeout(TURN_MAX, &mut computing).await {
            // As long a rest, so that a route takes half of a thread at most. Any more than a turn
            // was a pause of the whole node.
            Ok(()) => self.host.sleep(TURN_MAX.min(self.host.now() - began)).await,
            Err(_) => (drop(turn), computing.await).1,
        }
    }

    async fn until_abandoned(&self, key: &Key, page: &watch::Sender<Option<Page>>) {
        loop {
            page.closed().await;
            // Callers subscribe under this lock.
            let mut not_begun = self.not_begun.lock();
            if page.is_closed() {
                return drop(not_begun.remove(key));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use axum::Router;
    use axum::routing::get;
    use futures::future::join_all;
    use tower::ServiceExt;

    use super::*;

    #[tokio::test]
    async fn a_thousand_callers_share_a_computation_that_began_after_they_asked() {
        let folder = tempfile::tempdir().unwrap();
        let host = stratum_host::real::host(folder.path(), None).unwrap();
        let begun = Arc::new(AtomicU64::new(0));
        let count = async |State(begun): State<Arc<AtomicU64>>| {
            let number = begun.fetch_add(1, Relaxed) + 1;
            tokio::time::sleep(Duration::from_millis(5)).await;
            number.to_string()
        };
        let router = Router::new().route("/", shared(&host, get(count))).with_state(begun.clone());
        let ask = async |_| {
            for _ in 0..3 {
                let before = begun.load(Relaxed);
                let page = router.clone().oneshot(Request::new(Body::empty())).await.unwrap();
                let page = to_bytes(page.into_body(), usize::MAX).await.unwrap();
                assert!(str::from_utf8(&page).unwrap().parse::<u64>().unwrap() > before);
            }
        };
        join_all((0..1000).map(ask)).await;
        assert!(begun.load(Relaxed) < 100, "{begun:?} computations");
    }

    #[test]
    fn a_pause_of_the_node_is_not_rested_for() {
        let sim = stratum_host::sim::Sim::new(0);
        sim.run(async {
            let (machine, pause) = (sim.machine("n1"), Duration::from_secs(10));
            let host = machine.boot();
            let slow = async |State(host): State<Host>| host.sleep(Duration::from_millis(5)).await;
            let router =
                Router::new().route("/", shared(&host, get(slow))).with_state(host.clone());
            let ask = async || router.clone().oneshot(Request::new(Body::empty())).await.unwrap();
            futures::join!(ask(), async {
                sim.sleep(Duration::from_millis(1)).await;
                machine.pause();
                sim.sleep(pause).await;
                machine.resume();
            });
            ask().await;
            assert!(sim.elapsed() < pause + 2 * TURN_MAX, "{:?}", sim.elapsed());
        });
    }
}
