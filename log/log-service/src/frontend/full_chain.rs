//! Tests of one bare log in memory: mostly of one that nobody trims, whose chain fills its register.

use std::collections::BTreeSet;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use stratum_access::{Budget, Permit};
use stratum_host::sim::Sim;
use stratum_host::{Host, Share};
use stratum_log::{
    Chain, Change, Condition, Loglet, LogletConfig, LogletId, LogletProvider, MemoryMetaStore,
    MetaStore, Offset, Record, Salt, Settings, Unavailable, Version, VirtualLog, chain_key,
};
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;
use tonic::{Request, Status};

use super::{AdmitToDisk, Frontend, LogNode, append};
use crate::AppendRequest;
use crate::pb::logs_server::Logs;
use crate::pb::{self, outcome};

const LOG: LogId = LogId(1);

/// Commits whatever it is given, until it is halted.
#[derive(Default)]
struct InMemory {
    records: Mutex<Vec<Record>>,
    committed: watch::Sender<Offset>,
    condition: watch::Sender<Condition>,
}

#[tonic::async_trait]
impl Loglet for InMemory {
    fn append(&self, records: Vec<Record>) {
        self.records.lock().extend(records);
        self.committed.send_replace(Offset(self.records.lock().len() as u64));
    }

    fn committed(&self) -> watch::Receiver<Offset> {
        self.committed.subscribe()
    }

    async fn read(&self, range: Range<Offset>, _: usize) -> Result<Vec<Record>, Unavailable> {
        Ok(self.records.lock()[range.start.0 as usize..range.end.0 as usize].to_vec())
    }

    async fn check_tail(&self) -> Result<Offset, Unavailable> {
        let is_sound = *self.condition.borrow() == Condition::Sound;
        is_sound.then(|| *self.committed.borrow()).ok_or(Unavailable("it has halted".into()))
    }

    fn trim(&self, _: Offset) {}

    async fn check_sealable(&self, _: Option<&BTreeSet<NodeId>>) -> Result<(), Unavailable> {
        Ok(())
    }

    async fn seal(&self, _: Option<&BTreeSet<NodeId>>) -> Result<Offset, Unavailable> {
        Ok(*self.committed.borrow())
    }

    fn condition(&self) -> watch::Receiver<Condition> {
        self.condition.subscribe()
    }
}

/// Holds the loglet that was last opened.
#[derive(Default)]
struct Provider(Mutex<Arc<InMemory>>);

#[tonic::async_trait]
impl LogletProvider for Provider {
    fn open(&self, _: LogletId, _: &LogletConfig) -> Result<Arc<dyn Loglet>, Unavailable> {
        *self.0.lock() = Arc::default();
        Ok(self.0.lock().clone())
    }

    async fn plan(
        &self,
        _: LogId,
        current: &LogletConfig,
        _: &Change,
        _: Option<NodeId>,
    ) -> Result<LogletConfig, Unavailable> {
        Ok(current.clone())
    }

    fn adopt(&self, _: LogId, _: Arc<Chain>) -> Result<(), Unavailable> {
        Ok(())
    }

    fn backlog(&self, _: LogId) -> Option<String> {
        None
    }
}

#[derive(Clone)]
struct OneLog {
    host: Host,
    log: VirtualLog,
    provider: Arc<Provider>,
}

impl OneLog {
    async fn open(host: Host) -> Self {
        let (meta, provider) = (Arc::<MemoryMetaStore>::default(), Arc::<Provider>::default());
        let (kind, details) = ("memory".into(), vec![1; 240_000].into());
        let chain = Chain::new(
            LogletConfig { kind, servers: vec![], sequencer: None, details },
            Salt::NONE,
        );
        meta.swap(&chain_key(LOG), Version(0), chain.encode()).await.unwrap();
        let log = VirtualLog::open(host.clone(), LOG, meta, provider.clone(), Settings::default());
        Self { host, log: log.await, provider }
    }

    /// Four segments crowd its chain, and five do not fit.
    async fn crowded(host: Host) -> Self {
        let node = Self::open(host).await;
        for position in 0..3 {
            assert_eq!(node.append().await, Ok(position));
            node.halt_live_loglet().await;
        }
        node
    }

    async fn halt_live_loglet(&self) {
        let halted = Condition::Halted { why: "it has halted".into(), turn: Duration::ZERO };
        self.provider.0.lock().condition.send_replace(halted);
        self.host.sleep(Duration::from_secs(10)).await;
    }

    /// One entry, as a client's stream brings it.
    fn stream(
        &self,
        entry: Bytes,
        budget: &Budget,
    ) -> impl Stream<Item = Result<pb::Outcomes, Status>> + Unpin {
        self.stream_of(vec![entry], budget)
    }

    fn stream_of(
        &self,
        entries: Vec<Bytes>,
        budget: &Budget,
    ) -> impl Stream<Item = Result<pb::Outcomes, Status>> + Unpin {
        let request = AppendRequest { log: String::new(), entries };
        let requests = stream::iter([Ok(request)]).boxed();
        let window = Frontend::new(self.clone()).windows.of(&self.host, &self.log);
        let (admit, account) = (self.disk_admission(LOG).unwrap(), budget.open_account("client"));
        let (host, log) = (self.host.clone(), self.log.clone());
        Box::pin(append::outcomes(
            host,
            log,
            admit,
            window,
            requests,
            &Permit::UNLIMITED.charging(account),
        ))
    }

