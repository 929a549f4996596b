//! Dropping records from this node's disk, and putting that off while they may be the last copies.
//!
//! A trim relies on other nodes' stores, which may all have been lost by the time this node hears of it.
//! So whoever hosts the log can have each drop wait for its approval, and meanwhile play the trimmed
//! entries from this disk. The chain's trim point does not go back for this.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Rounds;
use stratum_log::{Chain, Entries, LogletId, Mark, Offset, Salt, Segment};
use stratum_net::{Handler, Lane, Message, Request};
use stratum_types::{LogId, SegmentId};

use super::Copies;
use super::backfill::Keeper;
use crate::storage::{Storage, Write};

const READ_TIME_MAX: Duration = Duration::from_secs(2);
const READ_BYTES_MAX: usize = 1 << 20;

/// Asks, during a recovery, for the trimmed entries after `from` that a server's disk still has.
#[derive(Serialize, Deserialize)]
struct ReadTrimmed {
    log: LogId,
    from: Mark,
    bytes_max: usize,
}

impl Message for ReadTrimmed {
    const NAME: &'static str = "copies.read_trimmed";
    const IS_FOR_CLIENTS: bool = true;
    const LANE: Lane = Lane::Data;
}

impl Request for ReadTrimmed {
    type Reply = Option<(SegmentId, Vec<Bytes>)>;
}

#[derive(Default)]
pub(super) struct Trims {
    are_deferred: AtomicBool,
    /// The furthest trim that waits for the next approval.
    due: Mutex<Option<(LogletId, Offset)>>,
    approvals: Rounds<()>,
}

/// Approves the drops of one log's records from this node's disk: its trims, and the freeing of its
/// copies after a move. Once this is gone, none is approved.
pub struct TrimDeferral {
    storage: Storage,
    keeper: Arc<Keeper>,
}

impl TrimDeferral {
    /// Waits until a drop is due, and only then begins to await `evidence`. That approves the drops that
    /// were due when it began, and no later one.
    pub async fn approve_after(&self, evidence: impl Future<Output = ()>) {
        let trims = &self.keeper.trims;
        let approval = trims.approvals.begin().await;
        let due = trims.due.lock().take();
        evidence.await;
        if let Some((loglet, before)) = due {
            self.storage.write(Write::Trim { loglet, before }, |_| {});
        }
        let _ = approval.send(());
    }
}

impl Trims {
    /// Drops the loglet's records below `before`, and all earlier segments, once that is approved.
    pub fn request(&self, storage: &Storage, loglet: LogletId, before: Offset) {
        if !self.are_deferred.load(SeqCst) {
            return storage.write(Write::Trim { loglet, before }, |_| {});
        }
        let mut due = self.due.lock();
        *due = due.max(Some((loglet, before)));
        drop(self.approvals.join());
    }

    /// Waits for an approval, if drops need one, and returns whether it was given.
    pub async fn may_drop(&self) -> bool {
        !self.are_deferred.load(SeqCst) || self.approvals.join().await.is_some()
    }
}

impl Copies {
    pub fn defer_trims(&self, log: LogId) -> TrimDeferral {
        let keeper = self.logs.lock().entry(log).or_default().keeper.clone();
        keeper.trims.are_deferred.store(true, SeqCst);
        TrimDeferral { storage: self.storage.clone(), keeper }
    }

    /// See [`Loglets::read_trimmed`](crate::Loglets::read_trimmed).
    pub async fn read_trimmed(
        &self,
        log: LogId,
        from: Mark,
        bytes_max: usize,
        is_recovering: bool,
    ) -> Option<Entries> {
        let own = self.read_own_trimmed(log, from, bytes_max, is_recovering).await;
        if own.is_some() || !is_recovering {
            return own;
        }
        let chain = self.chain(log)?;
        let servers = chain.segments().iter().flat_map(|it| it.config.servers.clone());
        let mut others = BTreeSet::from_iter(servers);
        others.retain(|&it| it != self.peers.me() && !self.peers.health(it).is_down());
        let request = ReadTrimmed { log, from, bytes_max };
        let ask = |node| self.peers.call(node, &request, READ_TIME_MAX);
        let replies = join_all(others.into_iter().map(ask)).await;
        let (segment, payloads) = replies.into_iter().find_map(|it| it.ok()?)?;
        Some(Entries { start: from, segment, payloads })
    }

    pub(super) fn serve_trimmed_reads(self: &Arc<Self>) -> Handler {
        let copies = self.clone();
        self.peers.serve(move |_, ReadTrimmed { log, from, bytes_max }, responder| {
            if copies.losses().borrow().contains_key(&log) {
                return responder.reply(&None);
            }
            let (own, bytes_max) = (copies.clone(), bytes_max.min(READ_BYTES_MAX));
            let reading = async move {
                let Some(responder) = responder.with_room(bytes_max, READ_TIME_MAX).await else {
                    return;
                };
                let entries = own.read_own_trimmed(log, from, bytes_max, true).await;
                responder.reply(&entries.map(|it| (it.segment, it.payloads)));
            };
            copies.host().spawn(reading).detach();
        })
    }

    async fn read_own_trimmed(
        &self,
        log: LogId,
        from: Mark,
        bytes_max: usize,
        is_recovering: bool,
    ) -> Option<Entries> {
        let chain = self.chain(log)?;
        let mut headers = self.storage.headers();
        headers.retain(|loglet, _| loglet.log == log);
        let (&loglet, segment) = headers.iter().rfind(|(_, it)| it.start <= from.position)?;
        if segment.salt == Salt::NONE || segment.mark_at(from.position) != from {
            return None;
        }
        let end = match end_by_chain(&chain, segment) {
            Some(end) => end,
            // A server's last record may have been acknowledged though it never heard so.
            None if is_recovering => {
                let known = headers.values().map(|it| &**it).chain(chain.segments());
                end_before(known, segment).unwrap_or(Offset::MAX)
            }
            None => return None,
        };
        let (first, end) =
            (segment.offset(from.position), end.min(segment.offset(chain.trimmed())));
        let records = self.storage.read(loglet, first, end.max(first), bytes_max).await;
        (!records.is_empty()).then(|| segment.entries(from.position, records))
    }
}

/// How far `segment` is a part of the chain's history, if the chain still says so.
fn end_by_chain(chain: &Chain, segment: &Segment) -> Option<Offset> {
    if chain.segment(segment.number).is_some_and(|it| it.salt == segment.salt) {
        return Some(chain.kept(segment).end);
    }
    let outline = chain.outlines().find(|it| it.number == segment.number);
    Some(outline.filter(|it| it.fingerprint == segment.fingerprint())?.end)
}

/// Where `segment` ended, if one of `others` follows it.
fn end_before<'a>(
    mut others: impl Iterator<Item = &'a Segment>,
    segment: &Segment,
) -> Option<Offset> {
    let next = others.find(|it| it.number > segment.number && it.follows == segment.id())?;
    Some(segment.offset(next.start))
}
