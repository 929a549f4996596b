//! The ways in which others' seals went wrong, tried on the native loglet.

use futures::future::join_all;
use stratum_log::{Change, LogletConfig, Offset, SegmentNumber};
use stratum_loglets::native;
use stratum_types::Position;

use crate::cluster::{Cluster, FIVE, ms, nodes, records, segment, simulate};

fn durably(cluster: &Cluster, holds: impl Fn(bool, Offset) -> bool) -> Vec<u32> {
    let summary = |node: u32| cluster.node(node).storage.summary(segment(0));
    FIVE.into_iter().filter(|node| holds(summary(*node).sealed, summary(*node).tail)).collect()
}

#[test]
fn a_seal_waits_until_it_is_durable_on_a_majority_and_no_longer() {
    simulate(&[], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        cluster.machine(3).set_disk_latency(ms(300)..ms(400));
        cluster.machine(4).pause();
        cluster.machine(5).pause();
        let began = cluster.sim.elapsed();
        cluster.loglet(2, &config).seal(None).await.unwrap();
        assert_eq!(durably(cluster, |sealed, _| sealed), [1, 2, 3]);
        assert!(cluster.sim.elapsed() - began < ms(1000));
    });
}

/// Each sync takes longer than a sealer waits for an answer.
#[test]
fn a_failover_ends_however_slow_the_disks_are() {
    for sync in [5500, 20_000].map(ms) {
        simulate(&["native.tail_repaired"], async |cluster| {
            cluster.found_five().await;
            cluster.append(1, 5).await;
            FIVE.iter().for_each(|&it| cluster.machine(it).set_disk_latency(sync..sync + ms(50)));
            // Only n2 gets the last record, so the seal may have to repair it.
            cluster.cut(&[1], &[3, 4, 5]);
            drop(cluster.log(1).append_async("in doubt".into()));
            cluster.sim.sleep(ms(20)).await;
            [1, 5].iter().for_each(|&node| cluster.machine(node).kill());
            let append = cluster.log(2).append_async("after".into());
            let outcome = cluster.sim.host().timeout(sync * 12, append).await;
            assert!(matches!(outcome, Ok(Ok(_))), "{outcome:?}: {:?}", cluster.log(2).status());
        });
    }
}

#[test]
fn a_sequencer_that_has_vouched_commits_nothing_on_late_acks() {
    simulate(&["native.sequencer_vouched"], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        let sequencer = cluster.loglet(1, &config);
        cluster.boot(&[6]).await;
        cluster.delay(&[2, 3, 4, 5], 1, ms(200));
        cluster.delay(&[4, 5], 6, ms(200));
        sequencer.append(records(0, 0..5));
        cluster.eventually("all store", || durably(cluster, |_, it| it.0 == 5) == FIVE).await;
        assert_eq!(cluster.loglet(6, &config).seal(None).await, Ok(Offset::ZERO));
        cluster.sim.sleep(ms(1000)).await;
        assert_eq!(*sequencer.committed().borrow(), Offset::ZERO);
    });
}

#[test]
fn a_repair_passes_the_seal_and_starts_above_what_is_trimmed() {
    simulate(&["native.tail_repaired"], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        let handles = [1, 2, 3].map(|node| cluster.loglet(node, &config));
        cluster.cut(&[1], &[4, 5]);
        handles[0].append(records(0, 0..5));
        for handle in &handles {
            handle.committed().wait_for(|it| it.0 == 5).await.unwrap();
            handle.trim(Offset(5));
        }
        cluster.cut(&[1], &[3]);
        handles[0].append(records(0, 5..8));
        cluster.sim.sleep(ms(20)).await;
        cluster.machine(1).kill();
        cluster.machine(3).kill();

        assert_eq!(cluster.loglet(4, &config).seal(None).await, Ok(Offset(8)));
        assert_eq!(durably(cluster, |sealed, tail| sealed && tail.0 == 8), [2, 4, 5]);
        cluster.machine(2).kill();
        let read = cluster.loglet(5, &config).read(Offset(5)..Offset(8), 1000).await;
        assert_eq!(read, Ok(records(0, 5..8)));
    });
}

#[test]
fn a_server_that_cannot_supply_its_tail_is_discounted_and_another_awaited() {
    simulate(&["native.seal_reply_discounted"], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        cluster.cut(&[1], &[3, 4, 5]);
        cluster.loglet(1, &config).append(records(0, 0..3));
        cluster.sim.sleep(ms(20)).await;
        cluster.machine(1).kill();

        // n2 answers the seal first, and is dead by the time that its records are wanted.
        cluster.delay(&[4], 3, ms(50));
        cluster.delay(&[5], 3, ms(300));
        let sealer = cluster.loglet(3, &config);
        let end = cluster.on(3, async move { sealer.seal(None).await });
        cluster.sim.sleep(ms(30)).await;
        cluster.machine(2).kill();
        assert_eq!(end.await.unwrap(), Ok(Offset::ZERO));
        assert_eq!(durably(cluster, |sealed, _| sealed), [2, 3, 4, 5]);
    });
}

