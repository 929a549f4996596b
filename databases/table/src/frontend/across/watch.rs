//! A watch: one job at a time for each span of its cursor. Nothing is kept for it on any replica,
//! and one that is not read asks for no more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use prost::Message;
use stratum_access::Charge;
use stratum_frontend::run_aside;
use stratum_host::{FutureSet, Instant};
use stratum_table_api::pb::{self, Code, Failure};
use stratum_table_api::shallow::WatchResponse;

use super::cursor::{Cursor, Span};
use super::jobs::{Done, Job, WAIT_MAX};
use super::{Across, Found, Stop, garbled, share_bytes};
use crate::frontend::{checks, no_such_table, over_budget};
use crate::state::feed::Stretch;
use crate::state::listing::Room;
use crate::state::page_rows;

/// About what a job takes while it waits for a change.
const JOB_BYTES: usize = 2 << 10;

type Asked = Result<(u64, Done), Stop>;

struct Watch {
    across: Arc<Across>,
    table: Found,
    cursor: Cursor,
    limit: usize,
    /// Each gives its span's first hash too.
    jobs: FutureSet<(u64, Asked)>,
    /// The spans that have not yet been read to their end in this call.
    behind: BTreeSet<u64>,
    /// When the last response was made, and whether it was synced.
    responded: Option<(Instant, bool)>,
    _charge: Charge,
}

impl Across {
    /// The stream ends only with a failure.
    pub async fn watch(
        self: &Arc<Self>,
        request: &pb::WatchRequest,
    ) -> Result<impl Stream<Item = Result<WatchResponse, Failure>> + use<>, Failure> {
        let partition = Some(request.partition.clone()).filter(|name| !name.is_empty());
        partition.iter().try_for_each(|name| checks::partition(name))?;
        let given = match &request.cursor[..] {
            [] => None,
            cursor => Some(Cursor::parse(cursor, &partition)?),
        };
        let (partition, given) = (&partition, &given);
        let open = |table: Found| async move {
            let cursor = match given {
                Some(cursor) => cursor.clone(),
                None => Cursor::new(&table.dataset, partition.clone(), request.with_rows),
            };
            self.open(table, cursor, page_rows(request.limit as usize)).await
        };
        let (first, watch) = self.with_table(&request.table, open).await?;
        let rest = stream::try_unfold(watch, |mut watch| async move {
            match watch.next().await {
                Ok(response) => Ok(Some((response, watch))),
                Err(Stop::Failed(failure)) => Err(failure),
                Err(Stop::Gone) => Err(no_such_table(&watch.table.name)),
            }
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }

    async fn open(
        self: &Arc<Self>,
        table: Found,
        cursor: Cursor,
        limit: usize,
    ) -> Result<(WatchResponse, Watch), Stop> {
        if !cursor.fits(&table.dataset) {
            self.refresh().await?;
            // That may have been this node's map, and not the cursor.
            if self.known(&table.name).is_none_or(|now| now.dataset != table.dataset) {
                return Err(Stop::Gone);
            }
            let why = "the cursor is from another table, or an earlier one of this name";
            return Err(Code::CursorTooOld.because(why).into());
        }
        let behind = BTreeSet::from_iter(cursor.spans.keys().copied());
        let (across, jobs) = (self.clone(), FutureSet::default());
        let _charge = self.hold(cursor.spans.len() * JOB_BYTES)?;
        let mut watch =
            Watch { across, table, cursor, limit, jobs, behind, responded: None, _charge };
        watch.behind.clone().into_iter().for_each(|first| watch.ask(first));
        Ok((watch.next().await?, watch))
    }
}

impl Watch {
    fn ask(&mut self, first: u64) {
        let Span { last_hash, progress } = self.cursor.spans[&first].clone();
        // Until the whole cursor is placed nothing can be sent, so nothing is fetched.
        let rows = if progress.after.is_some() { self.limit } else { 0 };
        let job = Job::Changes {
            partition: self.cursor.partition.clone(),
            room: Room { rows, bytes: share_bytes(self.cursor.spans.len()) },
            waits: !self.behind.contains(&first),
            progress,
        };
        let (across, table) = (self.across.clone(), self.table.clone());
        let asking = async move {
            let (host, account) = (across.host.clone(), across.account.clone());
            let asking = async move { across.ask(&table, first..=last_hash, job).await };
            let bytes_of = |asked: &Asked| asked.as_ref().map_or(0, |(_, done)| done.bytes());
            match run_aside(&host, &account, asking, bytes_of).await {
                Ok((asked, _charge)) => (first, asked),
                Err(why) => (first, Err(over_budget(why).into())),
            }
        };
        self.jobs.push(asking);
    }

    async fn next(&mut self) -> Result<WatchResponse, Stop> {
        loop {
            let (first, asked) = self.jobs.next().await.expect("every span has a job");
            let (reached, Done::Changes(stretch)) = asked?;
            let changes = WatchResponse::decode(stretch.changes.clone()).map_err(garbled)?.changes;
            self.advance(first, reached, stretch);
            if !self.cursor.is_placed() {
                continue;
            }
            let (now, was_synced) = (self.across.host.now(), self.responded.is_some_and(|it| it.1));
            let synced = was_synced || self.behind.is_empty();
            let is_due = self.responded.is_none_or(|(then, _)| now - then >= WAIT_MAX / 2);
            if is_due || synced != was_synced || !changes.is_empty() {
                self.responded = Some((now, synced));
                return Ok(WatchResponse { changes, cursor: self.cursor.to_bytes(), synced });
            }
        }
    }

    /// Moves a span on, and asks for more.
    fn advance(&mut self, first: u64, reached: u64, Stretch { progress, is_all, .. }: Stretch) {
        let was_placed = self.cursor.is_placed();
        let before = self.cursor.spans.insert(first, Span { last_hash: reached, progress });
        if is_all {
            self.behind.remove(&first);
        }
        if let Some(rest) = before.filter(|before| reached < before.last_hash) {
            self.across.host.mark("table.watch_followed_split");
            self.cursor.spans.insert(reached + 1, rest);
            self.behind.insert(reached + 1);
            self.ask(reached + 1);
        }
        if was_placed {
            self.ask(first);
        } else if self.cursor.is_placed() {
            Vec::from_iter(self.cursor.spans.keys().copied())
                .into_iter()
                .for_each(|it| self.ask(it));
        }
    }
}
