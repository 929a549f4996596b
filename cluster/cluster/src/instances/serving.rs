//! Keeps a port and a gateway for each open instance, and a frontend for each that has a replica here.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_access::Entrance;
use stratum_host::{Host, Instant, Listener, Task};
use stratum_serving::{InstancePort, Served, Share};
use stratum_stack::{Database, Handle, Replica};
use stratum_types::{LogId, Principal};
use tokio::sync::watch;

use crate::{Instance, Node};

const WARNING_PAUSE: Duration = Duration::from_secs(10);
/// For a frontend to send away the clients that it owes nothing, which costs them no call.
const IDLE_CLIENTS_LEAVE_TIME: Duration = Duration::from_millis(250);
/// The same, and then for the other connections to drain. GOAWAY may be held back for 750 ms.
pub(crate) const CLIENTS_LEAVE_TIME: Duration = Duration::from_millis(1500);

/// The protocol of a database that is not sharded, for [`Node::serve_instances`].
pub trait InstanceFrontend: Send + Sync + 'static {
    type Database: Database;

    /// Puts the protocol's quotas and needs on a listener.
    fn entrance(&self, listener: Box<dyn Listener>) -> Entrance;

    /// Serves one instance from this node's replica, until it is dropped. `served` reaches only that
    /// instance, and the entrance's permits go by the grants on it.
    fn serve(
        &self,
        instance: &Instance,
        served: Served<Self::Database>,
        replica: Handle<Self::Database>,
        entrance: Entrance,
    ) -> impl Future<Output = ()> + Send;

    /// Whether a node with a replica has its gateway take clients too.
    fn gateways_share(&self) -> Share {
        Share::Rest
    }

    /// Serves the gateway's share of one instance's clients. `entrance` makes the way in, and
    /// until it is called the instance's clients are relayed.
    fn serve_as_gateway(
        &self,
        _instance: &Instance,
        _served: Served<Self::Database>,
        _entrance: impl FnOnce() -> Entrance + Send,
    ) -> impl Future<Output = ()> + Send {
        async {}
    }
}

/// All instances of one database on this node.
struct Instances<F: InstanceFrontend> {
    node: Node,
    /// For clients' work.
    host: Host,
    frontend: F,
    /// By name.
    entries: watch::Sender<BTreeMap<String, InstancePort<F::Database>>>,
    quiet_until: Mutex<Instant>,
}

impl Node {
    /// Takes the clients of every instance of a database, whether or not it has a replica here. Each
    /// named one has its own port. At `address` are the default, and any that a caller names over TLS.
    ///
    /// That port opens once this node has heard of its cluster, from any node. It fails only if it cannot.
    pub async fn serve_instances<F: InstanceFrontend>(
        &self,
        address: &str,
        frontend: F,
    ) -> io::Result<Infallible> {
        self.ports().add_database(F::Database::NAME);
        let (node, host, (entries, quiet_until)) =
            (self.clone(), self.host().for_clients(), Default::default());
        let instances = Arc::new(Instances { node, host, frontend, entries, quiet_until });
        let (host, mut entries) = (instances.host.clone(), instances.entries.subscribe());
        let _following = host.spawn(instances.clone().follow_map());
        let _ = entries.wait_for(|all| all.contains_key(Instance::DEFAULT)).await;
        let port = host.network().listen_for_logins(address).await?;
        self.ports().note_open_default();
        Ok(InstancePort::serve_port(&host, port, move |caller| instances.entry_for(caller)).await)
    }
}

impl<F: InstanceFrontend> Instances<F> {
    async fn follow_map(self: Arc<Self>) {
        let (mut changes, mut running) = (self.node.map_changes(), BTreeMap::new());
        loop {
            let map = self.node.map_for_calls();
            let open = map.map(|map| map.open_instances_of(F::Database::NAME));
            let open = open.unwrap_or_default();
            running.retain(|shard, _| open.contains_key(shard));
            let entries = open.into_iter().map(|(shard, instance)| {
                let name = instance.name.clone();
                let (entry, _) =
                    running.entry(shard).or_insert_with(|| self.start(shard, instance));
                (name, entry.clone())
            });
            self.entries.send_replace(entries.collect());
            let _ = changes.changed().await;
        }
    }

