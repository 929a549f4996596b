//! What a shard's stores show of where its lost segments ended.
//!
//! Suppose that each segment kept every record that its servers hold. That names the record which a
//! store would apply next. Had a seal cut anything off, that record would lie at an earlier position,
//! and the store would have applied it. So if it has a later time than the store, nothing was cut off.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::WallTime;
use stratum_layers::checksum::{self, Checksum};
use stratum_layers::observe::Observe;
use stratum_layers::quota::DiskPressure;
use stratum_layers::time::{self, Time};
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::{Layer, StoredState, Tag};
use stratum_types::{LogId, NodeId, Position, wire};

use super::membership::AreYouThere;
use crate::Node;

const ANSWER_WAIT: Duration = Duration::from_secs(10);

/// Asks where a node's store of a shard is, and for its time there.
#[derive(Serialize, Deserialize)]
struct AskStoreTime(LogId);

impl Message for AskStoreTime {
    const NAME: &'static str = "cluster.store_time";
}

impl Request for AskStoreTime {
    type Reply = Option<(Position, WallTime)>;
}

impl Node {
    pub(super) fn serve_store_times(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, AskStoreTime(shard), responder| {
            let reader = node.clone();
            let reading = node.host().unblock(move || reader.own_store_time(shard));
            node.host().spawn(async move { responder.reply(&reading.await) }).detach();
        })
    }

    /// It may block.
    fn own_store_time(&self, shard: LogId) -> Option<(Position, WallTime)> {
        // To open one that is not there would make it.
        if !self.settings().stores.list().ok()?.contains(&shard) || self.is_quarantined(shard) {
            return None;
        }
        let store = match self.replica(shard) {
            Some(replica) => replica.store_in_use(),
            None => self.open_own_store(shard).ok()?,
        };
        let view = StoredState::unskipped_view::<Time>(&*store).ok()??;
        Some((view.position(), Time::stored_in(&view).ok()??))
    }

    /// This is the last request that `recover` has gained. A blank node does not serve it either.
    pub(super) async fn runs_earlier_build(&self, node: NodeId) -> bool {
        let (peers, of_no_shard) = (self.peers(), AskStoreTime(LogId(u32::MAX)));
        peers.call(node, &AreYouThere, ANSWER_WAIT).await.is_ok()
            && matches!(
                peers.call(node, &of_no_shard, ANSWER_WAIT).await,
                Err(CallError::Unhandled(_))
            )
    }

    /// A node of an older build does not know the request, and is passed over like one with no store.
    pub(super) async fn store_time(
        &self,
        shard: LogId,
        on: NodeId,
    ) -> Option<(Position, WallTime)> {
        self.peers().call(on, &AskStoreTime(shard), ANSWER_WAIT).await.ok()?
    }

    pub(super) async fn store_times(&self, shard: LogId) -> Vec<(Position, WallTime)> {
        let ask = |&node| self.store_time(shard, node);
        join_all(self.all_nodes().await.iter().map(ask)).await.into_iter().flatten().collect()
    }
}

/// A time that every store has reached which has applied `entry`.
pub(super) fn stamp_of(entry: &[u8]) -> Option<WallTime> {
    // These always pass the entry on. Any other layer might not.
    let headers = [
        wire::encode(&Tag::of(Observe::NAME)),
        wire::encode(&(Tag::of(Checksum::NAME), checksum::Header::Roll)),
        wire::encode(&Tag::of(DiskPressure::NAME)),
    ];
    let mut rest = stratum_stack::given_to_layers(entry)?;
    for header in headers {
        rest = rest.strip_prefix(&header[..]).unwrap_or(rest);
    }
    match wire::decode_prefix(rest.strip_prefix(&Tag::of(Time::NAME).bytes())?).ok()?.0 {
        time::Header::Stamp(time) | time::Header::Tick(time) => Some(time),
        time::Header::Guess(_) => None,
    }
}
