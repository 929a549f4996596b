//! Watchers that keep a copy of the table or of a partition. They move from node to node with their
//! cursors, stay away for a while, and now and then start over.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stratum_table_api::pb::row_change::Kind;
use stratum_table_api::pb::{Code, Failure, RowChange, WatchRequest, WatchResponse};
use tokio::sync::mpsc;

use super::frontends::PATIENCE;
use super::writers::{COUNT, number_in};
use super::{FOR_EVER, NAME, Rows, Tables, key};
use crate::ms;

#[derive(Default)]
pub struct Mirror {
    request: WatchRequest,
    rows: Rows,
    is_synced: bool,
    /// The writes that it was sent, by partition and version.
    writes: BTreeSet<(Bytes, u64)>,
    /// It began before the first write, and has never started over.
    has_seen_all: bool,
}

impl Mirror {
    fn of(partition: Bytes) -> Self {
        let request =
            WatchRequest { table: NAME.into(), partition, with_rows: true, ..Default::default() };
        Self { request, ..Self::default() }
    }

    fn wants(&self, partition: &Bytes) -> bool {
        self.request.partition.is_empty() || self.request.partition == partition
    }

    fn absorb(
        &mut self,
        WatchResponse { changes, cursor, synced }: WatchResponse,
        tables: &Tables,
    ) {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            let row = change.row.as_ref().expect("a change has a row");
            let (write, sort) = ((key(row).0, row.version), key(row).1);
            assert!(self.wants(&write.0), "FeedInOrder: {change:?} was not asked for");
            if change.kind() != Kind::Existing {
                let later = self.writes.range(write.clone()..).next().filter(|it| it.0 == write.0);
                assert!(later.is_none(), "FeedInOrder: {change:?} came after {later:?}");
                writes.entry(write).or_default().push((change.kind(), sort));
            }
            self.apply(change, tables);
        }
        for (write, parts) in writes {
            let is_whole = parts.iter().any(|(kind, sort)| *kind == Kind::Expired || sort == COUNT);
            assert!(is_whole || !self.is_synced, "WritesWhole: {write:?} came as {parts:?}");
            self.writes.insert(write);
        }
        (self.request.cursor, self.is_synced) = (cursor, self.is_synced || synced);
    }

    fn apply(&mut self, change: RowChange, tables: &Tables) {
        let (kind, row) = (change.kind(), change.row.expect("a change has a row"));
        let old = self.rows.remove(&key(&row));
        let is_newer = |old_version| old_version < row.version && kind != Kind::Existing;
        assert!(
            old.as_ref().is_none_or(|old| is_newer(old.version)),
            "FeedInOrder: {row:?} after {old:?}"
        );
        if kind == Kind::Written && key(&row).1 == COUNT {
            let before = old.as_ref().and_then(|old| number_in(old, COUNT)).unwrap_or(0);
            assert_eq!(number_in(&row, COUNT), Some(before + 1), "NoGap: {row:?} after {old:?}");
        }
        // Before it is synced, a mirror may lack a row whose end this write has only kept.
        let knows_old = old.is_some() || self.is_synced;
        let old_end = old.as_ref().map_or(0, |old| old.expires_at_ms);
        let is_renewal = kind == Kind::Written && knows_old && row.expires_at_ms != old_end;
        let time_ms = (kind != Kind::Existing).then_some(change.time_ms);
        tables.lives.lock().note_seen(&row, time_ms, is_renewal);
        match kind {
            Kind::Existing | Kind::Written => drop(self.rows.insert(key(&row), row)),
            Kind::Deleted => {}
            Kind::Expired => {
                let is_cut_back = |old| {
                    let (lives, writes) = (tables.lives.lock(), tables.acknowledged.lock());
                    tables.stage.sim.marked("time.clocks_disagree") > 0
                        && lives.may_be_cut_back(old, change.time_ms, self.has_seen_all, &writes)
                };
                let is_due = old_end > 0
                    && (old_end <= change.time_ms || old.as_ref().is_some_and(is_cut_back));
                assert!(is_due, "NotBeforeItsTime: {old:?} expired at {}", change.time_ms);
            }
        }
    }
}

