use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use stratum_host::sim::Sim;
use stratum_layers::checksum::{Checksum, DigestComparison, Settings};
use stratum_services::snapshot::{self, Snapshot};
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{Abort, Database, Fault, Parts, Stack, Txn};
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const VERIFY_EVERY: Duration = Duration::from_secs(600);

/// Counters that miscount once, on the node that `victim` names.
struct Flaky {
    node: NodeId,
    victim: Arc<AtomicU32>,
}

impl Database for Flaky {
    const NAME: &'static str = "flaky";
    type Command = Add;
    type Reply = u64;
    type Rejection = Overflow;
    type Event = Add;

    fn apply(
        &self,
        txn: &mut Txn,
        mut add: Add,
        events: &mut Vec<Add>,
    ) -> Result<u64, Abort<Overflow>> {
        add.amount +=
            u64::from(self.victim.compare_exchange(self.node.0, 0, SeqCst, SeqCst).is_ok());
        Counters.apply(txn, add, events)
    }
}

fn with_replicas(replicas: u32, test: impl AsyncFn(&Sim, TestShard, &AtomicU32)) {
    for seed in 0..10 {
        let (sim, victim) = (Sim::new(seed), Arc::new(AtomicU32::new(0)));
        let chosen = victim.clone();
        let stack = move |parts: Parts| {
            let flaky = Flaky { node: parts.peers.me(), victim: chosen.clone() };
            let settings = Settings { verify_every: VERIFY_EVERY, ..Settings::default() };
            Stack::over(parts).layer(Checksum::with(settings)).serve(flaky)
        };
        sim.run(async { test(&sim, TestShard::start(&sim, replicas, stack).await, &victim).await });
    }
}

async fn write(shard: &TestShard, node: u32, times: u64) {
    for counter in 0..times {
        let add = Add { counter, amount: 1 };
        shard.database::<Flaky>(node).propose(&add).await.unwrap().unwrap();
    }
}

async fn verify(shard: &TestShard, node: u32) -> DigestComparison {
    shard.replica(node).layer::<Checksum>().unwrap().verify().await
}

fn rot(shard: &TestShard, node: u32) {
    let stray = Bytes::from("nobody wrote this");
    shard.store(node).write(&mut [(&b"stray"[..], Some(&stray[..]))].into_iter()).unwrap();
}

fn rebuilds(sim: &Sim) -> u64 {
    sim.marked("stack.replayed_from_the_start")
}

#[test]
fn a_replica_that_applies_wrongly_rebuilds_and_no_other_does_even_if_it_proposed() {
    with_replicas(3, async |sim, shard, victim| {
        write(&shard, 1, 5).await;
        victim.store(1 + sim.seed() as u32 % 3, SeqCst);
        write(&shard, 1, 5).await;
        sim.sleep(SECOND * 30).await;
        assert_eq!((sim.marked("checksum.diverged"), rebuilds(sim)), (1, 1));
        assert!(verify(&shard, 2).await.ok());
    });
}

#[test]
fn only_a_replica_that_a_bare_majority_does_not_bear_out_asks_all() {
    with_replicas(5, async |sim, shard, victim| {
        write(&shard, 1, 5).await;
        sim.sleep(SECOND * 10).await;
        assert_eq!(sim.marked("checksum.asked_all"), 0);
        victim.store(1 + sim.seed() as u32 % 5, SeqCst);
        write(&shard, 1, 5).await;
        sim.sleep(SECOND * 30).await;
        assert!(sim.marked("checksum.asked_all") > 0);
        assert_eq!((sim.marked("checksum.diverged"), rebuilds(sim)), (1, 1));
    });
}

#[test]
fn nobody_rebuilds_until_there_is_a_majority() {
    with_replicas(3, async |sim, shard, victim| {
        shard.isolate(3);
        victim.store(2, SeqCst);
        write(&shard, 1, 5).await;
        sim.sleep(SECOND * 30).await;
        assert_eq!(rebuilds(sim), 0);
        shard.heal();
        sim.sleep(SECOND * 30).await;
        assert_eq!(rebuilds(sim), 1);
        assert!(verify(&shard, 2).await.ok());
    });
}