    async fn append(&self) -> Result<u64, String> {
        let outcomes = self.stream("entry".into(), &Budget::default()).next().await;
        match outcomes.unwrap().unwrap().outcomes.remove(0).result.unwrap() {
            outcome::Result::Position(position) => Ok(position),
            outcome::Result::Failure(failure) => Err(format!("{failure:?}")),
        }
    }

    async fn trim(&self, before: u64) -> Result<Range<u64>, String> {
        let mut request = Request::new(pb::TrimRequest { log: String::new(), before });
        request.extensions_mut().insert(Permit::UNLIMITED);
        let bounds = Frontend::new(self.clone()).trim(request).await;
        let bounds = bounds.map_err(|status| status.message().to_owned())?.into_inner();
        Ok(bounds.first_kept..bounds.tail)
    }
}

#[tonic::async_trait]
impl LogNode for OneLog {
    fn id(&self) -> NodeId {
        NodeId(1)
    }

    fn host(&self) -> &Host {
        &self.host
    }

    async fn create(&self, _: &str) -> Result<LogId, Status> {
        Ok(LOG)
    }

    async fn find(&self, _: &str) -> Result<LogId, Status> {
        Ok(LOG)
    }

    fn open(&self, _: LogId) -> Option<VirtualLog> {
        Some(self.log.clone())
    }

    fn disk_admission(&self, _: LogId) -> Option<AdmitToDisk> {
        Some(Box::new(|_| Ok(())))
    }

    fn hosts_of(&self, _: LogId) -> Vec<(NodeId, String)> {
        Vec::new()
    }

    async fn until_not_hosting(&self, _: LogId) {
        pending().await
    }
}

#[test]
fn a_crowded_log_takes_no_entries_and_so_outlives_any_number_of_failovers() {
    let sim = Sim::new(0);
    sim.run(async {
        let node = OneLog::crowded(sim.host()).await;
        for _ in 0..5 {
            assert!(node.append().await.unwrap_err().contains("trim the log"));
            node.halt_live_loglet().await;
            assert_eq!(node.log.outage(), None);
        }
        assert_eq!(node.trim(1).await, Ok(1..3));
        assert_eq!(node.append().await, Ok(3));
    });
}

/// A known issue. The chain is one register, which failovers fill.
#[test]
#[should_panic(expected = "trim the log")] // known issue
fn a_log_that_is_never_trimmed_takes_entries_after_any_number_of_failovers() {
    let sim = Sim::new(0);
    sim.run(async { assert_eq!(OneLog::crowded(sim.host()).await.append().await, Ok(3)) });
}

#[test]
fn a_log_that_is_down_with_a_full_chain_is_trimmed_and_serves_again() {
    let sim = Sim::new(0);
    sim.run(async {
        let node = OneLog::crowded(sim.host()).await;
        // An earlier release took entries however long the chain was.
        node.log.append_async("entry".into()).await.unwrap();
        node.halt_live_loglet().await;
        assert!(node.log.outage().unwrap().0.contains("trim the log"));
        // The answer needs the tail, so it may fail until the failover. A client then asks again.
        let _ = node.trim(3).await;
        assert_eq!(node.log.trimmed().0, 3);
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(node.trim(3).await, Ok(3..4));
        assert_eq!(node.append().await, Ok(4));
    });
}

#[test]
fn an_entry_is_charged_until_it_is_committed_though_its_stream_has_gone() {
    let sim = Sim::new(0);
    sim.run(async {
        let (node, budget) = (OneLog::open(sim.host()).await, Budget::default());
        // The log gets no turn before the stream is dropped.
        assert!(node.stream(vec![0; 1 << 20].into(), &budget).next().now_or_never().is_none());
        assert!(budget.bytes() >= 1 << 20, "{} bytes are charged", budget.bytes());
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!((node.log.committed().0, budget.bytes()), (1, 0));
    });
}

#[test]
fn a_node_sends_little_at_once_to_however_many_logs_and_all_get_their_turn() {
    let sim = Sim::new(0);
    sim.run(async {
        let (host, budget, entry) = (sim.host(), Budget::default(), Bytes::from(vec![0; 1 << 20]));
        let logs = join_all((0..100).map(|_| OneLog::open(host.clone()))).await;
        let mut streams = Vec::from_iter(logs.iter().map(|log| log.stream(entry.clone(), &budget)));
        // No log gets a turn meanwhile, and only what was sent is charged here.
        streams.iter_mut().for_each(|stream| assert!(stream.next().now_or_never().is_none()));
        assert!(budget.bytes() < 4 << 20, "{} bytes are in flight", budget.bytes());
        let began = host.now();
        join_all(streams.iter_mut().map(StreamExt::next)).await;
        assert!(logs.iter().all(|it| it.log.committed().0 == 1));
        assert!(host.now() - began < Share::CHECK, "a stream was not woken");
    });
}

#[test]
fn a_stream_whose_answers_are_not_read_takes_no_part_of_the_nodes_window() {
    let sim = Sim::new(0);
    sim.run(async {
        let (host, large) = (sim.host(), Bytes::from(vec![0; 1 << 20]));
        let (node, budget) = (OneLog::open(host.clone()).await, Budget::default());
        let ask = || host.ask_for_share(stratum_types::ClientId(9), 1 << 30, 0, &Arc::default());
        let others = ask();
        let mut stream = node.stream_of(vec!["small".into(), large.clone(), large], &budget);
        assert_eq!(stream.next().await.unwrap().unwrap().outcomes.len(), 1);
        // The server looks for more to put in the same frame, and then waits for the client.
        assert!(stream.next().now_or_never().is_none());
        drop(others);
        assert!(ask().is_granted());
        assert_eq!(stream.map(|it| it.unwrap().outcomes).concat().await.len(), 2);
    });
}
