//! The sensor of [stalls](stratum_stack::LogSymptoms::stall), which goes by progress and not by who answers pings.
//!
//! A shard that moves on is serving. So is one that finished all that it was given, while its log
//! has no complaint: that takes a look each second, and no message. Any other is probed, and has
//! stalled if it does not move on in time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::Message;
use stratum_stack::Replica;
use stratum_types::{LogId, Position};

use super::Hosted;
use crate::Node;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A stall is counted in ticks, so that a node that was itself paused does not see one.
const TICK: Duration = Duration::from_millis(100);
/// Until then, the work that is waiting is probe enough.
const PROBE_PAUSE: Duration = Duration::from_millis(300);
const TICKS_TO_ALARM: u32 = 10;
/// With the look before it, this is longer than a failover that is going to work.
const TICKS_TO_STALL: u32 = 20;
/// If only this node is in trouble, each time costs the shard an empty entry from each replica.
const TICKS_BETWEEN_ALARMS: u32 = 100;

/// The sender cannot get its appends committed. An idle replica would not know of that.
#[derive(Serialize, Deserialize)]
struct Alarm;

impl Message for Alarm {
    const NAME: &'static str = "cluster.alarm";
    const IS_ROUTINE: bool = true;
}

impl Hosted {
    /// Succeeds if a read could be answered, and if `writer` has taken a write. Where there is none
    /// to try that, nothing may be waiting to be committed.
    pub async fn probe(&self, writer: Option<&Replica>) -> Result<(), String> {
        let (committed, was_waiting) = (self.log.committed(), self.log.has_uncommitted());
        self.log.barrier().await.map_err(|why| why.0)?;
        match writer {
            Some(replica) => replica.probe().await.map_err(|why| why.message),
            None if was_waiting && self.log.committed() == committed => Err(self.describe_stall()),
            None => Ok(()),
        }
    }

    fn playing(&self) -> Option<(&Replica, Position)> {
        let replica = self.replica.as_ref().ok()?.as_ref()?;
        let applied = replica.status().borrow().view().ok()?.position();
        Some((replica, applied))
    }

    fn progress(&self) -> Position {
        self.playing().map_or_else(|| self.log.committed(), |(_, applied)| applied)
    }

    fn has_unapplied(&self) -> bool {
        self.progress() < self.log.committed()
    }

    fn has_uncommitted(&self) -> bool {
        self.log.has_uncommitted() || self.playing().is_some_and(|(it, _)| it.has_commands())
    }

    fn describe_stall(&self) -> String {
        match (self.has_unapplied(), self.log.status().awaiting) {
            (true, _) => format!("its replica does not get past entry {}", self.progress()),
            (false, Some(awaited)) => format!("its log commits nothing: {awaited}"),
            (false, None) => "its log commits nothing".into(),
        }
    }
}

impl Node {
    /// Runs for as long as the shard is hosted here.
    pub(super) async fn watch_progress(self, shard: LogId) {
        let alarm = Arc::new(AtomicBool::new(false));
        let raised = alarm.clone();
        let _hearing = self.peers().about(shard).on(move |_, Alarm| raised.store(true, Relaxed));
        while let Some(before) = self.hosted_shard(shard).map(|hosted| hosted.progress()) {
            self.host().tick(LOOK_PERIOD).await;
            let Some(hosted) = self.hosted_shard(shard) else { return };
            let is_alarmed = alarm.swap(false, Relaxed);
            let must_write = is_alarmed || hosted.has_uncommitted() || hosted.has_unapplied();
            let is_doubted = || must_write || hosted.log.status().awaiting.is_some();
            if hosted.progress() == before && is_doubted() {
                // It would keep a replica's store open for as long as the stall lasts.
                drop(hosted);
                tokio::select! {
                    biased;
                    _ = self.until_progress(shard, before) => {}
                    _ = self.until_probed(shard, must_write) => {}
                }
                self.set_stall(shard, None);
            }
        }
    }

    async fn until_progress(&self, shard: LogId, before: Position) -> Option<()> {
        for ticks in 1.. {
            self.host().sleep(TICK).await;
            let hosted = self.hosted_shard(shard).filter(|it| it.progress() == before)?;
            if ticks >= TICKS_TO_STALL {
                self.set_stall(shard, Some(hosted.describe_stall()));
            }
            if ticks % TICKS_BETWEEN_ALARMS == TICKS_TO_ALARM && !hosted.has_unapplied() {
                let replicas = self.map().shards.get(&shard)?.replicas.clone();
                for node in replicas.into_iter().filter(|&node| node != self.id()) {
                    self.peers().about(shard).send(node, &Alarm);
                }
            }
        }
        None
    }

    /// A complaint may last for hours on a log that works, so it is answered with no write.
    async fn until_probed(&self, shard: LogId, must_write: bool) -> Option<()> {
        loop {
            self.host().sleep(PROBE_PAUSE).await;
            let hosted = self.hosted_shard(shard)?;
            let writer = hosted.playing().filter(|_| must_write).map(|(replica, _)| replica);
            if hosted.probe(writer).await.is_ok() {
                return Some(());
            }
        }
    }

    fn set_stall(&self, shard: LogId, stall: Option<String>) {
        // Nobody who waits for a change to what is hosted cares about this one.
        self.hosted().send_if_modified(|hosted| {
            hosted.entry(shard).and_modify(|hosted| hosted.stall = stall);
            false
        });
    }
}
