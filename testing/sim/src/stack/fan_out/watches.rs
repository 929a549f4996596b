//! Watches of the shelf's tallies, for which it has nothing but a retention.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_serving::{Batch, Cause, Change, WatchOptions};
use stratum_stack::{ChangeLog, DatasetId, Failure, FailureKind, View};
use stratum_types::{LogId, wire};

use super::rig::{ITEMS, Rig};
use super::shelf::{Command, REFUSED, RETENTION, Shelf, TallyAt, hash_of, key, tally_keys};
use super::{NAME, run};
use crate::faults::{Fault, HarmedDisks, Nemesis};
use crate::{ms, runner};

/// A watcher's copy of one tally, or of all of them.
struct Mirror {
    id: DatasetId,
    only: Option<u32>,
    cursor: Bytes,
    copy: BTreeMap<Bytes, u64>,
    is_synced: bool,
}

impl Mirror {
    fn of(id: DatasetId, only: Option<u32>) -> Self {
        Self { id, only, cursor: Bytes::new(), copy: BTreeMap::new(), is_synced: false }
    }

    /// Takes so many batches from any node, or fewer if the watch fails or catches up.
    async fn follow(&mut self, rig: &Rig, batches: usize, goes_on: bool) -> Result<(), Failure> {
        let hash = self.only.map_or(Vec::new(), |number| hash_of(number).to_be_bytes().into());
        let (prefix, cursor) = (key(self.id, &[b"t", &hash]), self.cursor.clone());
        let options = WatchOptions { lists: true, batch_size: *rig.sim.pick(&[1, 5, 1000]) };
        let taking = rig.call_at(rig.any_node(), |_, served| async move {
            let (mut watch, mut taken) = (served.watch_with(prefix, &cursor, options), Vec::new());
            while taken.len() < batches
                && taken.last().is_none_or(|last: &Result<Batch, _>| {
                    last.as_ref().is_ok_and(|it| goes_on || !it.is_synced)
                })
            {
                taken.push(watch.next().await.expect("it ends only with a failure"));
            }
            Ok(taken)
        });
        taking.await?.into_iter().try_for_each(|batch| batch.map(|it| self.absorb(it, &rig.sim)))
    }

    fn absorb(&mut self, Batch { changes, cursor, is_synced }: Batch, sim: &Sim) {
        let by_command = changes.iter().filter(|it| it.cause == Cause::Command).count();
        assert!(by_command % 2 == 0 || !self.is_synced, "WritesWhole: {changes:?}");
        for change @ Change { key, value, cause, .. } in &changes {
            let new = value.as_ref().map(|it| wire::decode::<u64>(it).unwrap());
            let old = self.copy.remove(key);
            let is_next = match cause {
                Cause::Listed => old.is_none() && !self.is_synced,
                Cause::Command if key.ends_with(b"flag") && old.is_none() => new.is_some(),
                Cause::Command => new == Some(old.unwrap_or(0) + 1),
                Cause::Timer => {
                    sim.host().mark("client.saw_timer");
                    old.is_some() && new.is_none()
                }
            };
            assert!(is_next, "NoGapNoRepeat: {change:?} after {old:?}");
            self.copy.extend(new.map(|new| (key.clone(), new)));
        }
        (self.cursor, self.is_synced) = (cursor, self.is_synced || is_synced);
    }

    /// Follows until it has caught up, and compares the copy with reads. Nobody may be writing.
    async fn check(&mut self, rig: &Rig) -> Result<(), Failure> {
        let deadline = rig.sim.elapsed() + ms(120_000);
        while let Err(why) = self.follow(rig, usize::MAX, false).await {
            if why.kind == FailureKind::Expired {
                return Err(why);
            }
            assert!(rig.sim.elapsed() < deadline, "Progress: {why}");
            rig.sim.sleep(ms(100)).await;
        }
        let (id, mut tallies) = (self.id, BTreeMap::new());
        for number in (0..ITEMS).filter(|&it| self.only.is_none_or(|only| only == it)) {
            let read = rig.call(|_, served| async move { served.read(TallyAt(id, number)).await });
            tallies.extend(read.await.map(|it| (tally_keys(id, number)[0].clone().into(), it)));
        }
        assert_eq!(self.copy, tallies, "WatchAgrees");
        Ok(())
    }
}

