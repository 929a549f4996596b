//! One process's use of one log: it appends, reads and asks for barriers, and records the answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_log::{AppendError, Trimmed, Unavailable, VirtualLog};
use stratum_types::{NodeId, Position};

use super::checkers::Event;
use super::entry::Entry;
use super::history::History;
use crate::ms;

/// The shape of a run's load.
#[derive(Clone, Debug)]
pub struct Load {
    gap_max: Duration,
    burst_max: u64,
    padding_max: u64,
    running: Arc<AtomicBool>,
}

impl Load {
    /// From nearly idle, where nothing prods a log into noticing trouble, to always in flight.
    pub fn draw(sim: &Sim) -> Self {
        Self {
            gap_max: *sim.pick(&[ms(40), ms(150), ms(150), ms(600), ms(10_000)]),
            burst_max: *sim.pick(&[1, 3, 6]),
            padding_max: *sim.pick(&[1, 60, 400, 1500]),
            running: Arc::new(AtomicBool::new(true)),
        }
    }

    pub fn stop(&self) {
        self.running.store(false, Relaxed);
    }
}

pub struct Client {
    sim: Sim,
    node: NodeId,
    pub log: VirtualLog,
    pub history: History,
    writer: u32,
    offered: AtomicU32,
    /// Appends that have no outcome yet.
    pending: AtomicU32,
    acked: AtomicU32,
    cursor: AtomicU64,
}

impl Client {
    pub fn new(sim: &Sim, node: NodeId, log: VirtualLog, history: History) -> Arc<Self> {
        Arc::new(Self {
            sim: sim.clone(),
            node,
            log,
            writer: history.unused_number() as u32,
            history,
            offered: AtomicU32::new(0),
            pending: AtomicU32::new(0),
            acked: AtomicU32::new(0),
            cursor: AtomicU64::new(0),
        })
    }

    pub fn pending(&self) -> u32 {
        self.pending.load(Relaxed)
    }

    pub fn acked(&self) -> u32 {
        self.acked.load(Relaxed)
    }

    pub fn cursor(&self) -> Position {
        Position(self.cursor.load(Relaxed))
    }

    pub fn describe(&self) -> String {
        format!(
            "{} has read {} to {}: {:?}",
            self.node,
            self.log.id(),
            self.cursor(),
            self.log.status()
        )
    }

    pub fn append(self: &Arc<Self>, padding: u32) {
        let entry =
            Entry { writer: self.writer, sequence: self.offered.fetch_add(1, Relaxed), padding };
        self.history.record(Event::Offered(entry));
        self.pending.fetch_add(1, Relaxed);
        let client = Arc::downgrade(self);
        self.log.append(entry.payload(), move |outcome| {
            let Some(client) = client.upgrade() else { return };
            client.pending.fetch_sub(1, Relaxed);
            match outcome {
                Ok(at) => {
                    client.acked.fetch_add(1, Relaxed);
                    client.history.record(Event::Acked(entry, at));
                }
                Err(AppendError::OutcomeUnknown) => {}
                Err(_) => client.history.record(Event::Refused(entry)),
            }
        });
    }

    pub async fn barrier(&self) -> Result<Position, Unavailable> {
        let id = self.history.unused_number();
        self.history.record(Event::BarrierAsked(id));
        let at = self.log.barrier().await?;
        self.history.record(Event::BarrierAnswered(id, at));
        Ok(at)
    }

    pub async fn keep_appending(self: Arc<Self>, load: Load) {
        while self.wait_for_turn(&load).await {
            for _ in 0..=self.sim.below(load.burst_max) {
                self.append(self.sim.below(load.padding_max) as u32);
            }
        }
    }

    pub async fn keep_asking_for_barriers(self: Arc<Self>, load: Load) {
        while self.wait_for_turn(&load).await {
            let _refused = self.barrier().await;
        }
    }

    /// Follows the log from its start, so that each new process reads old entries again.
    pub async fn keep_reading(self: Arc<Self>) {
        loop {
            let from = self.cursor();
            let next = match self.log.read(from, *self.sim.pick(&[1, 1000, 1 << 20])).await {
                Ok(payloads) => payloads.iter().fold(from, |at, payload| {
                    let entry = Entry::parse(payload);
                    let entry = entry.unwrap_or_else(|| panic!("Intact: {at} holds {payload:?}"));
                    self.history.record(Event::Read(self.node, entry, at));
                    at + 1
                }),
                Err(Trimmed { first_kept }) => {
                    self.history.record(Event::FoundTrimmed(first_kept));
                    first_kept
                }
            };
            assert!(next > from, "Progress: a read at {from} gave nothing");
            self.cursor.store(next.0, Relaxed);
        }
    }

    async fn wait_for_turn(&self, load: &Load) -> bool {
        self.sim.sleep(self.sim.between(Duration::ZERO..load.gap_max)).await;
        load.running.load(Relaxed)
    }
}
