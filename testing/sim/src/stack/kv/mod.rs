//! etcd clients, which call the methods of the real frontend.
//!
//! They use `registers`, follow them with `watches` that move from node to node, compact the
//! history behind and sometimes under those, and keep `leases` alive.

mod leases;
mod registers;
mod watches;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_cluster::{Node, Purpose};
use stratum_host::{Host, Task};
use stratum_kv::frontend::{Frontend, Settings};
use stratum_kv::{Kv, pb};
use stratum_serving::stream::Payers;
use stratum_stack::{Replica, Stack};
use stratum_types::{LogId, NodeId};

use self::leases::Leases;
use self::watches::Told;
use super::calling::PATIENCE_MAX as PATIENCE;
use super::history::{Call, History, KEYS, Write};
use super::workload::{Stage, Workload};
use crate::ms;

/// Each is owned by a task of its own process.
type Frontends = BTreeMap<NodeId, (Host, Weak<Frontend>)>;

pub struct EtcdClients {
    stage: Stage,
    /// Then even the clients of a node with a replica use one.
    has_gateways: bool,
    frontends: Arc<Mutex<Frontends>>,
    history: History,
    /// The newest revision that any answer or event has had.
    shown: AtomicI64,
    /// The highest that anyone has asked to compact.
    compacting: AtomicI64,
    told: Mutex<Told>,
    leases: Mutex<Leases>,
}

impl EtcdClients {
    pub fn new(stage: &Stage, has_gateways: bool) -> Arc<Self> {
        let history = History::new(&stage.sim, "the key-value store".into());
        let (frontends, shown, compacting, told, leases) = Default::default();
        Arc::new(Self {
            stage: stage.clone(),
            has_gateways,
            frontends,
            history,
            shown,
            compacting,
            told,
            leases,
        })
    }

    fn frontend(&self, node: NodeId) -> Result<(Host, Arc<Frontend>), String> {
        let (host, frontend) =
            self.frontends.lock().get(&node).cloned().ok_or("it never had a frontend")?;
        Ok((host, frontend.upgrade().ok_or("its frontend is closed")?))
    }

    /// Makes a call on a node, to be paused or killed with it.
    async fn ask<T: Send + 'static, E: ToString, F>(
        &self,
        node: NodeId,
        patience: Duration,
        call: impl FnOnce(Arc<Frontend>) -> F,
    ) -> Result<T, String>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let (host, frontend) = self.frontend(node)?;
        let calling = call(frontend);
        let calling = async { calling.await.map_err(|why| why.to_string()) };
        let answer = self.stage.start_on(&host, patience, calling).await;
        answer.unwrap_or_else(|| Err(format!("{node} gave no answer")))
    }

    async fn list(&self, node: NodeId, prefix: &str) -> Result<pb::RangeResponse, String> {
        let (key, range_end) = (format!("{prefix}/").into(), format!("{prefix}0").into());
        let request = pb::RangeRequest { key, range_end, ..Default::default() };
        self.ask(node, PATIENCE, |frontend| async move { frontend.range(request).await }).await
    }

    async fn keep_compacting(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            sim.sleep(sim.between(ms(0)..ms(4000))).await;
            let revision = match sim.chance(0.15) {
                true => self.shown.load(Relaxed),
                false => self.told.lock().slowest(),
            };
            self.compacting.fetch_max(revision, Relaxed);
            let compact = |frontend: Arc<Frontend>| async move {
                frontend.compact(pb::CompactRequest { revision }).await
            };
            let _ = self.ask(self.stage.any_node(), PATIENCE, compact).await;
        }
    }
}

fn settings() -> Settings {
    Settings {
        cluster_id: 1,
        history: Duration::ZERO,
        leases_max: u64::MAX,
        requests: stratum_kv::frontend::RequestLimits::ETCD,
        url_of: Box::new(|_| None),
        is_out_of_space: Box::new(|| false),
        auth: None,
    }
}

#[async_trait]
impl Workload for EtcdClients {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn serve(&self, layers: Stack) -> Stack {
        layers.serve(Kv)
    }

    fn open_frontend(&self, node: &Node) -> Option<Task> {
        let (host, node, frontends) =
            (node.host().clone(), node.clone(), Arc::downgrade(&self.frontends));
        let (served, id, own_host) = (node.serve(&host, None), node.id(), host.clone());
        let list = move |frontend: &Arc<Frontend>| {
            let entry = (own_host.clone(), Arc::downgrade(frontend));
            frontends.upgrade().map(|frontends| frontends.lock().insert(id, entry));
        };
        let open_gateway = || Frontend::open_gateway(served.on_shard(self.shard()), settings());
        let gateway = self.has_gateways.then(open_gateway).inspect(|(it, _)| list(it));
        let has_gateways = self.has_gateways;
        let serve = move |replica: Replica| {
            let kv = replica.database::<Kv>().expect("it is served here");
            let (frontend, open) = Frontend::open(served.clone(), kv, settings());
            if !has_gateways {
                list(&frontend);
            }
            async move {
                let _open = open;
                match has_gateways {
                    true => frontend.serve_gateways(Payers::default()).await,
                    false => std::future::pending().await,
                }
            }
        };
        Some(host.spawn(async move {
            let _open = gateway;
            node.while_replica_of(Purpose::HOME, serve).await;
        }))
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let mut tasks = vec![host.spawn(self.clone().keep_compacting())];
        for index in 0..watches::WATCHERS {
            tasks.push(host.spawn(self.clone().keep_using_registers()));
            tasks.push(host.spawn(self.clone().keep_watching(index)));
            tasks.push(host.spawn(self.clone().keep_holding_leases()));
        }
        tasks
    }

    async fn check_settled(&self) -> Result<(), String> {
        let node = self.stage.any_node();
        let list = |frontend: Arc<Frontend>| async move { frontend.leases(pb::Empty {}).await };
        let (leases, keys) =
            (self.ask(node, PATIENCE, list).await?, self.list(node, leases::FOLDER).await?);
        if !leases.leases.is_empty() || keys.count > 0 {
            return Err(format!("AbandonedLeasesExpire: {leases:?} and {keys:?} live on"));
        }
        let (revision, slowest) =
            (keys.header.unwrap_or_default().revision, self.told.lock().slowest());
        let waiting = format!("WatchesCatchUp: one still waits for {slowest} of {revision}");
        (slowest > revision).then_some(()).ok_or(waiting)
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        self.use_register(node, Call::of(0, Some(Write::PUT))).await
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        for key in 0..KEYS {
            self.use_register(node, Call::of(key, None)).await?;
        }
        self.history.finish(&registers::order(self.list(node, registers::RECEIPTS).await?.kvs));
        Ok(())
    }
}