async fn count(rig: &Rig, id: DatasetId, number: u32) {
    let counting =
        rig.call(|_, served| async move { served.propose(Command::Count(id, number)).await });
    assert_eq!(counting.await.is_err(), number == REFUSED);
}

/// Counts each tally once, and waits for their flags to go.
async fn count_all(rig: &Rig, id: DatasetId) {
    join_all((0..ITEMS).map(|number| count(rig, id, number))).await;
    rig.sim.sleep(ms(1000)).await;
}

async fn view_of(rig: &Rig, shard: LogId) -> View {
    rig.call(|node, _| async move {
        let replica = node.replica(shard).and_then(|it| it.database::<Shelf>());
        replica.ok_or(FailureKind::Unavailable.because("it is not here"))?.read().await
    })
    .await
}

/// How many writes to one tally a shard's change log has, whether or not it owns that.
fn logged(view: &View, id: DatasetId, number: u32) -> usize {
    let (hash, mut writes) = (hash_of(number), Vec::new());
    let visit = |version, _| {
        writes.push(version);
        ControlFlow::Continue(())
    };
    ChangeLog::of::<Shelf>(id).read(view, &(hash..=hash), 0, visit).unwrap();
    writes.len()
}

#[test]
fn a_cursor_lasts_until_a_change_after_it_has_outlived_the_retention() {
    run(1, async |rig| {
        let id = rig.filled(NAME).await;
        let never_logged = ChangeLog::of::<Shelf>(id).versions(&view_of(rig, LogId(1)).await);
        assert_eq!(never_logged, Ok(0..=0), "keys that cannot be watched cost nothing");
        let mut mirror = Mirror::of(id, None);
        count_all(rig, id).await;
        mirror.check(rig).await.unwrap();
        rig.sim.sleep(3 * RETENTION).await;
        count_all(rig, id).await;
        count_all(rig, id).await;
        mirror.check(rig).await.unwrap();

        count_all(rig, id).await;
        rig.sim.sleep(RETENTION).await;
        count_all(rig, id).await;
        count_all(rig, id).await;
        assert_eq!(mirror.check(rig).await.unwrap_err().kind, FailureKind::Expired);
        // Only the last two counts are left, and the ends of their flags.
        let views = [view_of(rig, LogId(1)).await, view_of(rig, LogId(2)).await];
        assert_eq!(views.iter().map(|view| logged(view, id, 0)).sum::<usize>(), 4);
    });
}

#[test]
fn a_change_wakes_its_watcher_at_any_node() {
    run(2, async |rig| {
        let id = rig.filled(NAME).await;
        for &node in rig.cluster.nodes.iter() {
            let waiting = rig.call_at(node, |_, served| async move {
                let mut watch = served.watch(key(id, &[b"t", &hash_of(0).to_be_bytes()]), &[]);
                assert!(watch.next().await.unwrap()?.is_synced);
                let counting = async {
                    served.host().sleep(ms(100)).await;
                    served.propose(Command::Count(id, 0)).await.map(|_| served.host().now())
                };
                let (counted, batch) = tokio::join!(counting, watch.next());
                Ok((served.host().now() - counted?, batch.unwrap()?.changes.len()))
            });
            // A job that is not woken looks again after two seconds.
            let (wait, changes) = waiting.await.unwrap();
            assert!(wait < ms(250) && changes == 2, "{changes} changes after {wait:?}");
            rig.sim.sleep(ms(1000)).await;
        }
    });
}

#[test]
fn a_split_leaves_each_change_on_one_shard() {
    run(3, async |rig| {
        let id = rig.filled(NAME).await;
        count_all(rig, id).await;
        rig.split_at(rig.any_node(), NAME).await.unwrap();
        rig.sim.sleep(ms(5000)).await;
        let views = join_all((1..=3).map(|shard| view_of(rig, LogId(shard)))).await;
        for number in (0..ITEMS).filter(|&number| number != REFUSED) {
            assert_eq!(views.iter().map(|view| logged(view, id, number)).sum::<usize>(), 2);
        }
    });
}