/// Only n1 stores a record, and then every machine loses power. So each may have forgotten.
async fn leave_a_record_on_one_of_five_suspects(cluster: &Cluster) -> LogletConfig {
    let config = cluster.plan(native::KIND, &FIVE).await;
    cluster.cut(&[1], &[2, 3, 4, 5]);
    let mut large = records(0, 0..1);
    large[0].payload = vec![7; 50_000].into();
    cluster.loglet(1, &config).append(large);
    cluster.eventually("n1 stores it", || durably(cluster, |_, tail| tail.0 == 1) == [1]).await;
    FIVE.into_iter().for_each(|node| cluster.machine(node).lose_power());
    cluster.sim.heal_all();
    cluster.boot(&FIVE).await;
    cluster.sim.sleep(ms(1000)).await;
    config
}

#[test]
fn a_seal_ends_though_one_server_has_damaged_records() {
    simulate(&["native.damaged_disk_counted_as_lost"], async |cluster| {
        let config = leave_a_record_on_one_of_five_suspects(cluster).await;
        for (file, _) in cluster.machine(1).files().iter().filter(|(_, bytes)| *bytes > 50_000) {
            cluster.machine(1).flip_bit(file, 45_000);
        }
        assert_eq!(cluster.loglet(3, &config).seal(None).await, Ok(Offset::ZERO));
    });
}

/// Two of the others may have held that record too, and gone back.
#[test]
fn a_server_that_dies_during_a_seal_is_not_taken_for_damaged() {
    simulate(&["native.seal_reply_discounted"], async |cluster| {
        let config = leave_a_record_on_one_of_five_suspects(cluster).await;
        cluster.delay(&[5], 3, ms(300));
        let sealer = cluster.loglet(3, &config);
        let end = cluster.on(3, async move { sealer.seal(None).await });
        cluster.sim.sleep(ms(150)).await;
        cluster.machine(1).kill();
        let refusal = end.await.unwrap().unwrap_err();
        assert!(refusal.0.contains("needs more of n1"), "{refusal}");
    });
}

#[test]
fn every_node_may_reconfigure_and_trim_at_once() {
    simulate(&["log.swap_lost"], async |cluster| {
        cluster.found_five().await;
        cluster.append(1, 10).await;
        let logs = FIVE.map(|node| cluster.log(node));
        let seals = logs.iter().map(|log| log.reconfigure(Change::because("a race")));
        let trims = [4, 3, 2].map(|before| logs[0].trim(Position(before)));
        let (_, seals, trims) = tokio::join!(
            biased;
            cluster.append_paced(2, 50, 16, ms(1) / 4),
            join_all(seals),
            join_all(trims),
        );
        assert!(seals.iter().chain(&trims).all(Result::is_ok), "{seals:?}");
        assert_eq!(logs[3].trimmed(), Position(4));
        cluster.check(&FIVE).await;
    });
}

/// A known issue. Only the MetaStore can say that no other node has trimmed the log.
#[test]
#[should_panic(expected = "a healthy log does not give its bounds")] // known issue
fn a_healthy_log_gives_its_bounds_while_the_meta_store_is_down() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.meta.set_down(true);
        let end = cluster.append(1, 10).await;
        let bounds = cluster.log(2).bounds().await;
        assert_eq!(bounds.expect("a healthy log does not give its bounds"), Position::ZERO..end);
    });
}

#[test]
fn bounds_show_a_trim_that_another_node_has_just_made_or_are_refused() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 10).await;
        cluster.sim.sleep(ms(100)).await;
        for before in (1..10).map(Position) {
            cluster.log(1).trim(before).await.unwrap();
            assert_eq!(cluster.log(2).bounds().await, Ok(before..end));
        }
        cluster.meta.set_down(true);
        assert!(cluster.log(2).bounds().await.is_err());
    });
}

#[test]
fn a_seal_that_was_abandoned_is_finished_and_a_waiting_reader_follows() {
    simulate(&["log.failover"], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        let log = cluster.log(4);
        let reader = cluster.on(4, async move { log.read(end, 100).await });
        cluster.boot(&[6]).await;
        cluster.loglet(6, &cluster.log(1).chain().live().config).seal(None).await.unwrap();
        cluster.machine(6).kill();

        let is_replaced = || cluster.log(1).status().segment == SegmentNumber(1);
        cluster.eventually("the idle log has a new segment", is_replaced).await;
        cluster.append(2, 1).await;
        assert_eq!(cluster.soon(reader).await.unwrap().unwrap().len(), 1);
    });
}

#[test]
fn a_healthy_log_is_not_sealed_when_the_job_could_not_be_finished() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.meta.set_down(true);
        assert!(cluster.log(2).reconfigure(Change::because("a test")).await.is_err());
        cluster.start(&[5]).await;
        cluster.sim.sleep(ms(3000)).await;
        cluster.append(5, 3).await;

        cluster.cut(&[4, 5], &[1, 2, 3]);
        cluster.meta.set_down(false);
        let refusal = cluster.log(4).reconfigure(Change::because("a test")).await.unwrap_err();
        assert!(refusal.0.contains("n1, n2, n3"), "{refusal}");
        assert!(!cluster.node(4).storage.summary(segment(0)).sealed);
        cluster.check(&[1, 2, 3]).await;
    });
}

#[test]
fn a_move_does_not_seal_the_few_old_servers_that_it_can_reach() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6]).await;
        cluster.cut(&[6], &[3, 4, 5]);
        let change = Change { servers: Some(nodes(&[6])), ..Change::because("a move") };
        assert!(cluster.log(6).reconfigure(change).await.is_err());
        assert_eq!(cluster.log(1).status().segment.0, 0);
        assert_eq!(durably(cluster, |sealed, _| sealed), [0; 0]);
    });
}
