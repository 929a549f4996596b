//! Keeps open the logs and replicas that the map puts on this node, and no others.

mod busyness;
mod crowding;
mod databases;
mod deferred_trims;
mod hot_reads;
mod layers;
mod load;
mod log;
mod stores;
mod watchdog;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{DiskRetry, Task};
use stratum_log::VirtualLog;
use stratum_services::snapshot::Snapshot;
use stratum_stack::{DiskQuota, Parts, Priority, Readiness, Replica, ReplicaSymptoms, Symptoms};
use stratum_store::Store;
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;

pub use self::layers::{LayerSettings, standard_layers};
pub use self::load::ShardLoad;
use self::log::ShardLog;
pub use self::stores::Stores;
use crate::instances::CLIENTS_LEAVE_TIME;
use crate::map::CHAINS;
use crate::{Node, Purpose};

const REOPEN_PAUSE: Duration = Duration::from_millis(500);
/// As long as a caller waits for an answer.
const LAST_COMMANDS_WAIT: Duration = stratum_serving::PATIENCE;

/// What this node runs of one shard.
#[derive(Clone)]
pub(crate) struct Hosted {
    pub log: VirtualLog,
    pub quota: DiskQuota,
    /// `Ok(None)` on a mere log server, and for a bare log.
    pub replica: Result<Option<Replica>, String>,
    /// As of the last second.
    pub load: ShardLoad,
    pub own_writes_per_second: Option<u64>,
    /// Why the [watchdog] holds that it has stopped making progress, if it does.
    pub stall: Option<String>,
}

impl Hosted {
    pub fn readiness(&self) -> Readiness {
        let unopened =
            |why: &String| ReplicaSymptoms { stopped: Some(why.clone()), ..Default::default() };
        if let Ok(Some(replica)) = &self.replica {
            return replica.readiness();
        }
        let log = log::symptoms_of(&self.log, self.stall.clone());
        Readiness::of(Symptoms { log, replica: self.replica.as_ref().err().map(unopened) })
    }

    fn is_catching_up(&self) -> bool {
        let Ok(Some(replica)) = &self.replica else { return false };
        let is_rebuilding = replica.status().borrow().view().is_err();
        is_rebuilding || replica.is_passed_by()
    }
}

impl Node {
    pub(crate) fn hosted_shard(&self, shard: LogId) -> Option<Hosted> {
        self.hosted().borrow().get(&shard).cloned()
    }

    pub fn log(&self, shard: LogId) -> Option<VirtualLog> {
        self.hosted().borrow().get(&shard).map(|hosted| hosted.log.clone())
    }

    pub fn quota(&self, shard: LogId) -> Option<DiskQuota> {
        self.hosted().borrow().get(&shard).map(|hosted| hosted.quota.clone())
    }

    pub fn replica(&self, shard: LogId) -> Option<Replica> {
        self.hosted().borrow().get(&shard)?.replica.clone().ok()?
    }

    /// The shard with this purpose, as far as this node has heard.
    pub fn find_shard(&self, purpose: &Purpose) -> Option<LogId> {
        self.map().find_shard(purpose)
    }

    pub(crate) fn runs_stack(&self, shard: LogId) -> bool {
        self.map().shards.get(&shard).is_some_and(|it| it.purpose.runs_stack())
    }

    /// Runs `serve` whenever this node has a replica of the shard with this purpose, and stops it
    /// when the replica goes elsewhere.
    pub async fn while_replica_of<F: Future>(
        &self,
        purpose: Purpose,
        serve: impl Fn(Replica) -> F,
    ) -> F::Output {
        let mut changes = self.hosted().subscribe();
        let current = || self.replica(self.find_shard(&purpose)?);
        loop {
            let Some(replica) = current() else {
                let _ = changes.changed().await;
                continue;
            };
            let gone = async { while changes.changed().await.is_ok() && current().is_some() {} };
            tokio::select! {
                biased;
                () = gone => {}
                output = serve(replica) => return output,
            }
        }
    }