#[test]
fn a_watch_of_the_wrong_keys_or_with_the_wrong_cursor_is_refused() {
    run(4, async |rig| {
        let (id, other) = (rig.filled(NAME).await, rig.filled("other").await);
        let mut mirror = Mirror::of(id, Some(0));
        mirror.check(rig).await.unwrap();
        for (prefix, cursor, kind) in [
            (key(id, &[b"h"]), Bytes::new(), FailureKind::Invalid),
            (key(id, &[]), Bytes::new(), FailureKind::Invalid),
            (key(id, &[b"t"]), "junk".into(), FailureKind::Invalid),
            (key(id, &[b"t"]), mirror.cursor.clone(), FailureKind::Invalid),
            (key(other, &[b"t"]), mirror.cursor.clone(), FailureKind::Expired),
            (key(DatasetId(99), &[b"t"]), Bytes::new(), FailureKind::NoSuchDataset),
        ] {
            let first = rig.call_at(rig.any_node(), |_, served| async move {
                served.watch(prefix, &cursor).next().await.unwrap()
            });
            assert_eq!(first.await.unwrap_err().kind, kind);
        }
    });
}

#[test]
fn watchers_see_no_gap_and_no_repeat_under_load_and_faults() {
    let seeds = std::env::var("SEEDS").map_or(8, |it| it.parse().unwrap());
    let paths = "watch.resumed watch.followed_split serving.forwarded snapshot.installed \
                 client.saw_timer client.cursor_too_old";
    let mut unreached = Vec::from_iter(paths.split(' '));
    // Any change of timing alters which seeds reach a rare path, so more are added until all have.
    for round in 0..8 {
        let report = runner::run(simulate, round * seeds..(round + 1) * seeds, 4, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
        unreached.retain(|path| !report.marks.contains_key(path));
        if unreached.is_empty() {
            return;
        }
    }
    panic!("no seed reached {unreached:?}");
}

fn simulate(sim: &Sim) -> Result<(), String> {
    sim.try_run(async {
        let rig = &Rig::start(sim).await;
        let (id, is_loaded) = (rig.filled(NAME).await, &Mutex::new(true));
        let pause = |millis_max| sim.sleep(sim.between(ms(0)..ms(millis_max)));
        let write = async || {
            while *is_loaded.lock() {
                count(rig, id, sim.below(ITEMS.into()) as u32).await;
                pause(60).await;
            }
        };
        let reshape = async || {
            for _ in 0..3 {
                pause(3000).await;
                let _may_fail = rig.split_at(rig.any_node(), NAME).await;
                let _may_fail = rig.move_any(NAME).await;
            }
        };
        let watch = async || {
            let anew = || Mirror::of(id, sim.chance(0.3).then(|| sim.below(ITEMS.into()) as u32));
            let mut mirror = anew();
            while *is_loaded.lock() {
                match mirror.follow(rig, *sim.pick(&[1, 3, 15]), true).await.map_err(|why| why.kind)
                {
                    Err(FailureKind::Expired) => {
                        sim.host().mark("client.cursor_too_old");
                        mirror = anew();
                    }
                    Err(FailureKind::Invalid | FailureKind::NoSuchDataset) => panic!("CursorsLast"),
                    _ if sim.chance(0.03) => mirror = anew(),
                    _ => pause(if sim.chance(0.05) { 8000 } else { 100 }).await,
                }
            }
            mirror
        };
        let faults = async {
            let nemesis = Nemesis::new(&rig.cluster, HarmedDisks::default());
            nemesis.run_beside(Vec::new(), &Fault::without_amnesia(), ms(20_000)).await;
            *is_loaded.lock() = false;
        };
        let others = [faults.boxed_local(), write().boxed_local(), write().boxed_local()];
        let others = join_all(others.into_iter().chain([reshape().boxed_local()]));
        let (_, mirrors) = futures::join!(others, join_all((0..4).map(|_| watch())));
        // Writes whose outcomes were unknown have ended by then, and so have all flags.
        sim.sleep(ms(15_000)).await;
        for mut mirror in mirrors {
            if mirror.check(rig).await.is_err() {
                Mirror::of(id, mirror.only).check(rig).await.expect("nothing is trimmed any more");
            }
        }
    })
}
