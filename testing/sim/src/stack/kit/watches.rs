//! Watchers that keep a copy of the keys with some prefix. They move from node to node with their
//! cursors, stay away for a while, and now and then start over.
//!
//! What they should be sent does not come from the history that watches read. The recorder lists
//! the keys before and after each command, and the differences are the true changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_serving::{Batch, Batches, Cause, Change, Served, WatchOptions, Watchable};
use stratum_stack::testing::Observed;
use stratum_stack::{Database, Failure, FailureKind, View, after_prefix};
use stratum_types::{LogId, NodeId};
use tokio::sync::mpsc;

use super::clients::Clients;
use super::journal::{Journal, Turn};
use super::placement::{place_of_key, show};
use super::rows::Version;
use crate::ms;
use crate::stack::history::CallId;

/// Marked when a watch that went on from a cursor, at another node, has been sent a change.
pub const RESUMED: &str = "kit.watch_resumed";

const WATCHERS: usize = 3;

type Keys = BTreeMap<Bytes, Bytes>;

/// What the kit needs of a [`Watchable`], so that its other parts need not ask for one.
pub struct Watching<D: Database> {
    generate: fn(&Sim) -> Vec<u8>,
    pub register: fn(Served<D>) -> Served<D>,
    open: fn(&Served<D>, Bytes, &[u8], WatchOptions) -> Batches,
    list: fn(&View, &[u8]) -> Keys,
}

pub struct Watcher {
    prefix: Bytes,
    list: fn(&View, &[u8]) -> Keys,
    /// The values that each key has had. Before the first it had none, and no two in a row are equal.
    history: Mutex<BTreeMap<Bytes, Vec<Version>>>,
    mirror: Mutex<Mirror>,
}

#[derive(Default)]
struct Mirror {
    /// The call that began its listing.
    began: CallId,
    cursor: Bytes,
    /// Where the cursor came from.
    node: Option<NodeId>,
    is_synced: bool,
    keys: BTreeMap<Bytes, Mirrored>,
}

struct Mirrored {
    /// How many of the key's true changes the copy may have had. Values can repeat, so there may be
    /// several answers. If there is none, the watch was wrong.
    steps: BTreeSet<usize>,
    version: u64,
}

impl<D: Watchable> Watching<D> {
    pub fn new(generate: fn(&Sim) -> Vec<u8>) -> Self {
        let list = |view: &View, prefix: &[u8]| {
            let mut keys = Keys::new();
            let listed = D::list(view, prefix, after_prefix(prefix).as_deref(), |key, value| {
                // A shard keeps the keys that it has given away for a while.
                if place_of_key::<D>(&key).is_none_or(|place| view.ownership().owns(place)) {
                    keys.insert(key, value);
                }
                std::ops::ControlFlow::Continue(())
            });
            listed.map(|()| keys).expect("the store is in memory")
        };
        Self { generate, register: Served::answering_watches, open: Served::watch_with, list }
    }
}

impl<D: Database> Watching<D> {
    pub fn draw_watchers(&self, sim: &Sim) -> Vec<Watcher> {
        let draw = |_| {
            let (prefix, (history, mirror)) = ((self.generate)(sim).into(), Default::default());
            Watcher { prefix, list: self.list, history, mirror }
        };
        (0..WATCHERS).map(draw).collect()
    }
}

impl Watcher {
    pub fn note<D: Database>(&self, shard: LogId, turn: Turn, observed: &Observed<D>) {
        let [before, after] =
            [observed.before(), observed.after()].map(|it| (self.list)(&it, &self.prefix));
        for key in BTreeSet::from_iter(before.keys().chain(after.keys())) {
            if before.get(key) != after.get(key) {
                let version = Version { shard, turn, value: after.get(key).cloned() };
                self.history.lock().entry(key.clone()).or_default().push(version);
            }
        }
    }

    fn absorb(&self, journal: &Journal, node: NodeId, batch: Batch) {
        let (history, mut mirror) = (self.history.lock(), self.mirror.lock());
        for change in batch.changes {
            let versions = history.get(&change.key).map_or(&[][..], Vec::as_slice);
            assert!(change.key.starts_with(&self.prefix), "NoGap: {change:?} was not asked for");
            mirror.absorb(journal, versions, change);
        }
        if batch.is_synced && !mirror.is_synced {
            for (key, versions) in history.iter().filter(|(key, _)| !mirror.keys.contains_key(*key))
            {
                let was_absent = !mirror.first_steps(journal, versions, &None).is_empty();
                assert!(was_absent, "NoGap: a watch's listing left out {}", show(key));
            }
        }
        (mirror.cursor, mirror.node) = (batch.cursor, Some(node));
        mirror.is_synced |= batch.is_synced;
    }

    /// Once all is quiet, the copy must have every key's last value.
    pub fn check_caught_up(&self) -> Result<(), String> {
        let (history, mirror) = (self.history.lock(), self.mirror.lock());
        let is_behind = |(key, versions): &(&Bytes, &Vec<Version>)| match mirror.keys.get(*key) {
            Some(mirrored) => !mirrored.steps.contains(&versions.len()),
            None => value_after(versions, versions.len()) != Some(&None),
        };
        match history.iter().find(is_behind) {
            _ if !mirror.is_synced => Err("a watch has not ended its listing".into()),
            Some((key, _)) => Err(format!(
                "NoGap: a watch was never sent the last change of {}. Does `retention_of` name it?",
                show(key)
            )),
            None => Ok(()),
        }
    }
}