    fn start(
        self: &Arc<Self>,
        shard: LogId,
        instance: Instance,
    ) -> (InstancePort<F::Database>, Vec<Task>) {
        let served = self.node.serve(&self.host, None).on_shard(shard).named(name_of(&instance));
        let (entry, relaying) = InstancePort::start(served.clone(), shard, |listener| {
            self.entrance(&instance, listener)
        });
        let gateway = self.clone().serve_gateway(instance.clone(), served.clone(), entry.clone());
        let serving = self.clone().serve_replicas(shard, instance.clone(), served, entry.clone());
        let (gateway, serving) = (self.host.run_as_group(gateway), self.host.run_as_group(serving));
        let mut tasks = vec![relaying, self.host.spawn(gateway), self.host.spawn(serving)];
        if !instance.is_default() {
            let (this, entry) = (self.clone(), entry.clone());
            tasks.push(
                self.host.spawn(async move {
                    let (_open, port) = this.node.open_port(shard, &instance).await;
                    match InstancePort::serve_port(&this.host, port, move |_| Some(entry.clone()))
                        .await {}
                }),
            );
        }
        (entry, tasks)
    }

    async fn serve_gateway(
        self: Arc<Self>,
        instance: Instance,
        served: Served<F::Database>,
        entry: InstancePort<F::Database>,
    ) {
        let share = self.frontend.gateways_share();
        let entrance = || self.entrance(&instance, entry.gateway_listener(share));
        self.frontend.serve_as_gateway(&instance, served, entrance).await;
    }

    async fn serve_replicas(
        self: Arc<Self>,
        shard: LogId,
        instance: Instance,
        served: Served<F::Database>,
        entry: InstancePort<F::Database>,
    ) {
        loop {
            let replica = self.node.until_replica(shard).await;
            let handle = replica.database().expect("every stack has the database");
            let entrance = self.entrance(&instance, entry.listener(&handle));
            tokio::select! {
                biased;
                () = self.until_clients_have_left(&replica, &entry) => {}
                () = self.frontend.serve(&instance, served.clone(), handle, entrance) => return,
            }
        }
    }

    /// Ends once the replica has gone. If it was moved away, its clients first get their answers.
    async fn until_clients_have_left(&self, replica: &Replica, entry: &InstancePort<F::Database>) {
        let mut changes = self.node.hosted().subscribe();
        while self.node.replica(replica.shard()).is_some() && changes.changed().await.is_ok() {}
        if replica.is_leaving() {
            self.host.sleep(IDLE_CLIENTS_LEAVE_TIME).await;
            entry.drain();
            self.host.sleep(CLIENTS_LEAVE_TIME - IDLE_CLIENTS_LEAVE_TIME).await;
        }
    }

    fn entrance(&self, instance: &Instance, listener: Box<dyn Listener>) -> Entrance {
        let mut entrance = self.frontend.entrance(listener);
        entrance.instance = name_of(instance);
        entrance.shutdown = self.node.gate().shutdown().clone();
        entrance
    }

    /// A caller who names an unknown instance must not be given the default's data.
    fn entry_for(&self, caller: &Principal) -> Option<InstancePort<F::Database>> {
        let name = caller.instance().unwrap_or(Instance::DEFAULT);
        let entry = self.entries.borrow().get(name).cloned();
        if entry.is_none() {
            let (now, mut quiet_until) = (self.host.now(), self.quiet_until.lock());
            if now >= *quiet_until {
                *quiet_until = now + WARNING_PAUSE;
                let database = F::Database::NAME;
                tracing::warn!("refused {caller}, since {database} has no instance {name:?}");
            }
        }
        entry
    }
}

fn name_of(instance: &Instance) -> Option<Arc<str>> {
    (!instance.is_default()).then(|| instance.qualified_name().into())
}
