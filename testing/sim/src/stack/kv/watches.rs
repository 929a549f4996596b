//! Watchers that resume at another node from the revision after their last, as client libraries do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stratum_kv::pb::{self, event::Kind, watch_request::Request};
use tokio::sync::mpsc;

use super::{EtcdClients, leases, registers};
use crate::ms;

/// The last watches one register. The others watch every key, and so every revision.
pub const WATCHERS: usize = 3;
const NARROW: usize = WATCHERS - 1;

pub struct Told {
    /// The first revision that each watcher has not heard of.
    next: [i64; WATCHERS],
    /// What the wide watchers were told, less the previous values, which compaction takes.
    revisions: BTreeMap<i64, Vec<pb::Event>>,
}

impl Default for Told {
    fn default() -> Self {
        Self { next: [2; WATCHERS], revisions: BTreeMap::new() }
    }
}

impl Told {
    pub fn slowest(&self) -> i64 {
        self.next.into_iter().min().unwrap_or_default()
    }

    /// Holds a read to the events, if none that bear on it is missing.
    pub fn check_past(&self, key: &Bytes, revision: i64, found: Option<&pb::KeyValue>) {
        for earlier in (2..=revision).rev() {
            let Some(events) = self.revisions.get(&earlier) else { return };
            if let Some(last) =
                events.iter().rfind(|it| it.kv.as_ref().is_some_and(|kv| kv.key == key))
            {
                let expected = last.kv.as_ref().filter(|_| last.kind() == Kind::Put);
                return assert_eq!(found, expected, "PastIsKept: at revision {revision}");
            }
        }
        assert_eq!(found, None, "PastIsKept: at revision {revision}");
    }

    /// The watcher has now been told all that there is for it before `revision`.
    fn advance(&mut self, watcher: usize, revision: i64) {
        let next = std::mem::replace(&mut self.next[watcher], revision);
        assert!(
            revision >= next,
            "NoRepeat: watcher {watcher} went from {next} back to {revision}"
        );
        let is_for_it =
            |event: &pb::Event| event.kv.as_ref().is_some_and(|kv| kv.key == registers::name(0));
        let missed = match watcher {
            NARROW => self.revisions.range(next..revision).any(|(_, it)| it.iter().any(is_for_it)),
            _ => revision > next,
        };
        assert!(!missed, "NoGap: watcher {watcher} went from {next} to {revision}");
    }

    fn hear(&mut self, watcher: usize, revision: i64, events: &[pb::Event]) {
        self.advance(watcher, revision);
        self.next[watcher] += 1;
        for event in events.iter().filter(|event| event.prev_kv.is_some()) {
            let key = &event.kv.as_ref().expect("an event has a key").key;
            self.check_past(key, revision - 1, event.prev_kv.as_ref());
        }
        let events = events.iter().map(|event| pb::Event { prev_kv: None, ..event.clone() });
        if watcher != NARROW {
            let first = self.revisions.entry(revision).or_insert_with(|| events.clone().collect());
            assert!(events.eq(first.iter().cloned()), "WatchersAgree: not on revision {revision}");
        }
    }
}

impl EtcdClients {
    pub(super) async fn keep_watching(self: Arc<Self>, watcher: usize) {
        loop {
            let _ = self.watch_at_one_node(watcher).await;
            self.stage.sim.sleep(self.stage.sim.between(ms(10)..ms(300))).await;
        }
    }

    async fn watch_at_one_node(&self, watcher: usize) -> Option<()> {
        let (sim, (host, frontend)) = (&self.stage.sim, self.frontend(self.stage.any_node()).ok()?);
        let (key, range_end) = match watcher {
            NARROW => (registers::name(0), Bytes::new()),
            _ => (Bytes::from_static(&[0]), Bytes::from_static(&[0])),
        };
        let start_revision = self.told.lock().next[watcher];
        let create =
            pb::WatchCreate { key, range_end, start_revision, prev_kv: true, ..Default::default() };
        let polling = stream::repeat(host.clone()).then(|host| host.sleep(ms(700)));
        let requests = stream::iter([Request::Create(create)])
            .chain(polling.map(|()| Request::Progress(pb::Empty {})))
            .map(|request| Ok(pb::WatchRequest { request: Some(request) }));
        let (sending, mut sent) = mpsc::channel(1);
        let _serving = host.spawn(async move {
            let mut responses = frontend.watch(requests.boxed(), false);
            while let Some(Ok(response)) = responses.next().await {
                let _ = sending.send(response).await;
            }
        });
        loop {
            let patience = sim.between(ms(1000)..ms(12_000));
            self.take_in(watcher, sim.host().timeout(patience, sent.recv()).await.ok()??)?;
            if self.stage.is_under_load() && sim.chance(0.03) {
                sim.sleep(sim.between(ms(0)..ms(6000))).await;
            }
        }
    }

    /// Returns nothing if the watch is over.
    fn take_in(&self, watcher: usize, response: pb::WatchResponse) -> Option<()> {
        let (mut told, host) = (self.told.lock(), self.stage.sim.host());
        if response.canceled {
            let missed = told.next[watcher] + 1..=self.compacting.load(Relaxed);
            assert!(missed.contains(&response.compact_revision), "NoFalseCompaction: {response:?}");
            host.mark("client.watch_compacted");
            told.next[watcher] = response.compact_revision;
            return None;
        } else if response.events.is_empty() && !response.created {
            host.mark("client.watch_progressed");
            told.advance(watcher, response.header?.revision + 1);
        }
        let revision = |event: &pb::Event| event.kv.as_ref().map_or(0, |kv| kv.mod_revision);
        for events in response.events.chunk_by(|a, b| revision(a) == revision(b)) {
            told.hear(watcher, revision(&events[0]), events);
            self.shown.fetch_max(revision(&events[0]), Relaxed);
        }
        let deleted =
            response.events.into_iter().filter(|it| it.kind() == Kind::Delete).flat_map(|it| it.kv);
        for kv in deleted.filter(|kv| kv.key.starts_with(leases::FOLDER.as_bytes())) {
            self.leases.lock().end(registers::number(&kv.key) as i64, self.stage.sim.elapsed());
        }
        Some(())
    }
}
