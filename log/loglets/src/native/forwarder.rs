//! Carries a node's records to a sequencer on another node, until it has taken them all.

use std::collections::VecDeque;
use std::time::Duration;

use futures::stream::{FuturesOrdered, StreamExt};
use stratum_log::Record;
use stratum_net::CallError;
use stratum_types::NodeId;
use tokio::sync::mpsc;

use super::blockage::Blockage;
use super::handle::Native;
use super::messages::{Forward, Forwarded, TryWay};
use super::stream::measure_batch;

/// A call's time limit grows each time that it runs out, so that a slow link is not filled with
/// repeats.
const FORWARD_TIME_MIN: Duration = Duration::from_secs(2);
pub(super) const FORWARD_TIME_MAX: Duration = Duration::from_secs(30);
/// Enough to keep a slow link busy. Records that arrive while all are in use go together.
const CALLS_MAX: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

impl Native {
    /// Ends when the sequencer says that it has stopped.
    pub async fn forward(
        &self,
        blockage: &Blockage,
        mut given: mpsc::UnboundedReceiver<Vec<Record>>,
    ) {
        let handle = self.host().random();
        // `waiting` begins with the handle's record number `taken`.
        let (mut waiting, mut taken, mut sent) = (VecDeque::new(), 0, 0);
        let mut calls = FuturesOrdered::new();
        let (mut failures, mut limit) = (0, FORWARD_TIME_MIN);
        loop {
            while calls.len() < CALLS_MAX && sent < taken + waiting.len() as u64 {
                let unsent = waiting.range((sent - taken) as usize..);
                let (count, _) = measure_batch(unsent.clone());
                let (loglet, membership) = (self.copy.id, self.membership.clone());
                let records = unsent.take(count).cloned().collect();
                let header = self.copy.header_to_send().filter(|_| taken == 0);
                let forward = Forward { loglet, membership, handle, index: sent, records, header };
                let reply = self.peers().call(self.route(blockage, failures), &forward, limit);
                sent += count as u64;
                calls.push_back(async move { (sent, reply.await) });
            }
            tokio::select! {
                biased;
                Some((offered, reply)) = calls.next() => {
                    match reply {
                        Ok(Forwarded::Stopped) => return self.note_stopped(),
                        Ok(Forwarded::Taken(now)) if now > taken => {
                            waiting.drain(..(now - taken) as usize);
                            (taken, sent) = (now, sent.max(now));
                        }
                        Err(CallError::TimedOut(_)) => {
                            limit = FORWARD_TIME_MAX.min(limit * 4);
                            self.have_ways_tried();
                            // The next try must know, or it would wait four times as long in vain.
                            if self.route(blockage, failures) == self.membership.sequencer {
                                blockage.complain_if_deaf(self.membership.sequencer).await;
                            }
                        }
                        Err(_) if self.peers().is_blocked(self.membership.sequencer) => {
                            self.have_ways_tried();
                        }
                        Ok(Forwarded::Taken(_)) | Err(_) => {}
                    }
                    if taken < offered {
                        (calls, sent, failures) = (FuturesOrdered::new(), taken, failures + 1);
                        self.host().sleep(RETRY_PAUSE).await;
                    } else if waiting.is_empty() {
                        limit = FORWARD_TIME_MIN;
                    }
                }
                records = given.recv() => match records {
                    Some(records) => waiting.extend(records),
                    None => return,
                },
            }
        }
    }

    /// See [`blockage`](super::blockage).
    fn have_ways_tried(&self) {
        let sequencer = self.membership.sequencer;
        for server in self.membership.nodes().filter(|&node| node != sequencer) {
            self.peers().send(server, &TryWay(sequencer));
        }
    }

    /// The sequencer or, if this node's records do not get to it, a server that may pass them on.
    fn route(&self, blockage: &Blockage, failures: usize) -> NodeId {
        let sequencer = self.membership.sequencer;
        if !(self.is_down(sequencer) || failures > 0 && blockage.is_blocked(sequencer)) {
            return sequencer;
        }
        let relays: Vec<NodeId> = self.reachable_peers().filter(|&it| it != sequencer).collect();
        relays.get(failures % relays.len().max(1)).copied().unwrap_or(sequencer)
    }
}
