//! Frees the copies of a log that has moved to other servers, once all of those have their own.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::{Chain, LogletId, Offset, Segment, SegmentNumber};
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use super::Copies;
use super::backfill::Keeper;
use crate::storage::Write;

const CHECK_TIME_MAX: Duration = Duration::from_secs(1);

/// Asks a server whether it holds all that is kept of the segments before this one.
#[derive(Serialize, Deserialize)]
struct CheckStock {
    log: LogId,
    before: SegmentNumber,
}

impl Message for CheckStock {
    const NAME: &'static str = "copies.check_stock";
}

impl Request for CheckStock {
    type Reply = bool;
}

/// Asks a server whether it has freed a record.
#[derive(Serialize, Deserialize)]
struct CheckFreed {
    loglet: LogletId,
    offset: Offset,
}

impl Message for CheckFreed {
    const NAME: &'static str = "copies.check_freed";
}

impl Request for CheckFreed {
    type Reply = bool;
}

impl Copies {
    pub(super) fn serve_freed_checks(&self) -> Handler {
        let storage = self.storage.clone();
        self.peers.serve(move |_, CheckFreed { loglet, offset }, responder| {
            responder.reply(&storage.has_freed(loglet, offset));
        })
    }

    /// A server that has freed a record still knows the segment's tail, and so seems to hold it.
    pub async fn has_freed(&self, node: NodeId, loglet: LogletId, offset: Offset) -> bool {
        self.peers.call(node, &CheckFreed { loglet, offset }, CHECK_TIME_MAX).await == Ok(true)
    }

    pub(super) fn serve_stock_checks(self: &Arc<Self>) -> Handler {
        let copies = self.clone();
        self.peers.serve(move |_, CheckStock { log, before }, responder| {
            let has_all = copies.keeper(log).is_some_and(|it| it.has_all_before(before));
            responder.reply(&(has_all && copies.storage.failure().borrow().is_none()));
        })
    }

    /// How many of the log's servers say that they hold all that came before their segment.
    pub(super) async fn count_stocked(&self, log: LogId, chain: &Chain) -> usize {
        let (servers, before) = (&chain.home().config.servers, chain.home().number);
        let check = |&server| self.peers.call(server, &CheckStock { log, before }, CHECK_TIME_MAX);
        join_all(servers.iter().map(check)).await.iter().filter(|it| **it == Ok(true)).count()
    }

    /// Returns whether nothing is left to free.
    pub(super) async fn release(&self, log: LogId, chain: &Chain, keeper: &Keeper) -> bool {
        let home = chain.home();
        let before = home.number;
        let holds_some = |segment: &Segment| {
            let (loglet, kept) = (LogletId { log, segment: segment.number }, chain.kept(segment));
            !kept.is_empty() && self.storage.first_missing(loglet, kept.clone()) != Some(kept)
        };
        // A new disk must note the handover too, or each start would owe those segments again.
        let last_served = self.last_served(chain).map(|segment| LogletId { log, segment });
        let owed = last_served.filter(|it| it.segment < before && !self.storage.has_forgotten(*it));
        let mut earlier = chain.segments().iter().filter(|it| it.number < before);
        if owed.is_none() && !earlier.any(holds_some) {
            return true;
        }
        if self.count_stocked(log, chain).await < home.config.servers.len() {
            return false;
        }
        // Those servers have only what is kept, and the trimmed records here would go too.
        if !matches!(self.host().timeout(CHECK_TIME_MAX, keeper.trims.may_drop()).await, Ok(true)) {
            return false;
        }
        // Storage forgets only the loglets that it has had a write for.
        if let Some(loglet) = owed
            && self.until_durable(loglet).await.is_err()
        {
            return false;
        }
        tracing::info!("freeing this node's copies of {log}, which has moved away");
        self.host().mark("copies.released");
        // Awaited, so that a backfill after a move back does not count on what is about to go.
        let (tell, forgotten) = tokio::sync::oneshot::channel();
        self.storage.write(Write::Forget { log, before }, |_| _ = tell.send(()));
        forgotten.await.is_ok()
    }
}