impl Tables {
    pub(super) async fn place_first_mirror(&self) {
        let mirror = &self.mirrors[0];
        *mirror.lock() = Mirror { has_seen_all: true, ..Mirror::of(Bytes::new()) };
        while !mirror.lock().is_synced {
            self.follow(mirror, 1 + self.stage.shards.len()).await.expect("nothing is wrong yet");
        }
    }

    pub(super) async fn keep_mirroring(self: Arc<Self>, index: usize) {
        let sim = &self.stage.sim;
        let anew = || {
            Mirror::of(if sim.chance(0.5) {
                sim.pick(&self.partitions).clone()
            } else {
                Bytes::new()
            })
        };
        let mirror = &self.mirrors[index];
        if index > 0 {
            *mirror.lock() = anew();
        }
        loop {
            let is_restless = self.stage.is_under_load();
            let responses = if is_restless { *sim.pick(&[1, 3, 30]) } else { usize::MAX };
            mirror.lock().request.limit = self.page_limit();
            match self.follow(mirror, responses).await.map_err(|why| (why.code(), why)) {
                Err((Code::CursorTooOld, why)) => {
                    assert!(self.retention_ms != FOR_EVER, "CursorsLast: {why:?}");
                    sim.host().mark("client.cursor_too_old");
                    *mirror.lock() = anew();
                }
                Err((Code::Invalid | Code::NoSuchTable, why)) => panic!("CursorsLast: {why:?}"),
                _ if index > 0 && is_restless && sim.chance(0.1) => *mirror.lock() = anew(),
                _ => {}
            }
            let absence_max = if is_restless && sim.chance(0.1) { ms(4000) } else { ms(100) };
            sim.sleep(sim.between(ms(0)..absence_max)).await;
        }
    }

    /// Takes so many responses from one node. Any that it has made beyond those are lost.
    async fn follow(&self, mirror: &Mutex<Mirror>, responses: usize) -> Result<(), Failure> {
        let ((sender, mut received), request) = (mpsc::channel(1), mirror.lock().request.clone());
        let _watching = self.frontends.any().map(|(host, frontend)| {
            host.spawn(async move {
                let mut responses =
                    pin!(stream::iter([frontend.watch(&request).await]).try_flatten());
                while let Some(response) = responses.next().await {
                    let response = response.map(|it| it.decode_rows().expect("stored rows decode"));
                    let _ = sender.send(response).await;
                }
            })
        })?;
        for _ in 0..responses {
            let response = self.stage.sim.host().timeout(PATIENCE, received.recv()).await;
            let response =
                response.ok().flatten().ok_or_else(|| Code::Refused.because("silence"))??;
            if response.changes.iter().any(|change| change.kind() == Kind::Expired) {
                self.stage.sim.host().mark("client.saw_expiry");
            }
            mirror.lock().absorb(response, self);
        }
        Ok(())
    }

    pub(super) fn check_mirrors(&self, rows: &Rows) -> Result<(), String> {
        for mirror in &self.mirrors {
            let mirror = mirror.lock();
            let wanted = rows.iter().filter(|((partition, _), _)| mirror.wants(partition));
            if !mirror.is_synced || !wanted.eq(&mirror.rows) {
                return Err(format!(
                    "FeedAgrees: a copy has {:?}, and the table {rows:?}",
                    mirror.rows
                ));
            }
            let acknowledged = self.acknowledged.lock();
            let missed = acknowledged.iter().find(|write| !mirror.writes.contains(write));
            if let Some(missed) = missed.filter(|_| mirror.has_seen_all) {
                return Err(format!("NoGap: the write {missed:?} was never sent"));
            }
        }
        Ok(())
    }
}