#[test]
fn restarts_lag_and_switching_raise_no_alarm() {
    with_replicas(5, async |sim, mut shard, _| {
        for _ in 0..30 {
            let node = 2 + sim.below(4) as u32;
            shard.log.set_cut_off(NodeId(node), true);
            write(&shard, 1, 1 + sim.below(20)).await;
            shard.replica(1).switch("checksum", sim.chance(0.7)).await.unwrap();
            if sim.chance(0.5) {
                shard.store(node).flush().unwrap();
                shard.restart(node).await;
            }
            sim.sleep(sim.between(Duration::ZERO..SECOND * 4)).await;
            shard.heal();
            let (first, second, ()) =
                futures::join!(verify(&shard, node), verify(&shard, 1), write(&shard, 1, 10));
            assert!(first.ok() && second.ok(), "{first:?} {second:?}");
        }
        assert_eq!(rebuilds(sim), 0);
    });
}

#[test]
fn verify_finds_damage_that_nobody_has_read_even_with_the_layer_off() {
    with_replicas(3, async |sim, shard, _| {
        shard.replica(1).switch("checksum", false).await.unwrap();
        write(&shard, 1, 5).await;
        rot(&shard, 2);
        let verdict = verify(&shard, 1 + sim.seed() as u32 % 3).await;
        let digest = |node| verdict.digests[&NodeId(node)].as_ref().unwrap();
        assert!(!verdict.ok() && digest(1) == digest(3) && digest(1) != digest(2));
        assert_eq!(verdict.position, shard.log.tail());
        sim.sleep(SECOND * 10).await;
        assert!(verify(&shard, 2).await.ok() && rebuilds(sim) == 1);
    });
}

#[test]
fn a_snapshot_does_not_copy_damage_that_no_audit_has_found() {
    let stack = |parts: Parts| {
        let flaky = Flaky { node: parts.peers.me(), victim: Arc::default() };
        let snapshot = Snapshot::with(snapshot::Settings::default());
        Stack::over(parts).service(snapshot).layer(Checksum::new).serve(flaky)
    };
    let mut refusals = 0;
    for sim in (0..20).map(Sim::new) {
        sim.run(async {
            let mut shard = TestShard::start(&sim, 5, stack).await;
            write(&shard, 1, 5).await;
            sim.sleep(SECOND).await;
            rot(&shard, 2);
            shard.log.trim(shard.log.tail());
            [4, 5].into_iter().for_each(|node| shard.machine(node).wipe());
            for node in [4, 5] {
                shard.restart(node).await;
            }
            sim.sleep(SECOND * 20).await;
            for node in [3, 4, 5] {
                assert_eq!(shard.contents(node).await, shard.contents(1).await);
            }
            assert_eq!(shard.store(1).snapshot().get(b"stray"), Ok(None));
        });
        refusals += sim.marked("checksum.copy_refused");
    }
    assert!(refusals > 0, "the damaged replica was never asked");
}

/// n5 is emptied, and fetches a snapshot in several rounds. `strike` gets its donor after the first.
fn strike_between_rounds(strike: fn(&TestShard, u32, &AtomicU32)) {
    strike_in_transfer(1 << 20, &["snapshot.increment_absorbed"], strike);
}

