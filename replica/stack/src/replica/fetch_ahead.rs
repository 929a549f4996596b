//! Brings the cold rows that entries will read into memory before they are applied.
//!
//! Apply would wait for each in turn, and hold up its thread meanwhile. Here they are read side by
//! side, on other threads. To find them decodes each command once more, so a replica does that only
//! while its writes meet cold rows. Of a backlog, only the first entries are waited for: the rest are
//! fetched while those are applied. Nothing here changes what an entry does.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use stratum_host::{Counter, Instant};
use tokio::sync::oneshot;

use super::{Levels, Replica};
use crate::state::WantedRows;
use crate::{Tag, View};

/// After the last cold row, unless so many bytes of entries have none. To decode those again takes longer
/// than a read of the disk.
const KEPT_UP_FOR: Duration = Duration::from_secs(30);
const FRUITLESS_BYTES_MAX: usize = 16 << 20;
/// Apply then goes on, and meets a disk that hangs by itself.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// More entries than this are not decoded on a loop.
const BRIEF_BYTES_MAX: usize = 128 << 10;
/// So many are fetched together behind those. They name about as many rows as may be fetched at once.
const LATER_BYTES_MAX: usize = 512 << 10;
const THREADS_MAX: usize = 16;
/// Fewer would wait less for each other, and cost more hand-offs.
const ROWS_A_THREAD_MIN: usize = 8;

pub(super) struct FetchAhead {
    replica: Replica,
    kept_up_until: Instant,
    /// Of the entries that have been looked into since the last cold row.
    fruitless_bytes: usize,
    /// It gives the number of cold rows. No other is begun until it has ended.
    fetching: Option<BoxFuture<'static, usize>>,
    /// Whether that has been waited for in vain.
    is_late: bool,
    fetched_ahead: Counter,
    fetched_in_apply: Counter,
}

impl FetchAhead {
    pub fn new(replica: &Replica) -> Self {
        let help = "Rows that writes needed from the disk, by when they were read";
        let [fetched_ahead, fetched_in_apply] = ["ahead", "in_apply"]
            .map(|when| replica.shared.metrics.labelled("when", when).counter("cold_rows", help));
        let (replica, kept_up_until) = (replica.clone(), Instant::default());
        Self {
            replica,
            kept_up_until,
            fruitless_bytes: 0,
            fetching: None,
            is_late: false,
            fetched_ahead,
            fetched_in_apply,
        }
    }

    /// `entries` are the next after `view`.
    pub async fn fetch(&mut self, view: &View, entries: impl Iterator<Item = &Bytes>) {
        let shared = &self.replica.shared;
        let (host, missed) = (shared.peers.host(), shared.leftovers.lock().take_cold_rows());
        if missed > 0 {
            self.fetched_in_apply.inc_by(missed);
            (self.kept_up_until, self.fruitless_bytes) = (host.now() + KEPT_UP_FOR, 0);
        }
        let host = host.clone();
        self.finish_fetch().await;
        let is_in_vain = self.fruitless_bytes > FRUITLESS_BYTES_MAX;
        if self.fetching.is_some() || host.now() >= self.kept_up_until || is_in_vain {
            return;
        }
        let mut entries = VecDeque::from_iter(entries.cloned());
        self.fruitless_bytes += entries.iter().map(Bytes::len).sum::<usize>();
        let first = take_entries(&mut entries, BRIEF_BYTES_MAX);
        self.fetching = Some(fetch_all(self.replica.clone(), view.clone(), first).boxed());
        self.finish_fetch().await;
        if self.fetching.is_none() && !entries.is_empty() {
            host.mark("stack.fetched_beside_apply");
            self.fetch_beside_apply(view.clone(), entries);
        }
    }

