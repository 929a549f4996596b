//! All of those calls at once, under random faults.

use std::collections::BTreeSet;
use std::future::ready;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_stack::{DatasetId, FailureKind};

use super::rig::{ITEMS, Rig};
use super::shelf::Command;
use super::{NAME, STEPS, settled, turn_up};
use crate::faults::{Fault, HarmedDisks, Nemesis};
use crate::{ms, runner};

const SCRATCH: &str = "scratch";
const SPLITS_MAX: usize = 3;

struct Clients {
    rig: Rig,
    id: DatasetId,
    acknowledged: Mutex<BTreeSet<u32>>,
}

#[test]
fn listings_settings_and_drops_keep_their_promises_under_load_and_faults() {
    check(simulate::<false>, &["serving.change_finished_by_another", "client.dropped"]);
}

/// By chance alone, a listing seldom comes between a fork and the map's change.
#[test]
fn they_keep_them_when_listings_are_aimed_at_splits() {
    check(simulate::<true>, &["serving.slice_was_split"]);
}

fn check(simulate: fn(&Sim) -> Result<(), String>, paths: &[&str]) {
    let report = runner::run(|sim| runner::replay(simulate, sim), 0..8, 4, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    for path in paths {
        assert!(report.marks.contains_key(*path), "no seed reached {path}");
    }
}

fn simulate<const AIMS_AT_SPLITS: bool>(sim: &Sim) -> Result<(), String> {
    sim.try_run(async {
        let rig = Rig::start(sim).await;
        let (id, acknowledged) = (rig.filled(NAME).await, Mutex::new((0..ITEMS).collect()));
        let nemesis = Nemesis::new(&rig.cluster, HarmedDisks::default());
        let clients = Clients { rig, id, acknowledged };
        let steps = STEPS.into_iter().chain(["split.forked"]);
        let timed = steps
            .map(|step| sim.host().spawn(nemesis.clone().crash_at(step, "fault.died_at_step")));
        let faults = Fault::without_amnesia();
        let mut load = vec![
            clients.keep_writing().boxed_local(),
            clients.keep_listing().boxed_local(),
            clients.keep_configuring(0).boxed_local(),
            clients.keep_configuring(1).boxed_local(),
            clients.keep_dropping().boxed_local(),
            clients.keep_reshaping().boxed_local(),
        ];
        if AIMS_AT_SPLITS {
            load.push(clients.keep_listing_at_forks().boxed_local());
        }
        tokio::select! {
            biased;
            () = nemesis.run_beside(timed.collect(), &faults, ms(20_000)) => {}
            _ = join_all(load) => {}
        }
        // Calls that are still under way have ended by then.
        sim.sleep(ms(15_000)).await;
        let noted = settled(&clients.rig).await.expect("it is never dropped");
        assert_eq!(clients.rig.dials(id).await, [noted].into(), "SettingsAgree");
        clients.check_listing().await;
    })
}

impl Clients {
    async fn pause(&self, millis_max: u64) {
        self.rig.sim.sleep(self.rig.sim.between(ms(0)..ms(millis_max))).await;
    }

    async fn keep_writing(&self) {
        for number in ITEMS.. {
            let id = self.id;
            self.rig
                .call(|_, served| async move { served.propose(Command::Put(id, number)).await })
                .await
                .unwrap();
            self.acknowledged.lock().insert(number);
            self.pause(200).await;
        }
    }

    async fn keep_listing(&self) {
        loop {
            self.check_listing().await;
            self.pause(500).await;
        }
    }

    async fn keep_listing_at_forks(&self) {
        loop {
            self.rig.sim.next_mark("split.forked").await;
            join_all((0..4).map(|_| self.check_listing())).await;
        }
    }

    async fn check_listing(&self) {
        let (due, limit) = (self.acknowledged.lock().clone(), *self.rig.sim.pick(&[7, 40]));
        let listed = match self.rig.sim.chance(0.5) {
            true => self.rig.list::<true, _>(NAME, limit, || self.pause(50)).await,
            false => self.rig.list::<false, _>(NAME, limit, || ready(())).await,
        };
        assert!(listed.is_superset(&due), "ListedAll: {:?} are missing", &due - &listed);
        self.rig.sim.host().mark("client.listed");
    }

    async fn keep_configuring(&self, dial: u8) {
        for value in 1.. {
            let turning =
                self.rig.call_at(self.rig.any_node(), |_, served| turn_up(served, dial, value));
            if turning.await.is_ok() {
                let held = self.rig.dials(self.id).await;
                let is_everywhere = held.iter().all(|dials| dials.get(&dial) == Some(&value));
                assert!(is_everywhere, "SettingsEverywhere: {value} on {dial}, and then {held:?}");
                self.rig.sim.host().mark("client.configured");
            }
            self.pause(1000).await;
        }
    }

    async fn keep_dropping(&self) {
        loop {
            let id = self.rig.filled(SCRATCH).await;
            self.pause(1000).await;
            self.rig
                .call(|_, served| async move { served.drop_dataset(SCRATCH, Some(id)).await })
                .await;
            self.rig.sim.host().mark("client.dropped");
            let number = self.rig.sim.below(ITEMS.into()) as u32;
            let late = self.rig.call_at(self.rig.any_node(), |_, served| async move {
                served.propose(Command::Put(id, number)).await
            });
            let late = late.await.map_err(|why| why.kind);
            assert!(late.is_err_and(|kind| kind != FailureKind::Moved), "DropsLast: {late:?}");
        }
    }

    async fn keep_reshaping(&self) {
        for _ in 0..SPLITS_MAX {
            self.pause(3000).await;
            let _may_fail = self.rig.split_at(self.rig.any_node(), NAME).await;
            let _may_fail = self.rig.move_any(NAME).await;
        }
    }
}