    pub(crate) async fn host_shards(&self) {
        let _closing = CloseAll(self);
        // Clients and the lease follow the sequencer, and a replica that is catching up serves
        // neither.
        let (hosted, departure) = (self.hosted().subscribe(), self.departure().subscribe());
        let stalls = self.stalls().clone();
        let (lost, mut losses) = (self.loglets().losses(), self.loglets().losses());
        self.loglets().avoid_sequencing_while(move || {
            let has_failed = stalls.lock().has_failed();
            has_failed || *departure.borrow() || !lost.borrow().is_empty() || {
                let all = hosted.borrow().clone();
                all.values().any(Hosted::is_catching_up)
            }
        });
        let budget = self.disk_budget().clone();
        self.loglets().slow_backfill_while(move || {
            let budget = budget.clone();
            async move { !budget.headroom().await.fits(0, Priority::Data) }
        });
        self.until_map(|map| self.check_seeds(map).is_ok()).await;
        // A watch may lag. A local loglet that was sealed since would take writes again, if its disk
        // has gone back to before the seal. Each try waits for seconds before it fails.
        while self.meta().catch_up(CHAINS).await.is_err() {}
        self.until_may_begin().await;
        let mut changes = self.map_changes();
        let (mut running, mut approvers) = (BTreeMap::new(), BTreeMap::new());
        let mut started_changes = self.started().subscribe();
        loop {
            let mut wanted = self.wanted_shards();
            // A replica that has been moved away keeps its log open until it has finished its transfers.
            let started_now = started_changes.borrow_and_update().clone();
            for shard in started_now {
                let may_stay = self.map().shards.get(&shard).is_some_and(|it| !it.is_recovering);
                if may_stay && !self.is_quarantined(shard) {
                    wanted.entry(shard).or_insert_with(|| self.placed_replicas(shard));
                }
            }
            running.retain(|shard, _| wanted.contains_key(shard));
            self.hosted()
                .send_modify(|hosted| hosted.retain(|shard, _| wanted.contains_key(shard)));
            for (shard, replicas) in wanted {
                if self.runs_stack(shard) {
                    approvers.entry(shard).or_insert_with(|| {
                        let deferral = self.loglets().defer_trims(shard);
                        self.host().spawn(self.clone().keep_approving_trims(shard, deferral))
                    });
                }
                let (told, _) = running.entry(shard).or_insert_with(|| {
                    let (told, replicas) = watch::channel(Vec::new());
                    (told, self.host().spawn(self.clone().host_shard(shard, replicas)))
                });
                told.send_replace(replicas);
            }
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = losses.changed() => {}
                _ = started_changes.changed() => {}
            }
        }
    }

    /// Whether this node keeps its copies of a shard as evidence of a loss, and runs none of it.
    pub(crate) fn is_quarantined(&self, shard: LogId) -> bool {
        self.loglets().losses().borrow().contains_key(&shard)
    }

    /// The shards whose logs belong here, each with the nodes that run its stack.
    pub(crate) fn wanted_shards(&self) -> BTreeMap<LogId, Vec<NodeId>> {
        let map = self.map();
        let here = map.shards.iter().filter(|&(&shard, _)| {
            map.puts_log_on(shard, self.id()) && !self.is_quarantined(shard)
        });
        here.map(|(&shard, record)| match record.purpose.runs_stack() {
            true => (shard, record.replicas.clone()),
            false => (shard, Vec::new()),
        })
        .collect()
    }

    async fn host_shard(self, shard: LogId, mut replicas: watch::Receiver<Vec<NodeId>>) {
        let (meta, loglets) = (self.meta().clone(), self.loglets().clone());
        let resume_after = self.settings().meta.resume_after;
        let settings = stratum_log::Settings { resume_after, ..Default::default() };
        let log = VirtualLog::open(self.host().clone(), shard, meta, loglets, settings).await;
        let quota = DiskQuota::new(shard, self.disk_budget().clone());
        let _surveying = self.host().spawn(self.clone().survey_disks(
            quota.clone(),
            log.clone(),
            replicas.clone(),
        ));
        let show = |replica| {
            let (log, quota) = (log.clone(), quota.clone());
            let hosted = Hosted {
                log,
                quota,
                replica,
                load: ShardLoad::default(),
                own_writes_per_second: None,
                stall: None,
            };
            self.hosted().send_modify(|all| _ = all.insert(shard, hosted));
        };
        show(Ok(None));
        let _watching = self.host().spawn(self.clone().watch_progress(shard));
        let shard_log = Arc::new(ShardLog {
            node: self.clone(),
            shard,
            log: log.clone(),
            replicas: replicas.clone(),
            peers: self.peers().clone(),
        });
        let _salting = self.host().spawn(self.clone().begin_salts(log.clone()));
        let gauge = self.serving_gauge(shard);
        let _zeroing = Task::stopped_by(move || _ = gauge.set(0));
        let mut retry = DiskRetry::default();
        while replicas.wait_for(|replicas| replicas.contains(&self.id())).await.is_ok() {
            let store = self.open_store(shard, |why| show(Err(why))).await;
            let (log, own_store) = (shard_log.clone(), store.clone());
            let (peers, costly_pace) = (self.peers().clone(), self.costly_pace().clone());
            let parts = Parts { shard, log, store, peers, quota: quota.clone(), costly_pace };
            // Starting loads every layer from the store.
            let stack = self.settings().stack.clone();
            let (replica, _running) = self.host().isolate(move || stack(parts).start()).await;
            let _suspension = self.suspend_lease_until_chosen(&replica);
            let _supplying = self.host().spawn(self.clone().supply_first_store(replica.clone()));
            let _withholding = self.withhold_missing_databases(&replica);
            let started = self.started().clone();
            started.send_modify(|all| _ = all.insert(shard));
            let _listed =
                Task::stopped_by(move || started.send_modify(|all| _ = all.remove(&shard)));
            let healing = async {
                replica.until_disk_failed().await;
                retry.until_writable(self.host()).await;
                tracing::info!("the disk works again, so the replica of {shard} starts over");
                self.host().mark("cluster.replica_healed");
                // A reclaim, a reader or a client's connection may keep the store for minutes.
                self.host().unblock(move || own_store.close()).await;
            };
            tokio::select! {
                biased;
                () = self.show_until_moved_away(&replica, &mut replicas, show) => {}
                () = healing => {}
            }
            show(Ok(None));
        }
    }

    /// A replica that is moved away takes no new clients from then on. It sends an instance's clients
    /// elsewhere, finishes its transfers, and answers the commands that it has taken.
    async fn show_until_moved_away(
        &self,
        replica: &Replica,
        replicas: &mut watch::Receiver<Vec<NodeId>>,
        show: impl Fn(Result<Option<Replica>, String>),
    ) {
        loop {
            show(Ok(Some(replica.clone())));
            tokio::select! {
                biased;
                _ = replicas.wait_for(|replicas| !replicas.contains(&self.id())) => {}
                () = self.attend_splits(replica) => return,
            }
            let has_clients =
                self.map().shards.get(&replica.shard()).is_some_and(|it| it.purpose.has_instance());
            if has_clients {
                replica.announce_leaving();
            }
            show(Ok(None));
            if has_clients {
                self.host().sleep(CLIENTS_LEAVE_TIME).await;
            }
            let Some(snapshots) = replica.service::<Snapshot>() else { break };
            let return_of_replica = replicas.wait_for(|replicas| replicas.contains(&self.id()));
            tokio::select! {
                biased;
                () = snapshots.finish_transfers() => break,
                Ok(_) = return_of_replica => {}
            }
            if !self.is_leaving() {
                replica.cancel_leaving();
            }
        }
        let _ = self.host().timeout(LAST_COMMANDS_WAIT, replica.finish_commands()).await;
    }

    /// Tries until it can. If the shard has only just left this node, a reader or a transfer may
    /// still hold its store, which cannot be open twice.
    async fn open_store(&self, shard: LogId, complain: impl Fn(String)) -> Arc<dyn Store> {
        let (mut last_error, began) = (None, self.host().now());
        loop {
            let node = self.clone();
            let error = match self.host().unblock(move || node.open_own_store(shard)).await {
                Ok(store) if last_error.is_none() => return store,
                Ok(store) => {
                    tracing::info!(
                        "the store of {shard} is open, after {:.0?}",
                        self.host().now() - began
                    );
                    return store;
                }
                Err(error) => error,
            };
            self.host().mark("cluster.store_reopened");
            let has_lasted = self.host().now() - began >= REOPEN_PAUSE;
            if has_lasted && last_error.replace(error.clone()).as_ref() != Some(&error) {
                tracing::error!("cannot open the store of {shard} yet: {error}");
                complain(format!("{error}; if this lasts, mend the disk"));
            }
            self.host().sleep(REOPEN_PAUSE).await;
        }
    }
}

/// Lets go of every log when the node stops.
struct CloseAll<'a>(&'a Node);

impl Drop for CloseAll<'_> {
    fn drop(&mut self) {
        self.0.hosted().send_replace(BTreeMap::new());
    }
}
