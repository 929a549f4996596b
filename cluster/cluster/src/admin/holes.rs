//! Entries of a bare log that no running node holds after a [recovery](super::recovery).
//!
//! A shard of databases is trimmed past those, since it goes on from a store. A bare log has none,
//! and its readers and servers would wait at the hole for good. Only an operator can know whether a
//! disk may return, or the entries before the hole are still wanted.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::join_all;
use stratum_log::{Chain, LogletId, MetaStore, Offset, Segment, Swap, chain_key};
use stratum_types::{LogId, NodeId, Position};

use super::recovery::PROBE_WAIT;
use super::{AdminError, unavailable};
use crate::{Node, Purpose};

impl Node {
    /// Fails if any bare log has a hole. That may be left from a recovery that was cut short.
    pub(super) async fn check_no_holes(&self) -> Result<(), AdminError> {
        let logs = Vec::from_iter(self.map().shards.iter().filter_map(|(&id, record)| {
            let Purpose::Bare(name) = &record.purpose else { return None };
            Some((id, name.clone()))
        }));
        let mut complaints = Vec::new();
        let holes = join_all(logs.iter().map(|&(id, _)| self.find_holes(id))).await;
        for ((id, name), holes) in logs.iter().zip(holes) {
            complaints.extend(holes?.map(|Range { start, end }| {
                format!(
                    "{id} takes appends, but no running node has its entry {start}, and it is \
                     whole only from {end} on. Its readers wait there. Start a node that has what \
                     it lacks, or save what you need and run `stratum log trim {name} {end}`"
                )
            }));
        }
        if complaints.is_empty() { Ok(()) } else { Err(unavailable(complaints.join(". "))) }
    }

    /// From the start of the first to the end of the last.
    async fn find_holes(&self, log: LogId) -> Result<Option<Range<Position>>, AdminError> {
        let chain = self.repeat_lost_trim(log).await?;
        // This nearly always spares reading the log.
        let has_all = || async {
            let settle = |&node| self.settle(log, node, false, chain.live().number);
            let answers = chain.home().config.servers.iter().map(settle).map(Box::pin);
            futures::future::select_ok(answers).await.map(drop)
        };
        if chain.home().config.servers.is_empty()
            || self.retry_for(PROBE_WAIT, has_all).await.is_ok()
        {
            return Ok(None);
        }
        let servers = chain.segments().iter().flat_map(|it| it.config.servers.iter().copied());
        let holders = Vec::from_iter(BTreeSet::from_iter(servers));
        let has_ended = |it: &&Segment| it.number < chain.live().number;
        let mut holes = None::<Range<Position>>;
        for segment in chain.segments().iter().filter(has_ended) {
            let (loglet, mut rest) =
                (LogletId { log, segment: segment.number }, chain.kept(segment));
            // An outside engine has entries that no node does.
            while !segment.config.servers.is_empty()
                && let Some(hole) = self.next_hole(loglet, &holders, rest.clone()).await
            {
                let start = holes.map_or(segment.position(hole.start), |it| it.start);
                (holes, rest.start) = (Some(start..segment.position(hole.end)), hole.end);
            }
        }
        // What was trimmed meanwhile is no hole.
        let trimmed = self.repeat_lost_trim(log).await?.trimmed();
        Ok(holes.map(|it| it.start.max(trimmed)..it.end).filter(|it| !it.is_empty()))
    }

    /// A rebuilt MetaStore may have lost a trim that the servers have carried out. Returns the chain.
    async fn repeat_lost_trim(&self, log: LogId) -> Result<Chain, AdminError> {
        let mut register = self.meta().read(&chain_key(log)).await.map_err(unavailable)?;
        loop {
            let chain = Chain::decode(&register.value).map_err(unavailable)?;
            let copies = self.find_copies(vec![(log, chain.first().number)]).await;
            let trims = copies.into_values().flatten().filter_map(|(number, held)| {
                let (segment, before) =
                    (chain.segment(number)?, held.values().map(|it| it.trimmed));
                let before = before.max().filter(|&it| it > Offset::ZERO)?;
                let before = before.min(chain.kept(segment).end);
                (before < Offset::MAX).then(|| segment.position(before))
            });
            let Some(before) = trims.max().filter(|&it| it > chain.trimmed()) else {
                return Ok(chain);
            };
            let (key, chain) = (chain_key(log), chain.trimmed_to(before));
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
