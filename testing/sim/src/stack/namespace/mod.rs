//! ZooKeeper clients on machines of their own, which go through the real frontend.
//!
//! Each `visitor` keeps a session alive as a good client library would, and in it uses the
//! `registers`, sets `watches` on them and takes turns at a `lock`.

mod lock;
mod registers;
pub mod relayed;
mod visitor;
mod watches;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_access::Entrance;
use stratum_cluster::{Instance, InstanceFrontend, Node, Purpose};
use stratum_host::{Listener, Task};
use stratum_namespace::protocol::opcode::{CLOSE_SESSION, GET_CHILDREN};
use stratum_namespace::testing::calls::{self, PERSISTENT, call, create, exists};
use stratum_namespace::testing::client::{Answer, Client, Session};
use stratum_namespace::{Namespace, frontend};
use stratum_serving::Served;
use stratum_stack::{Handle, Replica, Stack};
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;

use self::lock::Lock;
use self::registers::{ALWAYS_THERE, RECEIPTS};
use self::visitor::Visitor;
use self::watches::Watches;
use super::history::{Call, History, KEYS, Key, Write};
use super::workload::{Stage, Workload};
use crate::ms;

const VISITORS: usize = 3;
const SESSION_TIMEOUT: Duration = ms(5000);
/// Each session has an ephemeral node in here, named by its ID.
const PRESENCE: &str = "/presence";

pub struct ZooKeeperClients {
    stage: Stage,
    history: History,
    lock: Lock,
    /// Each visitor's.
    watches: [Mutex<Watches>; VISITORS],
    /// Whether each session's node should be there in the end.
    presence: Mutex<BTreeMap<i64, bool>>,
    /// Has every visitor read a register on the heels of a write, when a stale answer is likeliest.
    just_written: watch::Sender<Key>,
    entry: Entry,
}

/// Which nodes take clients, and how.
#[derive(Clone, Copy, PartialEq)]
pub enum Entry {
    Replicas,
    /// The others do too, as before format 8.
    ReplicasAndRelays,
    ReplicasAndGateways,
    /// Each node's gateway does, whether or not the node has a replica.
    Gateways,
}

struct AnyInstance(Entry, NodeId);

impl InstanceFrontend for AnyInstance {
    type Database = Namespace;

    fn entrance(&self, listener: Box<dyn Listener>) -> Entrance {
        listener.into()
    }

    async fn serve(
        &self,
        _: &Instance,
        served: Served<Namespace>,
        replica: Handle<Namespace>,
        entrance: Entrance,
    ) {
        frontend::serve(served, replica, entrance, Default::default()).await;
    }

    async fn serve_as_gateway(
        &self,
        instance: &Instance,
        served: Served<Namespace>,
        entrance: impl FnOnce() -> Entrance + Send,
    ) {
        let entrance = match self.0 {
            Entry::Replicas | Entry::ReplicasAndRelays => return,
            Entry::Gateways if instance.is_default() => {
                let address = frontend_address(self.1);
                served.host().network().listen(&address).await.expect("a free port").into()
            }
            Entry::ReplicasAndGateways | Entry::Gateways => entrance(),
        };
        frontend::serve_as_gateway(served, entrance, Default::default()).await;
    }
}

fn frontend_address(node: NodeId) -> String {
    format!("{node}:2181")
}

impl ZooKeeperClients {
    pub fn new(stage: &Stage) -> Arc<Self> {
        Self::by(stage, Entry::Replicas)
    }

    pub fn by(stage: &Stage, entry: Entry) -> Arc<Self> {
        let history = History::new(&stage.sim, "the namespace".into());
        let (lock, watches, presence, just_written) = Default::default();
        Arc::new(Self {
            stage: stage.clone(),
            history,
            lock,
            watches,
            presence,
            just_written,
            entry,
        })
    }

    fn some_replica(&self) -> Result<NodeId, String> {
        let node = self.stage.any_node();
        self.stage.replica(node, self.shard()).map(|_| node).ok_or("it has no replica".into())
    }

    /// Makes some calls in a session of their own.
    async fn ask(&self, node: NodeId, calls: Vec<calls::Call>) -> Result<Vec<Answer>, String> {
        let (host, session) = (self.stage.sim.host(), Session::new(SESSION_TIMEOUT));
        let asking = async {
            let mut client = Client::connect(&host, &frontend_address(node), session).await.ok()?;
            let mut answers = Vec::new();
            client.send(calls.iter().cloned().chain([call(CLOSE_SESSION, ())])).await;
            for _ in &calls {
                answers.push(client.reply().await?);
            }
            client.reply().await;
            Some(answers)
        };
        let answers = host.timeout(SESSION_TIMEOUT, asking).await;
        answers.ok().flatten().ok_or_else(|| format!("{node}'s frontend gave no answer"))
    }

