//! Serves each instance of the key-value store from this node's replica of it, or else as a gateway.

use std::sync::Arc;

use stratum_access::Entrance;
use stratum_access::users::TokenKey;
use stratum_cluster::{Instance, InstanceFrontend, Node};
use stratum_frontend::serve_grpc_and_http;
use stratum_host::{Host, Listener, Metrics};
use stratum_kv::Kv;
use stratum_kv::frontend::{Auth, Frontend, RequestLimits, Settings};
use stratum_serving::Served;
use stratum_serving::stream::Payers;
use stratum_stack::{Handle, Priority, Replica};
use stratum_types::LogId;
use xxhash_rust::xxh3::xxh3_64;

use super::config::{Config, Port};
use super::etcd_metrics::EtcdMetrics;

pub(super) struct EtcdFrontend(pub Node, pub Config);

impl InstanceFrontend for EtcdFrontend {
    type Database = Kv;

    fn entrance(&self, listener: Box<dyn Listener>) -> Entrance {
        super::frontends::entrance(&self.0, &self.1, Port::Etcd, listener)
    }

    async fn serve(
        &self,
        instance: &Instance,
        served: Served<Kv>,
        kv: Handle<Kv>,
        entrance: Entrance,
    ) {
        let (host, shard) = (served.host().clone(), kv.replica().shard());
        let settings = self.settings(instance, shard);
        let importing = super::import_reports::keep_reporting(&self.0, instance, kv.clone());
        let replica = Some(kv.replica().clone());
        let (frontend, _open) = Frontend::open(served, kv, settings);
        count_connections(&entrance, host.metrics().labelled("shard", shard));
        let gateways = frontend.serve_gateways(Payers::at(&entrance));
        let port = self.serve_port(host, frontend.clone(), replica, entrance);
        futures::join!(port, gateways, importing);
    }

    async fn serve_as_gateway(
        &self,
        instance: &Instance,
        served: Served<Kv>,
        entrance: impl FnOnce() -> Entrance + Send,
    ) {
        let (host, entrance) = (served.host().clone(), entrance());
        let shard = served.instance_shard().expect("it reaches only that instance");
        let (frontend, _open) = Frontend::open_gateway(served, self.settings(instance, shard));
        let metrics = host.metrics().labelled("shard", shard).labelled("via", "gateway");
        count_connections(&entrance, metrics);
        self.serve_port(host, frontend, None, entrance).await;
    }
}

fn count_connections(entrance: &Entrance, metrics: Metrics) {
    let open = metrics.gauge("kv_connections", "Open connections to the etcd API");
    entrance.count_connections_in(open);
}

impl EtcdFrontend {
    async fn serve_port(
        &self,
        host: Host,
        frontend: Arc<Frontend>,
        replica: Option<Replica>,
        entrance: Entrance,
    ) {
        let metrics = EtcdMetrics::new(&self.0, &frontend, replica);
        let paths = frontend.clone().http_routes().merge(metrics.route(&host));
        let (identify, routes) = (frontend.clone().identify(), frontend.routes());
        let serving = serve_grpc_and_http(host, entrance, routes, paths, identify);
        tokio::select! {
            biased;
            () = serving => {}
            () = metrics.keep_counting_leaders() => {}
        }
    }

    fn settings(&self, instance: &Instance, shard: LogId) -> Settings {
        let Self(node, config) = self;
        // An instance that is made anew has another history, and so must not pass for its namesake.
        let identity = match instance.is_default() {
            true => node.cluster_identity(),
            false => format!("{}/{}/{shard}", node.cluster_identity(), instance.name),
        };
        let (auth, scheme) = (self.auth(instance), config.scheme());
        let (own, node, instance) = (node.clone(), node.clone(), instance.clone());
        Settings {
            cluster_id: xxh3_64(identity.as_bytes()),
            history: config.tuning.kv_history,
            leases_max: config.tuning.kv_leases_max,
            requests: RequestLimits {
                bytes: config.tuning.kv_request_bytes_max,
                txn_ops: config.tuning.kv_txn_ops_max,
            },
            auth: Some(auth),
            is_out_of_space: Box::new(move || {
                own.quota(shard).and_then(|it| it.refused()) == Some(Priority::Coordination)
            }),
            url_of: Box::new(move |member| {
                let mut members = node.members_of_instance(shard, &instance).into_iter();
                members.find(|(id, _)| *id == member).map(|(_, at)| format!("{scheme}://{at}"))
            }),
        }
    }

    fn auth(&self, instance: &Instance) -> Auth {
        let (gate, node) = (self.0.gate().clone(), self.0.clone());
        let token_key = TokenKey::new(self.1.secret.0.as_bytes());
        let mut auth = Auth { gate, token_key, change_users: None };
        if instance.is_default() {
            auth.change_users = Some(Box::new(move |change| {
                let own = node.clone();
                Box::pin(
                    node.host().run(async move { own.change_users_without_ticket(change).await }),
                )
            }));
        }
        auth
    }
}
