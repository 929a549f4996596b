//! Which nodes serve which part of a table. It is only a hint, so no call waits for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_table_api::pb;
use stratum_table_api::pb::call::Request;
use tokio::time::Instant;

use crate::nodes::{Node, Nodes, first_usable};
use crate::retry::{Effect, Retry, TRIED_MAX};
use crate::{Client, Error};

/// Routes that are in use are fetched again at this age, or at a lesser one if calls are failing.
/// That doubles for as long as they go on failing.
const AGE_MAX: Duration = Duration::from_secs(1);
const AGE_MAX_IN_TROUBLE: Duration = Duration::from_millis(50);
/// The age for calls that need the routes only to know of other nodes.
const NODES_AGE_MAX: Duration = Duration::from_secs(10);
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
    /// How many fetches in a row were made for a call that had failed.
    fetches_in_trouble: u32,
}

struct Route {
    last_hash: u64,
    readers: Vec<Arc<Node>>,
    writers: Vec<Arc<Node>>,
}

impl Route {
    /// A replica for a call that has had to pass the best ones by. Any other node could only pass
    /// the call on to these, so that is left for when the client cannot reach them, or calls
    /// keep failing.
    fn detour(&self, nodes: &Nodes, tried: &[Arc<Node>]) -> Option<Arc<Node>> {
        let (open, closed): (Vec<_>, Vec<_>) =
            self.writers.iter().cloned().partition(|node| node.is_open());
        let again = || first_usable(&open, rand::random::<u32>() as usize, &[]);
        first_usable(&open, 0, tried).or_else(|| match first_usable(&closed, 0, tried) {
            Some(node) if self.is_stand_in(&node) || nodes.may_open_detour() => Some(node),
            _ if tried.len() == TRIED_MAX && nodes.may_leave_shard() => None,
            Some(_) => again().or_else(|| self.writers.iter().find(|it| it.was_heard()).cloned()),
            None => again(),
        })
    }

