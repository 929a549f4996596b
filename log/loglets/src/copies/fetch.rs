//! Reads committed records from this node's storage or, failing that, from whoever has them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use stratum_log::{LogletId, Offset, Record, Salt, Segment, Unavailable};
use stratum_net::{Handler, Lane, Message, Request};
use stratum_types::NodeId;

use super::Copies;
use crate::wording::list;

const FETCH_BYTES_MAX: usize = 4 << 20;
const FETCH_TIME_MAX: Duration = Duration::from_secs(15);
/// A node that has found a record damaged says so again without its disk.
const MISS_TIME_MAX: Duration = Duration::from_secs(2);
/// One spare call gets past a holder that is paused. More would only choke a link that is slow.
const CALLS_MAX: usize = 2;

/// Asks for records from the start of `range`. A reply with none says nothing about whether they
/// exist: only that this node cannot read them.
#[derive(Serialize, Deserialize)]
struct Fetch<const BULK: bool> {
    loglet: LogletId,
    range: Range<Offset>,
    bytes_max: usize,
    /// Of a salted segment, so that a node with another history's segment gives no records.
    fingerprint: Option<u32>,
}

impl<const BULK: bool> Message for Fetch<BULK> {
    const NAME: &'static str = if BULK { "copies.fetch_bulk" } else { "copies.fetch" };
    const LANE: Lane = if BULK { Lane::Bulk } else { Lane::Data };
}

impl<const BULK: bool> Request for Fetch<BULK> {
    type Reply = Vec<Record>;
}

impl Copies {
    pub(super) fn serve_fetches<const BULK: bool>(self: &Arc<Self>) -> Handler {
        let (host, storage) = (self.host().clone(), self.storage.clone());
        let losses = self.losses();
        self.peers.serve(move |_, request, responder| {
            let Fetch::<BULK> { loglet, range, bytes_max, fingerprint } = request;
            let is_another =
                fingerprint.zip(storage.fingerprint(loglet)).is_some_and(|(a, b)| a != b);
            if is_another || losses.borrow().contains_key(&loglet.log) {
                return responder.reply(&Vec::new());
            }
            let (storage, bytes_max) = (storage.clone(), bytes_max.min(FETCH_BYTES_MAX));
            let own = host.clone();
            let reading = async move {
                tokio::select! {
                    biased;
                    read = storage.read(loglet, range.start, range.end, bytes_max) => {
                        responder.reply(&read);
                    }
                    // The caller is told at once, and asks another.
                    () = own.until_disk_hangs() => {}
                }
            };
            host.spawn(reading).detach();
        })
    }

    /// Reads committed records of a loglet that was written to `servers`.
    pub async fn read(
        &self,
        loglet: LogletId,
        servers: &[NodeId],
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        let held = self.storage.read(loglet, range.start, range.end, bytes_max).await;
        if !held.is_empty() {
            return Ok(held);
        }
        self.host().mark("copies.read_from_peer");
        self.fetch::<false>(loglet, self.holders(loglet, servers), range, bytes_max).await
    }

    /// The other nodes that may hold committed records of a loglet: its own `servers`, and those of
    /// each later segment. Different nodes start with different ones, to spread the load, and
    /// the sequencer comes last, since it already sends the most.
    pub(super) fn holders(&self, loglet: LogletId, servers: &[NodeId]) -> Vec<NodeId> {
        let chain = self.chain(loglet.log);
        let segments = chain.iter().flat_map(|chain| chain.segments());
        let later = segments.filter(|segment| segment.number > loglet.segment);
        let mut holders: Vec<NodeId> =
            later.flat_map(|segment| &segment.config.servers).chain(servers).copied().collect();
        holders.sort();
        holders.dedup();
        holders.retain(|node| *node != self.peers.me());
        let turn = self.peers.me().0 as usize % holders.len().max(1);
        holders.rotate_left(turn);
        let sequencer = chain.and_then(|chain| chain.live().config.sequencer);
        holders.sort_by_key(|&node| Some(node) == sequencer);
        holders
    }

    /// Whether `node` answers that it cannot read this record, though it has not freed it.
    pub async fn has_lost(&self, node: NodeId, loglet: LogletId, offset: Offset) -> bool {
        let (range, fingerprint) = (offset..offset + 1, self.chained_fingerprint(loglet));
        let request = Fetch::<false> { loglet, range, bytes_max: 1, fingerprint };
        let reply = self.peers.call(node, &request, MISS_TIME_MAX).await;
        reply.is_ok_and(|records| records.is_empty()) && !self.has_freed(node, loglet, offset).await
    }

    fn chained_fingerprint(&self, loglet: LogletId) -> Option<u32> {
        let chain = self.chain(loglet.log)?;
        chain.segment(loglet.segment).filter(|it| it.salt != Salt::NONE).map(Segment::fingerprint)
    }

    /// Asks `holders` in turn, without waiting long for any before asking the next as well.
    pub async fn fetch<const BULK: bool>(
        &self,
        loglet: LogletId,
        holders: Vec<NodeId>,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        let patience = Duration::from_millis(if BULK { 1000 } else { 100 });
        let fingerprint = self.chained_fingerprint(loglet);
        let request = Fetch::<BULK> { loglet, range, bytes_max, fingerprint };
        let mut unasked = holders.iter().copied();
        let mut calls = FuturesUnordered::new();
        loop {
            if calls.len() < CALLS_MAX {
                let next = unasked.find(|node| !self.peers.health(*node).is_down());
                calls.extend(next.map(|node| self.peers.call(node, &request, FETCH_TIME_MAX)));
            }
            match self.host().timeout(patience, calls.next()).await {
                Ok(Some(Ok(records))) if !records.is_empty() => return Ok(records),
                Ok(None) => break,
                Ok(Some(_)) | Err(_) => {}
            }
        }
        let (offset, segment, holders) = (request.range.start, loglet.segment, list(holders));
        Err(Unavailable(format!("record {offset} of segment {segment} is awaited from {holders}")))
    }
}