/// The same, once the transfer has passed these `marks`.
fn strike_in_transfer(
    chunk_bytes: usize,
    marks: &[&'static str],
    strike: fn(&TestShard, u32, &AtomicU32),
) {
    for sim in (0..5).map(Sim::new) {
        let victim = Arc::new(AtomicU32::new(0));
        let chosen = victim.clone();
        let stack = move |parts: Parts| {
            let flaky = Flaky { node: parts.peers.me(), victim: chosen.clone() };
            let slow = snapshot::Settings {
                bytes_per_second_max: 1000,
                chunk_bytes,
                ..Default::default()
            };
            // So no replica finds out by itself that it has diverged.
            let seldom = Settings {
                compare_every: VERIFY_EVERY,
                verify_every: VERIFY_EVERY,
                ..Default::default()
            };
            let stack = Stack::over(parts).service(Snapshot::with(slow));
            stack.layer(Checksum::with(seldom)).serve(flaky)
        };
        sim.run(async {
            let mut shard = TestShard::start(&sim, 5, stack).await;
            write(&shard, 1, 6000).await;
            sim.sleep(SECOND).await;
            shard.log.trim(shard.log.tail());
            shard.machine(5).wipe();
            shard.restart(5).await;
            let striking = async {
                let donor: NodeId =
                    sim.next_mark("snapshot.chunk_lent").await.name().parse().unwrap();
                for mark in marks {
                    sim.next_mark(mark).await;
                }
                strike(&shard, donor.0, &victim);
            };
            let writing = async {
                for counter in 0..3600 {
                    let add = Add { counter, amount: 1 };
                    shard.database::<Flaky>(1).propose(&add).await.unwrap().unwrap();
                    sim.sleep(SECOND / 20).await;
                }
            };
            futures::join!(striking, writing);
            assert_eq!(shard.contents(5).await, shard.contents(1).await);
        });
        assert_eq!(sim.marked("snapshot.transfer_begun"), 1);
        assert_eq!(sim.marked("snapshot.increments_ended_early"), 1);
    }
}

#[test]
fn a_snapshot_does_not_copy_what_its_donor_applies_wrongly_after_the_audit() {
    strike_between_rounds(|_, donor, victim| victim.store(donor, SeqCst));
}

#[test]
fn the_rounds_of_a_snapshot_that_have_come_outlive_their_donor() {
    strike_between_rounds(|shard, donor, _| shard.machine(donor).kill());
}

#[test]
fn a_donor_that_dies_or_applies_wrongly_while_two_rounds_are_lent_spoils_neither() {
    let marks = ["snapshot.rounds_overlapped"; 2];
    strike_in_transfer(100, &marks, |shard, donor, _| shard.machine(donor).kill());
    strike_in_transfer(100, &marks, |_, donor, victim| victim.store(donor, SeqCst));
}

#[test]
fn damage_is_found_unasked_in_the_end() {
    with_replicas(3, async |sim, shard, _| {
        rot(&shard, 1);
        sim.sleep(VERIFY_EVERY + SECOND * 10).await;
        assert_eq!(rebuilds(sim), 1);
    });
}

#[test]
fn verify_waits_for_a_slow_replica_and_names_a_silent_one() {
    with_replicas(3, async |_, shard, _| {
        // It must have started, which takes its disk too.
        write(&shard, 2, 1).await;
        shard.machine(2).set_disk_latency(SECOND * 60..SECOND * 61);
        shard.isolate(3);
        let verdict = verify(&shard, 1).await;
        let answered: Vec<_> = verdict.digests.values().map(Option::is_some).collect();
        assert_eq!((verdict.ok(), answered), (false, vec![true, true, false]));
        assert!(!verify(&shard, 3).await.ok());
    });
}

/// The donor of a snapshot waits for a second opinion in the same way.
#[test]
fn a_replica_whose_disk_hangs_is_not_waited_for_without_end() {
    with_replicas(3, async |_, shard, _| {
        write(&shard, 2, 1).await;
        shard.machine(2).set_disk_hung(true);
        let verdict = verify(&shard, 1).await;
        assert!(verdict.digests.values().map(Option::is_some).eq([true, false, true]));
    });
}

/// If it did, two replicas that met audits in different orders would wait for each other for ever.
#[test]
fn no_digest_waits_for_an_earlier_audits_trial() {
    with_replicas(5, async |sim, shard, _| {
        shard.machine(5).pause();
        // Apart, so that they do not share one audit.
        let audits = futures::future::join_all((0..4).map(async |turn| {
            sim.sleep(SECOND / 10 * turn).await;
            verify(&shard, 1).await
        }));
        let verdicts = sim.host().timeout(SECOND * 5, audits).await.expect("one wait for n5");
        assert!(verdicts.iter().all(|verdict| verdict.digests.values().flatten().count() == 4));
        assert!(verdicts.is_sorted_by(|one, next| one.position < next.position));
    });
}

#[test]
fn a_large_state_is_digested_in_parts_that_leave_out_no_row() {
    for odd_row in 0..6 {
        let sim = Sim::new(odd_row.into());
        let stack = |parts| Stack::over(parts).layer(Checksum::new).serve(Counters);
        sim.run(async {
            let shard = TestShard::start(&sim, 3, stack).await;
            for (node, row) in (1..=3).flat_map(|node| (0..6).map(move |row| (node, row))) {
                let value = Bytes::from(vec![u8::from((node, row) == (3, odd_row)); 1 << 20]);
                shard
                    .store(node)
                    .write(&mut [(&[b'x', row][..], Some(&value[..]))].into_iter())
                    .unwrap();
            }
            let verdict = shard.replica(1).layer::<Checksum>().unwrap().verify().await;
            let digests = Vec::from_iter(verdict.digests.into_values().flatten());
            assert!(digests[0] == digests[1] && digests[1] != digests[2]);
        });
    }
}

/// Keys share long prefixes, are prefixes of each other, and lie where a span is halved.
#[test]
fn a_digest_is_the_same_however_many_threads_divide_its_rows() {
    let stack = |parts: Parts| {
        let readers_max = [1, 3, 8][parts.peers.me().0 as usize - 1];
        let settings = Settings { readers_max, ..Settings::default() };
        Stack::over(parts).layer(Checksum::with(settings)).serve(Counters)
    };
    for sim in (0..10).map(Sim::new) {
        sim.run(async {
            let (shard, value) = (TestShard::start(&sim, 3, stack).await, vec![7; 512 << 10]);
            for _ in 0..60 {
                let ending = (0..sim.below(12)).map(|_| *sim.pick(&[0, 0, 0x7f, 0x80, 0xff]));
                let key = Vec::from_iter(b"x of a table".iter().copied().chain(ending));
                for node in 1..=3 {
                    shard
                        .store(node)
                        .write(&mut [(&key[..], Some(&value[..]))].into_iter())
                        .unwrap();
                }
            }
            assert!(shard.replica(1).layer::<Checksum>().unwrap().verify().await.ok());
            assert!(sim.marked("checksum.span_halved") >= 4);
        });
    }
}

#[test]
fn a_digest_rests_only_while_its_replica_has_calls_to_serve() {
    let sim = Sim::new(0);
    let stack = |parts| Stack::over(parts).layer(Checksum::new).serve(Counters);
    sim.run(async {
        let (shard, value) = (TestShard::start(&sim, 3, stack).await, vec![0; 1 << 20]);
        for (node, row) in (1..=3).flat_map(|node| (0..10).map(move |row| (node, row))) {
            let change = (&[b'x', row][..], Some(&value[..]));
            shard.store(node).write(&mut [change].into_iter()).unwrap();
            shard.machine(node).set_disk_latency(SECOND / 10..SECOND / 9);
        }
        let checksum = shard.replica(1).layer::<Checksum>().unwrap();
        assert!(checksum.verify().await.ok());
        assert_eq!(sim.marked("checksum.rested"), 0);
        tokio::select! {
        biased;
                   verdict = checksum.verify() => assert!(verdict.ok()),
                   () = keep_writing(&sim, &shard) => {}
               }
        assert!(sim.marked("checksum.rested") >= 3);
    });
}

async fn keep_writing(sim: &Sim, shard: &TestShard) {
    for counter in 0.. {
        shard.database::<Counters>(1).propose(&Add { counter, amount: 1 }).await.unwrap().unwrap();
        sim.sleep(SECOND / 50).await;
    }
}

/// With small rows the digests take longer than the files, and the log grows meanwhile.
#[test]
fn the_digests_that_a_snapshot_waits_for_are_made_without_rests() {
    let sim = Sim::new(0);
    let stack = |parts| {
        let snapshot = Snapshot::with(snapshot::Settings::default());
        Stack::over(parts).service(snapshot).layer(Checksum::new).serve(Counters)
    };
    sim.run(async {
        let shard = TestShard::start(&sim, 3, stack).await;
        let value = vec![0; 1 << 20];
        for (node, row) in (1..=3).flat_map(|node| (0..10).map(move |row| (node, row))) {
            let change = (&[b'x', row][..], Some(&value[..]));
            shard.store(node).write(&mut [change].into_iter()).unwrap();
            shard.machine(node).set_disk_latency(SECOND / 10..SECOND / 9);
        }
        shard.database::<Counters>(3).report(Fault::Damaged("a test says so".into()));
        let until_installed = async {
            while sim.marked("snapshot.installed") == 0 {
                sim.sleep(SECOND / 100).await;
            }
        };
        tokio::select! {
        biased;
                   () = until_installed => {}
                   () = keep_writing(&sim, &shard) => {}
               }
        assert_eq!(sim.marked("checksum.rested"), 0);
    });
}

#[test]
fn a_snapshot_has_only_two_followers_read_their_stores_unless_one_of_them_dies() {
    let stack = |parts| {
        let snapshot = Snapshot::with(snapshot::Settings::default());
        Stack::over(parts).service(snapshot).layer(Checksum::new).serve(Counters)
    };
    for (seed, partner_dies) in (0..10).map(|seed| (seed, seed % 2 == 1)) {
        let sim = Sim::new(seed);
        sim.run(async {
            let mut shard = TestShard::start(&sim, 5, stack).await;
            shard.machine(5).wipe();
            let add = Add { counter: 0, amount: 1 };
            shard.database::<Counters>(1).propose(&add).await.unwrap().unwrap();
            sim.sleep(SECOND).await;
            let audited = shard.log.tail() + 1;
            shard.log.trim(shard.log.tail());
            (1..=4).for_each(|node| shard.machine(node).set_disk_latency(SECOND..SECOND * 2));
            shard.restart(5).await;
            while shard.log.tail() < audited {
                sim.sleep(SECOND / 100).await;
            }
            if partner_dies {
                [2, 3].into_iter().for_each(|node| shard.machine(node).kill());
            }
            sim.sleep(SECOND * 60).await;
            assert_eq!(shard.contents(5).await, shard.contents(1).await);
            if !partner_dies {
                assert_eq!(sim.marked("checksum.passed_by_pair"), 1);
                assert_eq!(sim.marked("checksum.digested"), 2);
            }
        });
    }
}

/// The next donor's audit would wait behind it.
#[test]
fn nobody_goes_on_reading_its_store_for_a_transfer_that_has_ended() {
    let stack = |parts| {
        let snapshot = Snapshot::with(snapshot::Settings::default());
        let checksum = Checksum::with(Settings { readers_max: 1, ..Settings::default() });
        Stack::over(parts).service(snapshot).layer(checksum).serve(Counters)
    };
    let sim = Sim::new(0);
    sim.run(async {
        let (mut shard, value) = (TestShard::start(&sim, 3, stack).await, vec![0; 16 << 20]);
        shard.machine(3).wipe();
        shard
            .database::<Counters>(1)
            .propose(&Add { counter: 0, amount: 1 })
            .await
            .unwrap()
            .unwrap();
        for (node, row) in (1..=2).flat_map(|node| (0..12).map(move |row| (node, row))) {
            let change = (&[b'x', row][..], Some(&value[..]));
            shard.store(node).write(&mut [change].into_iter()).unwrap();
        }
        sim.sleep(SECOND).await;
        let audited = shard.log.tail() + 1;
        shard.log.trim(shard.log.tail());
        shard.restart(3).await;
        while shard.log.tail() < audited {
            sim.sleep(SECOND / 10_000).await;
        }
        (1..=2).for_each(|node| shard.machine(node).set_disk_latency(SECOND * 3..SECOND * 4));
        shard.machine(3).kill();
        sim.sleep(SECOND * 100).await;
        assert_eq!(
            ["audit_abandoned", "digested"].map(|it| sim.marked(&format!("checksum.{it}"))),
            [2, 0]
        );
    });
}

/// Each donor has its state audited, and a replica keeps only a few audits.
#[test]
fn many_replicas_that_need_a_snapshot_at_once_fetch_one_each() {
    let stack = |parts: Parts| {
        let flaky = Flaky { node: parts.peers.me(), victim: Arc::default() };
        let snapshot = Snapshot::with(snapshot::Settings::default());
        Stack::over(parts).service(snapshot).layer(Checksum::new).serve(flaky)
    };
    for (donors, replicas) in [(1, 20), (5, 19), (20, 40)] {
        let (sim, away) = (Sim::new(0), donors + 1..=replicas);
        sim.run(async {
            let mut shard = TestShard::start(&sim, replicas, stack).await;
            away.clone().for_each(|node| shard.machine(node).wipe());
            write(&shard, 1, 5).await;
            sim.sleep(SECOND).await;
            shard.log.trim(shard.log.tail());
            (1..=donors).for_each(|node| shard.machine(node).set_disk_latency(SECOND..SECOND * 2));
            for node in away.clone() {
                shard.restart(node).await;
            }
            sim.sleep(SECOND * 120).await;
        });
        let counts = ["snapshot.chunk_received", "snapshot.installed"].map(|it| sim.marked(it));
        assert_eq!(counts, [away.count() as u64; 2], "with {donors} donors");
        assert_eq!(sim.marked("checksum.lone_witness") > 0, donors == 1);
    }
}

#[test]
fn many_verifications_at_once_all_get_every_digest() {
    with_replicas(3, async |sim, shard, _| {
        (1..=3).for_each(|node| shard.machine(node).set_disk_latency(SECOND..SECOND * 2));
        let verifications = (0..20).map(async |turn| {
            sim.sleep(SECOND / 20 * turn).await;
            verify(&shard, 1 + turn % 3).await
        });
        assert!(futures::future::join_all(verifications).await.iter().all(DigestComparison::ok));
        assert!(sim.marked("checksum.audit_shared") > 0, "each had an audit of its own");
    });
}
