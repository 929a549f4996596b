//! Which nodes serve which part of a table. It is only a hint, so no call waits for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_table_api::pb::call::Request;
use stratum_table_api::{partition_hash, pb};
use tokio::time::Instant;

use crate::nodes::{Node, first_usable};
use crate::retry::{Effect, Retry};
use crate::{Client, Error};

/// Routes that are in use are fetched again at this age, or at the lesser one if calls are failing.
const AGE_MAX: Duration = Duration::from_secs(1);
const AGE_MAX_IN_TROUBLE: Duration = Duration::from_millis(50);
const FETCH_WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Routes {
    pub table: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By hash.
    routes: Vec<Route>,
    /// The same, as nodes put it.
    known: Arc<[pb::Route]>,
    fetched: Option<Instant>,
    is_fetching: bool,
}

struct Route {
    last_hash: u64,
    readers: Vec<Arc<Node>>,
    writers: Vec<Arc<Node>>,
}

impl Routes {
    pub fn new(table: String) -> Self {
        Self { table, state: Mutex::default() }
    }

    /// The best node for `request` that was not `tried`.
    pub fn pick(
        self: &Arc<Self>,
        client: &Client,
        request: &Request,
        tried: &[Arc<Node>],
    ) -> Arc<Node> {
        let mut state = self.state.lock();
        let age_max = if tried.is_empty() { AGE_MAX } else { AGE_MAX_IN_TROUBLE };
        if !state.is_fetching && state.fetched.is_none_or(|fetched| fetched.elapsed() > age_max) {
            state.is_fetching = true;
            tokio::spawn(self.clone().fetch(client.clone()));
        }
        let hash = partition_hash(request.partition());
        let route = state.routes.get(state.routes.partition_point(|route| route.last_hash < hash));
        let hinted = route.and_then(|route| {
            let readers = if request.is_write() { &[][..] } else { &route.readers };
            first_usable(readers, client.nodes().turn(), tried)
                .or_else(|| first_usable(&route.writers, 0, tried))
        });
        hinted.unwrap_or_else(|| client.nodes().any(tried))
    }

    /// Asks some node. Only the routes that differ from those known are sent.
    pub async fn ask(&self, client: &Client) -> Result<Vec<pb::Route>, Error> {
        let known = self.state.lock().known.clone();
        let request = &pb::RoutesRequest::after(self.table.clone(), &known);
        let retry = Retry::within(FETCH_WAIT_MAX, Effect::Reads);
        let answer = client.ask(retry, FETCH_WAIT_MAX / 4, |mut stub| async move {
            stub.routes(request.clone()).await
        });
        Ok(request.complete(answer.await?, &known))
    }

    async fn fetch(self: Arc<Self>, client: Client) {
        let answer = self.ask(&client).await;
        let resolve = |frontends: &[String]| {
            frontends.iter().map(|frontend| client.nodes().at(frontend)).collect()
        };
        let mut state = self.state.lock();
        (state.fetched, state.is_fetching) = (Some(Instant::now()), false);
        if let Some(routes) = answer.ok().filter(|routes| **routes != *state.known) {
            state.routes = Vec::from_iter(routes.iter().map(|route| Route {
                last_hash: route.last_hash,
                readers: resolve(&route.readers),
                writers: resolve(&route.writers),
            }));
            state.known = routes.into();
        }
    }
}