    /// The second replica of a shard whose first is silent. It is outside the budget of detours, since
    /// a lost zone takes a third of all shards' leaders at once, and it at most doubles the connections.
    fn is_stand_in(&self, node: &Arc<Node>) -> bool {
        matches!(&self.writers[..], [first, second, ..] if Arc::ptr_eq(second, node) && first.is_suspect())
    }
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
        let sooner = AGE_MAX.min(AGE_MAX_IN_TROUBLE * (1 << state.fetches_in_trouble.min(8)));
        let age_max = if tried.is_empty() { AGE_MAX } else { sooner };
        if self.refresh(client, &mut state, age_max) {
            state.fetches_in_trouble =
                if tried.is_empty() { 0 } else { state.fetches_in_trouble + 1 };
        }
        let hash = request.hash();
        let route = state.routes.get(state.routes.partition_point(|route| route.last_hash < hash));
        let hinted = route.and_then(|route| {
            let readers = if request.is_write() { &[][..] } else { &route.readers };
            first_usable(readers, client.nodes().turn(), tried)
                .or_else(|| first_usable(route.writers.get(..1)?, 0, tried))
                .or_else(|| route.detour(client.nodes(), tried))
        });
        hinted.unwrap_or_else(|| client.nodes().any(tried))
    }

    /// For a call that no route places. The routes still name the nodes to turn to.
    pub fn learn_nodes(self: &Arc<Self>, client: &Client) {
        let state = &mut *self.state.lock();
        self.refresh(client, state, if state.routes.is_empty() { AGE_MAX } else { NODES_AGE_MAX });
    }

    /// Says whether it has started a fetch.
    fn refresh(self: &Arc<Self>, client: &Client, state: &mut State, age_max: Duration) -> bool {
        let is_due = !state.is_fetching && state.fetched.is_none_or(|it| it.elapsed() > age_max);
        if is_due {
            state.is_fetching = true;
            tokio::spawn(self.clone().fetch(client.clone()));
        }
        is_due
    }

    /// Asks some node. Only the routes that differ from those known are sent.
    pub async fn ask(&self, client: &Client) -> Result<Vec<pb::Route>, Error> {
        let known = self.state.lock().known.clone();
        let request = &pb::RoutesRequest::after(self.table.clone(), &known);
        let retry = Retry::within(FETCH_WAIT_MAX, Effect::Reads);
        let answer = client.ask(retry, FETCH_WAIT_MAX / 4, |mut stub| async move {
            stub.routes(request.clone()).await
        });
        let answer = answer.await?;
        client.nodes().cluster.learn(&answer.cluster);
        Ok(request.complete(answer, &known))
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use stratum_table_api::pb::{Code, GetRequest, Key};

    use super::*;
    use crate::nodes::FAILOVER_TIME;

    /// The nodes, of 200, that 1,000 calls try if each is refused four times. The table's shards
    /// are on the first ones, and share none.
    async fn nodes_tried(shards: u64, replicas: u64) -> BTreeSet<u64> {
        let address = |node| format!("127.0.0.1:{node}");
        let client = Client::new((0..200).map(address)).unwrap();
        let route = |shard| {
            let nodes = shard * replicas..(shard + 1) * replicas;
            let writers = nodes.map(|node| client.nodes().at(&address(node))).collect();
            Route { last_hash: u64::MAX / shards * (shard + 1), readers: Vec::new(), writers }
        };
        let routes = (0..shards).map(route).collect();
        let state = Mutex::new(State { routes, is_fetching: true, ..State::default() });
        let routes = Arc::new(Routes { table: "hosts".into(), state });
        let calls = (0..1000).map(async |call: u32| {
            let key = Key { partition: call.to_string().into(), ..Key::default() };
            let get = Request::Get(GetRequest { key: Some(key), ..GetRequest::default() });
            let (mut retry, mut nodes) = (Retry::within(AGE_MAX * 10, Effect::Reads), Vec::new());
            for _ in 0..4 {
                let node = routes.pick(&client, &get, &retry.tried);
                nodes.push(node.address.rsplit(':').next().unwrap().parse().unwrap());
                retry.after(&client, node, Code::Refused.because("busy")).await.unwrap();
            }
            nodes
        });
        BTreeSet::from_iter(futures::future::join_all(calls).await.concat())
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_fail_everywhere_do_not_spread_over_the_cluster() {
        // Besides the best node of each shard, there are eight detours and five contacts.
        assert!(nodes_tried(40, 5).await.len() <= 40 + 8 + 5);
        assert!(nodes_tried(0, 0).await.len() <= 5);
    }

    #[tokio::test]
    async fn only_the_second_replica_of_a_lost_leader_needs_no_detour() {
        let client = Client::new(["127.0.0.1:1"]).unwrap();
        let writers = Vec::from(["lost", "second", "third"].map(|name| client.nodes().at(name)));
        let route = Route { last_hash: u64::MAX, readers: Vec::new(), writers: writers.clone() };
        let get = Request::Get(GetRequest::default());
        // An address without a port cannot be dialled.
        while !writers[0].is_suspect() {
            let _ = writers[0].link_for(&get).call(&get, Instant::now() + AGE_MAX).await;
        }
        tokio::time::pause();
        while client.nodes().may_open_detour() {}
        let detour = |tried| route.detour(client.nodes(), tried).map(|it| it.address.clone());
        assert_eq!(detour(&[]).as_deref(), Some("second"));
        assert_ne!(detour(&writers[1..2]).as_deref(), Some("third"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_may_open_no_detour_turns_to_a_contact_in_the_end() {
        let client = Client::new(["127.0.0.1:1"]).unwrap();
        let [contact, failing, closed] =
            [1, 2, 3].map(|port| client.nodes().at(&format!("127.0.0.1:{port}")));
        let get = Request::Get(GetRequest::default());
        let _in_flight = failing.link_for(&get).call(&get, Instant::now() + AGE_MAX);
        let writers = vec![failing.clone(), closed];
        let routes = vec![Route { last_hash: u64::MAX, readers: Vec::new(), writers }];
        let state = Mutex::new(State { routes, is_fetching: true, ..State::default() });
        let routes = Arc::new(Routes { table: "hosts".into(), state });
        while client.nodes().may_open_detour() {}
        let after = |failures| routes.pick(&client, &get, &vec![failing.clone(); failures]);
        assert_eq!(after(TRIED_MAX - 1).address, failing.address);
        assert_eq!(after(TRIED_MAX).address, failing.address, "it may be a failover");
        tokio::time::advance(FAILOVER_TIME).await;
        while client.nodes().may_open_detour() {}
        let _again = failing.link_for(&get).call(&get, Instant::now() + AGE_MAX);
        assert_eq!(after(TRIED_MAX).address, contact.address);
    }
}