    /// If apply gets ahead, it waits for one row at a time, and is soon overtaken again.
    fn fetch_beside_apply(&mut self, view: View, mut entries: VecDeque<Bytes>) {
        let (replica, (done, rows)) = (self.replica.clone(), oneshot::channel());
        let task = self.replica.shared.peers.host().spawn(async move {
            let mut rows = 0;
            while !entries.is_empty() {
                let next = take_entries(&mut entries, LATER_BYTES_MAX);
                rows += fetch_all(replica.clone(), view.clone(), next).await;
            }
            let _ = done.send(rows);
        });
        self.fetching = Some(rows.map(move |rows| (rows.unwrap_or(0), drop(task)).0).boxed());
    }

    /// It waits for each only once.
    async fn finish_fetch(&mut self) {
        let (host, Some(fetching)) = (self.replica.shared.peers.host(), &mut self.fetching) else {
            return;
        };
        let rows = match self.is_late {
            true => fetching.now_or_never(),
            false => host.timeout(WAIT_MAX, fetching).await.ok(),
        };
        self.is_late = rows.is_none();
        let Some(rows) = rows else { return };
        self.fetching = None;
        if rows > 0 {
            host.mark("stack.fetched_ahead");
            self.fetched_ahead.inc_by(rows as u64);
            (self.kept_up_until, self.fruitless_bytes) = (host.now() + KEPT_UP_FOR, 0);
        }
    }
}

/// At least one, if there is any.
fn take_entries(entries: &mut VecDeque<Bytes>, bytes_max: usize) -> Vec<Bytes> {
    let mut bytes = 0;
    let fitting = entries.iter().take_while(|entry| {
        bytes += entry.len();
        bytes <= bytes_max
    });
    let count = fitting.count().max(1).min(entries.len());
    entries.drain(..count).collect()
}

async fn fetch_all(replica: Replica, view: View, entries: Vec<Bytes>) -> usize {
    let host = replica.shared.peers.host().clone();
    let is_brief = entries.iter().map(Bytes::len).sum::<usize>() <= BRIEF_BYTES_MAX;
    let find_cold = move || {
        let mut wanted = WantedRows::of(view);
        let find = || entries.iter().for_each(|it| replica.levels.look_into(it, &mut wanted));
        let _apply_meets_it_again = replica.shared.peers.host().contain_panic(find);
        wanted.into_cold()
    };
    let cold = match is_brief {
        true => host.isolate_if_slow(find_cold).await,
        false => host.isolate(find_cold).await,
    };
    let rows = cold.len();
    let parts = cold.split(rows.div_ceil(THREADS_MAX).max(ROWS_A_THREAD_MIN));
    join_all(parts.into_iter().map(|part| host.isolate(|| part.fetch()))).await;
    rows
}

impl Levels {
    fn look_into(&self, entry: &[u8], wanted: &mut WantedRows) {
        if let Ok((_, rest)) = stratum_types::wire::decode_prefix::<super::inbox::Ticket>(entry) {
            self.look_from(0, rest, wanted);
        }
    }

    /// It gives up at what it cannot read, such as what a layer has rewritten.
    pub(crate) fn look_from(
        &self,
        lowest: usize,
        bytes: &[u8],
        wanted: &mut WantedRows,
    ) -> Option<()> {
        let (&tag, own) = bytes.split_first_chunk().filter(|_| !wanted.is_full())?;
        let index = (lowest..self.len()).find(|&index| self[index].tag == Tag(tag))?;
        if let Some((_, rows)) = self.hooks.job_rows.iter().find(|(level, _)| *level == index) {
            return rows(own).map(|rows| rows.look_ahead(wanted));
        }
        let mut rest = self[index].machine.look_ahead(own, wanted)?;
        let Some((_, lengths)) = self.hooks.lengths.iter().find(|(level, _)| *level == index)
        else {
            return self.look_from(index + 1, rest, wanted);
        };
        for length in lengths(own)? {
            self.look_from(index + 1, rest.split_off(..length)?, wanted);
        }
        Some(())
    }
}
