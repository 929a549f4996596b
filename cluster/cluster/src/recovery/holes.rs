//! Entries of a bare log that no running node or outside engine holds after a recovery.
//!
//! A shard of databases is trimmed past those, since it goes on from a store. A bare log has none,
//! and its readers and servers would wait at the hole for good. Only an operator can know whether a
//! disk may return, or the entries before the hole are still wanted.

use std::ops::Range;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::{select_ok, try_join_all};
use stratum_log::{Chain, Loglet, LogletId, LogletProvider, Offset, Segment};
use stratum_types::{LogId, NodeId, Position};

use super::PROBE_WAIT;
use crate::admin::unavailable;
use crate::placement::union;
use crate::{AdminError, Node, Purpose};

const READ_BYTES: usize = 4 << 20;

/// Where a segment's entries should be.
enum Source {
    Nodes(LogletId, Vec<NodeId>),
    /// An outside one, such as etcd.
    Engine(Arc<dyn Loglet>),
}

impl Node {
    /// Fails if any bare log has a hole. That may be left from a recovery that was cut short.
    pub(super) async fn check_no_holes(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        let names = Vec::from_iter(self.map().shards.iter().filter_map(|(&id, record)| {
            let Purpose::Bare(name) = &record.purpose else { return None };
            (!record.is_recovering).then(|| (id, name.clone()))
        }));
        let checks = names.into_iter().map(async |(id, name)| {
            let chain = self.read_chain(id).await?;
            Ok(self.find_holes(id, &chain).await?.map(|Range { start, end }| {
                format!(
                    "{id} takes appends, but no running node has its entry {start}, and it is \
                     whole only from {end} on. Its readers wait there. Start a node or an etcd that \
                     has what it lacks, or save what you need and run `stratum log trim {name} {end}`"
                )
            }))
        });
        let complaints: Result<_, AdminError> = try_join_all(checks).await;
        let complaints = Vec::from_iter(complaints?.into_iter().flatten());
        if complaints.is_empty() { Ok(()) } else { Err(unavailable(complaints.join(". "))) }
    }

    /// From the start of the first to the end of the last.
    async fn find_holes(
        &self,
        log: LogId,
        chain: &Chain,
    ) -> Result<Option<Range<Position>>, AdminError> {
        let ended = chain.segments().iter();
        let ended =
            ended.filter(|it| it.number < chain.live().number && !chain.kept(it).is_empty());
        let holders = match ended.clone().find(|it| !it.config.servers.is_empty()) {
            Some(first) => self.holders_unless_whole(log, chain, first).await,
            None => None,
        };
        let mut holes = None::<Range<Position>>;
        for segment in ended {
            let id = LogletId { log, segment: segment.number };
            let source = match &holders {
                _ if segment.config.servers.is_empty() => {
                    Source::Engine(self.loglets().open(id, &segment.config).map_err(unavailable)?)
                }
                Some(holders) => Source::Nodes(id, holders.clone()),
                None => continue,
            };
            let mut rest = chain.kept(segment);
            while let Some(hole) = self.next_hole(&source, rest.clone()).await {
                let start = holes.map_or(segment.position(hole.start), |it| it.start);
                (holes, rest.start) = (Some(start..segment.position(hole.end)), hole.end);
            }
        }
        // What was trimmed meanwhile is no hole.
        let trimmed = self.read_chain(log).await?.trimmed();
        Ok(holes.map(|it| it.start.max(trimmed)..it.end).filter(|it| !it.is_empty()))
    }

    /// Whom to ask for the entries that nodes keep, from `first` on. `None` if one server has them all.
    async fn holders_unless_whole(
        &self,
        log: LogId,
        chain: &Chain,
        first: &Segment,
    ) -> Option<Vec<NodeId>> {
        let servers = &chain.home().config.servers;
        let has_all = || async {
            let settle = |&node: &NodeId| {
                Box::pin(self.settle(log, node, false, chain.live().number).map_ok(move |()| node))
            };
            select_ok(servers.iter().map(settle)).await.map(|(node, _)| node)
        };
        let Ok(node) = self.retry_for(PROBE_WAIT, has_all).await else {
            let segments = chain.segments().iter();
            return Some(segments.fold(servers.clone(), |all, it| union(&all, &it.config.servers)));
        };
        // It does not miss a segment that it has dropped, and the others free theirs on its word.
        let (loglet, start) = (LogletId { log, segment: first.number }, chain.kept(first).start);
        let fetched = self.loglets().fetch(loglet, vec![node], start..start + 1).await;
        fetched.is_err().then(|| servers.clone())
    }

    /// Its first record is missing, and so is its last. Some between them may not be.
    async fn next_hole(&self, source: &Source, mut range: Range<Offset>) -> Option<Range<Offset>> {
        let fetch = async |range| match source {
            Source::Nodes(id, holders) => self.loglets().fetch(*id, holders.clone(), range).await,
            Source::Engine(loglet) => loglet.read(range, READ_BYTES).await,
        };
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