impl Mirror {
    fn absorb(&mut self, journal: &Journal, versions: &[Version], change: Change) {
        let (key, value, old) = (show(&change.key), &change.value, self.keys.remove(&change.key));
        let is_repeat =
            |old: &Mirrored| change.cause == Cause::Listed || change.version <= old.version;
        assert!(!old.as_ref().is_some_and(is_repeat), "NoRepeat: a watch was sent {change:?} late");
        let had = old.as_ref().and_then(|old| old.steps.last().copied());
        let steps = if change.cause == Cause::Listed {
            self.first_steps(journal, versions, value)
        } else {
            let before =
                old.map_or_else(|| self.first_steps(journal, versions, &None), |it| it.steps);
            // A write may leave a key as it was.
            let next = before.into_iter().flat_map(|steps| [steps, steps + 1]);
            next.filter(|&steps| value_after(versions, steps) == Some(value)).collect()
        };
        if steps.is_empty() {
            let found = versions.iter().rposition(|version| version.value == *value);
            let truth = found
                .map_or("a value that it never had".into(), |at| format!("its change {}", at + 1));
            panic!(
                "NoGap: a watch was sent, for {key}, {truth}, when it had had {had:?} of them: {change:?}"
            );
        }
        self.keys.insert(change.key, Mirrored { steps, version: change.version });
    }

    /// The points in a key's history at which a listing may have found it with this value.
    fn first_steps(
        &self,
        journal: &Journal,
        versions: &[Version],
        value: &Option<Bytes>,
    ) -> BTreeSet<usize> {
        let shown =
            versions.iter().rposition(|it| journal.had_shown(self.began, it.shard, it.turn));
        let steps = shown.map_or(0, |index| index + 1)..=versions.len();
        steps.filter(|&steps| value_after(versions, steps) == Some(value)).collect()
    }
}

fn value_after(versions: &[Version], steps: usize) -> Option<&Option<Bytes>> {
    steps.checked_sub(1).map_or(Some(&None), |last| Some(&versions.get(last)?.value))
}

impl<D: Database> Clients<D> {
    pub async fn keep_watching(self: Arc<Self>, index: usize) {
        let (sim, watcher) = (&self.stage.sim, &self.record.watchers[index]);
        loop {
            let is_restless = self.stage.is_under_load();
            let batches = if is_restless { *sim.pick(&[1, 3, 30]) } else { usize::MAX };
            match self.follow(watcher, self.stage.any_node(), batches).await {
                Err(why) if why.kind == FailureKind::Expired => {
                    // A clock that jumps makes any history old at once.
                    let is_kept =
                        D::retention_of(&watcher.prefix).is_some_and(|it| it > sim.elapsed());
                    assert!(!is_kept || sim.marked("fault.clock_change") > 0, "CursorsLast: {why}");
                    *watcher.mirror.lock() = Mirror::default();
                }
                Err(why) => self.expect_possible(&why),
                // The first watcher never starts over of its own accord.
                Ok(()) if index > 0 && sim.chance(0.15) => {
                    *watcher.mirror.lock() = Mirror::default()
                }
                Ok(()) => {}
            }
            let absence_max = if is_restless && sim.chance(0.1) { ms(4000) } else { ms(100) };
            sim.sleep(sim.between(ms(0)..absence_max)).await;
        }
    }

    /// Takes so many batches from one node. Any that it has made beyond those are lost.
    async fn follow(&self, watcher: &Watcher, node: NodeId, batches: usize) -> Result<(), Failure> {
        let (sim, journal) = (&self.stage.sim, &self.record.journal);
        let (cursor, last_node) = {
            let mut mirror = watcher.mirror.lock();
            if mirror.cursor.is_empty() {
                mirror.began = journal.begin();
            }
            (mirror.cursor.clone(), mirror.node)
        };
        let (sender, mut received) = mpsc::channel(1);
        let _watching = self.stage.served::<D>(node).map(|served| {
            let open = self.kit.watching.as_ref().expect("it has watchers").open;
            let options = WatchOptions { batch_size: *sim.pick(&[1, 3, 100]), lists: true };
            let mut watch = open(&served, watcher.prefix.clone(), &cursor, options);
            served.host().spawn(async move {
                while let Some(batch) = watch.next().await {
                    let _ = sender.send(batch).await;
                }
            })
        })?;
        for _ in 0..batches {
            let batch = sim.host().timeout(ms(4000), received.recv()).await.ok().flatten();
            let batch = batch.ok_or_else(|| FailureKind::Unavailable.because("silence"))??;
            if last_node.is_some_and(|last| last != node) && !batch.changes.is_empty() {
                sim.host().mark(RESUMED);
            }
            watcher.absorb(journal, node, batch);
        }
        Ok(())
    }
}