    /// Like `ask`, for calls that belong in the history.
    async fn use_registers(&self, node: NodeId, calls: &[Call]) -> Result<(), String> {
        let ids: Vec<_> = calls.iter().map(|&call| self.history.begin(call)).collect();
        for (&call, id) in calls.iter().zip(ids) {
            let answers = self.ask(node, vec![registers::request(id, call)]).await?;
            self.history.record(id, registers::outcome(call, &answers[0]));
        }
        Ok(())
    }

    async fn list(&self, node: NodeId, path: &str) -> Result<Vec<String>, String> {
        let answer = self.ask(node, vec![call(GET_CHILDREN, (path, false))]).await?.remove(0);
        answer.map(|body| body.names).map_err(|code| format!("listing {path} failed with {code}"))
    }

    async fn check_watches(&self, node: NodeId) -> Result<(), String> {
        let stats = self.ask(node, (0..KEYS).map(|key| exists(&registers::path(key))).collect());
        for (key, answer) in (0..).zip(stats.await?) {
            self.watches.iter().try_for_each(|watches| watches.lock().check(key, &answer))?;
        }
        Ok(())
    }

    async fn check_presence(&self, node: NodeId) -> Result<(), String> {
        let names = self.list(node, PRESENCE).await?;
        let presence = self.presence.lock();
        match presence.iter().find(|(id, is_kept)| names.contains(&id.to_string()) != **is_kept) {
            Some((id, true)) => Err(format!("KeptSessionsLast: session {id} has lost its node")),
            Some((id, false)) => Err(format!("AbandonedSessionsExpire: session {id} lives on")),
            None => Ok(()),
        }
    }
}

#[async_trait]
impl Workload for ZooKeeperClients {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn serve(&self, layers: Stack) -> Stack {
        layers.serve(Namespace)
    }

    fn open_frontend(&self, node: &Node) -> Option<Task> {
        let (host, node) = (node.host().clone(), node.clone());
        if let entry @ (Entry::ReplicasAndRelays | Entry::ReplicasAndGateways | Entry::Gateways) =
            self.entry
        {
            let address = match entry {
                Entry::Gateways => format!("{}:2182", node.id()),
                _ => frontend_address(node.id()),
            };
            return Some(host.spawn(async move {
                let Err(why) = node.serve_instances(&address, AnyInstance(entry, node.id())).await;
                panic!("the port is not free: {why}");
            }));
        }
        let served = node.serve(&host, None);
        let serve = move |replica: Replica| {
            let served = served.clone();
            async move {
                let namespace = replica.database::<Namespace>().expect("it is served here");
                let address = frontend_address(replica.node());
                let listener = served.host().network().listen(&address).await.expect("a free port");
                frontend::serve(served, namespace, listener, Default::default()).await;
            }
        };
        Some(host.spawn(async move { node.while_replica_of(Purpose::HOME, serve).await }))
    }

    async fn prepare(&self) {
        let node = std::iter::repeat_with(|| self.some_replica()).flatten().next();
        let node = node.expect("the search has no end");
        let folders = [RECEIPTS, PRESENCE].map(|path| create(path, PERSISTENT));
        self.ask(node, folders.into()).await.expect("nothing is wrong yet");
        let first = Call::of(ALWAYS_THERE, Some(Write::CREATE));
        self.use_registers(node, &[first]).await.expect("nothing is wrong yet");
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let start = |index| {
            let host = self.stage.sim.machine(&format!("client{index}")).boot();
            host.spawn(Visitor::keep_visiting(self.clone(), index, host.clone()))
        };
        (0..VISITORS).map(start).collect()
    }

    async fn check_settled(&self) -> Result<(), String> {
        let node = self.some_replica()?;
        self.check_presence(node).await?;
        self.check_watches(node).await
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        self.use_registers(node, &[Call::of(ALWAYS_THERE, Some(Write::UPDATE))]).await
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        let read = |key: Key| Call::of(key, None);
        self.use_registers(node, &Vec::from_iter((0..KEYS).map(read))).await?;
        self.check_presence(node).await?;
        self.history.finish(&registers::order(self.list(node, RECEIPTS).await?));
        Ok(())
    }
}
