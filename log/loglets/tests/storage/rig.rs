//! One simulated machine with storage on it, and the model of what that was told.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Host;
use stratum_host::sim::{Sim, SimMachine};
use stratum_log::Offset;
use stratum_loglets::storage::{Failed, Settings, Storage, Summary, Write};
use tokio::sync::oneshot;

use crate::model::{Model, all_loglets, record};

/// Runs `test` with many seeds, and insists that each of `paths` ran with at least one.
pub fn with_seeds(paths: &[&str], test: impl AsyncFn(Rig)) {
    let seeds = std::env::var("SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let mut ran = BTreeSet::new();
    for seed in 0..seeds {
        let sim = Sim::new(seed);
        sim.run(async { test(Rig::new(&sim, Settings::tiny()).await).await });
        ran.extend(sim.marks().into_keys());
    }
    for path in paths {
        assert!(ran.contains(path), "{path} never ran");
    }
}

pub struct Rig {
    pub sim: Sim,
    pub machine: SimMachine,
    pub host: Host,
    pub storage: Storage,
    settings: Settings,
    /// What storage held at its last start, and what it will hold after all of `submitted`.
    at_start: Model,
    pub model: Model,
    submitted: Vec<Write>,
    pub outcomes: Arc<Mutex<Vec<Result<Summary, Failed>>>>,
}

impl Rig {
    pub async fn new(sim: &Sim, settings: Settings) -> Self {
        let machine = sim.machine("n1");
        let (host, storage) = start(&machine, &settings).await;
        Self {
            sim: sim.clone(),
            machine,
            host,
            storage,
            settings,
            at_start: Model::default(),
            model: Model::default(),
            submitted: Vec::new(),
            outcomes: Arc::default(),
        }
    }

    /// The callback checks its turn, its summary, and that no success follows a failure.
    pub fn submit(&mut self, write: Write) {
        let (turn, expected) = (self.submitted.len(), self.model.apply(&write));
        self.submitted.push(write.clone());
        let outcomes = self.outcomes.clone();
        self.storage.write(write, move |outcome| {
            let mut outcomes = outcomes.lock();
            assert_eq!(outcomes.len(), turn);
            if let Ok(summary) = outcome {
                assert_eq!(summary, expected);
                assert!(outcomes.last().is_none_or(Result::is_ok));
            }
            outcomes.push(outcome);
        });
    }

    pub async fn write(&mut self, write: Write) {
        self.submit(write);
        self.drain().await;
    }

    /// Waits for every callback.
    pub async fn drain(&self) {
        while self.outcomes.lock().len() < self.submitted.len() {
            self.sim.sleep(Duration::from_micros(200)).await;
        }
    }

    /// Submits random writes in bursts, until there are `count` or the machine is down.
    pub async fn churn(&mut self, count: u64) {
        for _ in 0..count {
            if !self.machine.is_up() {
                return;
            }
            self.submit(self.model.random_write(&self.sim));
            if self.sim.chance(0.4) {
                self.sim.sleep(self.sim.between(Duration::ZERO..Duration::from_millis(4))).await;
            }
        }
    }

    /// Gives the background work time to finish.
    pub async fn settle(&self) {
        self.drain().await;
        self.sim.sleep(Duration::from_secs(5)).await;
    }

    /// Starts a new process, and returns every state that the last one could have left: all that
    /// it acknowledged, followed by some first part of the rest.
    pub async fn restart_unchecked(&mut self) -> Vec<Model> {
        (self.host, self.storage) = start(&self.machine, &self.settings).await;
        self.take_stock().await
    }

    /// As [`restart`](Self::restart), in the same process.
    pub async fn reopen(&mut self) {
        let disk_id = self.storage.disk_id();
        self.storage.reopen(|| {}).await.expect("the disk works again");
        assert_eq!(self.storage.disk_id(), disk_id, "a failed write is no reason for a new ID");
        assert!(self.take_stock().await.contains(&self.model), "{:?}", self.model);
    }

    async fn take_stock(&mut self) -> Vec<Model> {
        let acknowledged = std::mem::take(&mut self.outcomes).lock().iter().flatten().count();
        let mut state = self.at_start.clone();
        let mut possible = Vec::new();
        for (turn, write) in self.submitted.drain(..).enumerate() {
            if turn >= acknowledged {
                possible.push(state.clone());
            }
            state.apply(&write);
        }
        possible.push(state);
        self.model = self.observe().await;
        self.at_start = self.model.clone();
        possible
    }

    pub async fn restart(&mut self) {
        let disk_id = self.storage.disk_id();
        let possible = self.restart_unchecked().await;
        assert_eq!(self.storage.disk_id(), disk_id, "a crash is no reason for a new ID");
        assert!(
            possible.contains(&self.model),
            "{:?}\nis not after\n{:?}",
            self.model,
            possible[0]
        );
    }

    /// Reads everything, checking each record, and that reads and `first_missing` agree.
    pub async fn observe(&self) -> Model {
        let mut seen = Model::default();
        for loglet in all_loglets() {
            let summary = self.storage.summary(loglet);
            seen.summaries.insert(loglet, summary);
            let mut next = summary.trimmed;
            while next < Offset::MAX {
                let bytes_max = self.sim.below(8000) as usize;
                let run = self.storage.read(loglet, next, Offset::MAX, bytes_max).await;
                let missing = self.storage.first_missing(loglet, next..Offset::MAX).unwrap();
                assert_eq!(run.is_empty(), missing.start == next);
                if run.is_empty() {
                    next = missing.end;
                }
                for found in run {
                    assert_eq!(found, record(loglet, next.0));
                    seen.held.insert((loglet, next.0));
                    next += 1;
                }
            }
        }
        seen
    }

    pub fn disk_bytes(&self) -> u64 {
        self.machine.files().iter().map(|(_, size)| size).sum()
    }

    pub fn contents(&self, path: &std::path::Path) -> Vec<u8> {
        self.host.disk().read_whole(path).unwrap().unwrap()
    }

    /// The first file and byte at which `wanted` is stored.
    pub fn find(&self, wanted: &[u8]) -> (PathBuf, u64) {
        let found = self.machine.files().into_iter().find_map(|(path, _)| {
            let byte = memchr::memmem::find(&self.contents(&path), wanted)?;
            Some((path, byte as u64))
        });
        found.expect("it is on the disk")
    }
}

async fn start(machine: &SimMachine, settings: &Settings) -> (Host, Storage) {
    let host = machine.boot();
    let storage = try_open(&host, settings).await.expect("storage opens");
    (host, storage)
}

/// `None` if opening fails, or the process dies in it.
pub async fn try_open(host: &Host, settings: &Settings) -> Option<Storage> {
    let (done, opened) = oneshot::channel();
    let opening = Storage::open(host.clone(), settings.clone());
    host.spawn(async move { drop(done.send(opening.await)) }).detach();
    opened.await.ok()?.ok()
}
