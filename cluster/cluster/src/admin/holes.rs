//! Entries of a bare log that no running node holds after a [recovery](super::recovery).
//!
//! A shard of databases is trimmed past those, since it goes on from a store. A bare log has none,
//! and its readers and servers would wait at the hole for good. Only an operator can know whether a
//! disk may return, or the entries before the hole are still wanted.

use std::ops::Range;

use futures::TryFutureExt;
use futures::future::{select_ok, try_join_all};
use stratum_log::{Chain, LogletId, MetaStore, Offset, Segment, Swap, chain_key};
use stratum_types::{LogId, NodeId, Position};

use super::lost_segments::Copies;
use super::recovery::PROBE_WAIT;
use super::{AdminError, unavailable};
use crate::placement::union;
use crate::{Node, Purpose};

impl Node {
    /// Fails if any bare log has a hole. That may be left from a recovery that was cut short.
    pub(super) async fn check_no_holes(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        let names = Vec::from_iter(self.map().shards.iter().filter_map(|(&id, record)| {
            let Purpose::Bare(name) = &record.purpose else { return None };
            Some((id, name.clone()))
        }));
        let logs = names.into_iter().map(async |(id, name)| {
            self.trim_chain(id, Position::ZERO).await.map(|chain| (id, name, chain))
        });
        let logs = try_join_all(logs).await?;
        if logs.is_empty() {
            return Ok(());
        }
        let firsts = logs.iter().map(|(id, _, chain)| (*id, chain.first().number));
        let (copies, none) = (self.find_copies(firsts.collect()).await, Copies::new());
        let checks = logs.iter().map(async |(id, name, chain)| {
            // A rebuilt MetaStore may have lost a trim that the servers have carried out.
            let trimmed = self.trim_shown_by(*id, chain, copies.get(id).unwrap_or(&none)).await;
            let chain = self.trim_chain(*id, trimmed).await?;
            Ok(self.find_holes(*id, &chain).await?.map(|Range { start, end }| {
                format!(
                    "{id} takes appends, but no running node has its entry {start}, and it is \
                     whole only from {end} on. Its readers wait there. Start a node that has what \
                     it lacks, or save what you need and run `stratum log trim {name} {end}`"
                )
            }))
        });
        let complaints: Result<_, AdminError> = try_join_all(checks).await;
        let complaints = Vec::from_iter(complaints?.into_iter().flatten());
        if complaints.is_empty() { Ok(()) } else { Err(unavailable(complaints.join(". "))) }
    }

    /// The furthest that any server has trimmed the segments that have ended.
    ///
    /// A node may be from another recovery's history. There a number may have named another segment,
    /// and the same segment may have ended sooner.
    async fn trim_shown_by(&self, log: LogId, chain: &Chain, copies: &Copies) -> Position {
        let mut trimmed = chain.trimmed();
        for segment in chain.segments().iter().filter(|it| it.number < chain.live().number) {
            for (&node, copy) in copies.get(&segment.number).into_iter().flatten() {
                let before = copy.trimmed.min(copy.tail).min(chain.kept(segment).end);
                if before > segment.offset(trimmed) && self.has_served(node, log, segment).await {
                    trimmed = segment.position(before);
                }
            }
        }
        trimmed
    }

    /// From the start of the first to the end of the last.
    async fn find_holes(
        &self,
        log: LogId,
        chain: &Chain,
    ) -> Result<Option<Range<Position>>, AdminError> {
        // An outside engine has entries that no node does.
        let ended = chain.segments().iter().filter(|it| {
            it.number < chain.live().number
                && !it.config.servers.is_empty()
                && !chain.kept(it).is_empty()
        });
        let Some(first) = ended.clone().next() else { return Ok(None) };
        let (servers, loglet) =
            (&chain.home().config.servers, |it: &Segment| LogletId { log, segment: it.number });
        let has_all = || async {
            let settle = |&node: &NodeId| {
                Box::pin(self.settle(log, node, false, chain.live().number).map_ok(move |()| node))
            };
            select_ok(servers.iter().map(settle)).await.map(|(node, _)| node)
        };
        let mut holders = servers.clone();
        if let Ok(node) = self.retry_for(PROBE_WAIT, has_all).await {
            // It does not miss a segment that it has dropped, and the others free theirs on its word.
            let start = chain.kept(first).start;
            if self.loglets().fetch(loglet(first), vec![node], start..start + 1).await.is_ok() {
                return Ok(None);
            }
        } else {
            holders =
                chain.segments().iter().fold(holders, |all, it| union(&all, &it.config.servers));
        }
        let mut holes = None::<Range<Position>>;
        for segment in ended {
            let mut rest = chain.kept(segment);
            while let Some(hole) = self.next_hole(loglet(segment), &holders, rest.clone()).await {
                let start = holes.map_or(segment.position(hole.start), |it| it.start);
                (holes, rest.start) = (Some(start..segment.position(hole.end)), hole.end);
            }
        }
        // What was trimmed meanwhile is no hole.
        let trimmed = self.trim_chain(log, Position::ZERO).await?.trimmed();
        Ok(holes.map(|it| it.start.max(trimmed)..it.end).filter(|it| !it.is_empty()))
    }

    /// Returns the chain as it is then. This node need not have the log open.
    async fn trim_chain(&self, log: LogId, before: Position) -> Result<Chain, AdminError> {
        let key = chain_key(log);
        let mut register = self.meta().read(&key).await.map_err(unavailable)?;
        loop {
            let chain = Chain::decode(&register.value).map_err(unavailable)?;
            if before <= chain.trimmed() {
                return Ok(chain);
            }
            let chain = chain.trimmed_to(before);
            let swapped = self.meta().swap(&key, register.version, chain.encode()).await;
            match swapped.map_err(unavailable)? {
                Swap::Done(_) => return Ok(chain),
                Swap::Lost(newer) => register = newer,
            }
        }
    }

    /// Its first record is missing, and so is its last. Some between them may not be.
    async fn next_hole(
        &self,
        loglet: LogletId,
        holders: &[NodeId],
        mut range: Range<Offset>,
    ) -> Option<Range<Offset>> {
        let fetch = |range| self.loglets().fetch(loglet, holders.to_vec(), range);
        while !range.is_empty()
            && let Ok(records) = fetch(range.clone()).await
        {
            range.start += records.len() as u64;
        }
        let (mut missing, mut end) = (range.start, range.end);
        while missing + 1 < end {
            let middle = Offset(missing.0.midpoint(end.0));
            match fetch(middle..middle + 1).await {
                Ok(_) => end = middle,
                Err(_) => missing = middle,
            }
        }
        Some(range.start..end).filter(|hole| !hole.is_empty())
    }
}
