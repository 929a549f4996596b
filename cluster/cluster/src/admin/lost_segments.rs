//! Segments that the map does not account for.
//!
//! If no node has saved a move, the rebuilt chain ends before it, and the entries at the other end
//! would be left out. Log files number their segments, but do not say where each ended. A server
//! that joined later was told, though, and filled its copy up to just there. So `recover` follows
//! the log for as long as such copies show the ends, and never guesses a position.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::{Chain, Offset, SegmentNumber, Versioned};
use stratum_loglets::native;
use stratum_loglets::storage::Summary;
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use crate::Node;
use crate::map::{Key, to_json};
use crate::placement::union;

const ANSWER_WAIT: Duration = Duration::from_secs(5);

/// Each node's copy of each segment of one log. None is empty.
pub(super) type Copies = BTreeMap<SegmentNumber, BTreeMap<NodeId, Summary>>;

/// Each log from that segment on.
#[derive(Serialize, Deserialize)]
struct ListSegments(Vec<(LogId, SegmentNumber)>);

impl Message for ListSegments {
    const NAME: &'static str = "cluster.segments";
}

impl Request for ListSegments {
    type Reply = Vec<(LogId, SegmentNumber, Summary)>;
}

impl Node {
    pub(super) fn serve_segment_lists(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, ListSegments(logs), responder| {
            let mut held = Vec::new();
            for (log, from) in logs.into_iter().filter(|&(log, _)| !node.is_quarantined(log)) {
                let summaries = node.loglets().summaries(log, from).into_iter();
                held.extend(summaries.map(|(number, summary)| (log, number, summary)));
            }
            responder.reply(&held);
        })
    }

    /// Amends the registers that the MetaStore is about to be rebuilt from. The servers of what is
    /// found become replicas, since those that the records name may be gone.
    pub(super) async fn add_lost_segments(
        &self,
        registers: &mut BTreeMap<String, Versioned>,
        shards: Vec<LogId>,
    ) {
        let map = self.map_of(registers);
        let live = |shard| Some((shard, map.chains.get(&shard)?.live().number));
        let logs = shards.into_iter().filter_map(live);
        for (shard, copies) in self.find_copies(logs.collect()).await {
            let Some(chain) = with_later_segments(&map.chains[&shard], &copies) else { continue };
            let Some(mut record) = map.shards.get(&shard).cloned() else { continue };
            let servers = &chain.live().config.servers;
            tracing::warn!("{shard} went on at {servers:?}, which the map had lost");
            record.servers = record.placement().servers;
            record.replicas = union(&record.replicas, servers);
            registers.entry(Key::Shard(shard).to_string()).or_default().value = to_json(&record);
            registers.entry(Key::Chain(shard).to_string()).or_default().value = chain.encode();
        }
    }

    /// What the nodes hold of each log, from that segment on.
    pub(super) async fn find_copies(
        &self,
        logs: Vec<(LogId, SegmentNumber)>,
    ) -> BTreeMap<LogId, Copies> {
        let (request, mut found) = (ListSegments(logs), BTreeMap::<_, Copies>::new());
        let ask = async |&node| (node, self.peers().call(node, &request, ANSWER_WAIT).await);
        for (node, held) in join_all(self.all_nodes().await.iter().map(ask)).await {
            for (log, number, summary) in held.into_iter().flatten() {
                found.entry(log).or_default().entry(number).or_default().insert(node, summary);
            }
        }
        found
    }
}

/// `chain` with the segments that followed its live one, if a newcomer shows where that ended.
fn with_later_segments(chain: &Chain, copies: &Copies) -> Option<Chain> {
    let live = chain.live();
    let has_moved = copies.contains_key(&(live.number + 1))
        && copies.get(&live.number).is_some_and(|it| told_end(it, &live.config.servers).is_some());
    with_all_found(chain.clone(), copies).filter(|_| has_moved && !chain.is_doubted())
}

/// `chain` with all of `copies` whose positions are certain, and then an empty segment on the
/// servers of the last. `None` if there is no copy of its live segment.
pub(super) fn with_all_found(mut chain: Chain, copies: &Copies) -> Option<Chain> {
    let (servers, mut trimmed) = (chain.live().config.servers.clone(), chain.trimmed());
    let on = |held: &BTreeMap<NodeId, Summary>| {
        let servers = Vec::from_iter(held.keys().copied());
        native::founding(servers.clone(), servers[0])
    };
    loop {
        let (live, reason) = (chain.live().clone(), "recover found it");
        let (held, next) = (copies.get(&live.number)?, copies.get(&(live.number + 1)));
        let most = |of: fn(&Summary) -> Offset| held.values().map(of).max().unwrap_or_default();
        let told = next.and_then(|_| told_end(held, &servers));
        // A tail that was not committed may have been appended again, to a later segment.
        let is_last = copies.keys().next_back() == Some(&live.number);
        let end =
            told.unwrap_or(if is_last { most(|it| it.tail) } else { most(|it| it.committed) });
        if most(|it| it.trimmed) > Offset::ZERO {
            trimmed = trimmed.max(live.position(end.min(most(|it| it.trimmed))));
        }
        if let (Some(next), Some(_)) = (next, told) {
            chain = chain.extended(end, on(next), reason);
            continue;
        }
        if !is_last {
            tracing::error!("what followed segment {} is lost, since its end is", live.number);
        }
        // The next number may have been used.
        chain.doubt(0);
        return Some(chain.extended(end, on(held), reason).trimmed_to(trimmed));
    }
}

/// Where a segment ended, if all its holders that are not among `servers` copied it afterwards.
/// One that served it would show that: no write is stored with the news of its own commit.
fn told_end(held: &BTreeMap<NodeId, Summary>, servers: &[NodeId]) -> Option<Offset> {
    let end = held.values().map(|it| it.committed).max()?;
    let mut newcomers = held.iter().filter(|(node, _)| !servers.contains(node)).peekable();
    newcomers.peek()?;
    newcomers.all(|(_, it)| (it.committed, it.tail) == (end, end)).then_some(end)
}
