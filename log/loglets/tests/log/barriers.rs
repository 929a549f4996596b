//! A barrier is never stale, and never hangs.

use futures::future::join_all;
use stratum_loglets::native;
use stratum_types::Position;

use crate::cluster::{FIVE, ms, simulate};

#[test]
fn one_round_serves_every_read_that_was_waiting() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        let barriers = join_all((0..1000).map(|_| cluster.log(4).barrier())).await;
        assert!(barriers.iter().all(|barrier| *barrier == Ok(end)));
        let metrics = cluster.node(4).peers.host().metrics().render();
        assert!(metrics.contains("stratum_log_barrier_rounds_total{log=\"s1\"} 1\n"), "{metrics}");
    });
}

#[test]
fn a_read_does_not_join_a_round_that_is_in_flight() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.delay(&[1, 2, 3, 4], 5, ms(200));
        let early = cluster.log(5).barrier();
        cluster.sim.sleep(ms(20)).await;
        let end = cluster.append(1, 1).await;
        assert_eq!(cluster.log(5).barrier().await, Ok(end));
        assert_eq!(early.await, Ok(Position::ZERO));
    });
}

#[test]
fn a_read_waits_for_no_append_that_is_on_its_way_to_the_disks() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        cluster.use_a_quick_network();
        [3, 4, 5].into_iter().for_each(|node| cluster.machine(node).set_disk_hung(true));
        drop(cluster.log(1).append_async("on n1 and n2 only".into()));
        cluster.sim.sleep(ms(50)).await;
        for node in [1, 2] {
            let began = cluster.sim.elapsed();
            assert_eq!(cluster.log(node).barrier().await, Ok(end));
            assert!(cluster.sim.elapsed() - began < ms(10));
        }
    });
}

#[test]
fn a_round_asks_a_bare_majority_and_others_only_if_one_is_late() {
    simulate(&["native.tail_hedged"], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        cluster.use_a_quick_network();
        cluster.sim.sleep(ms(100)).await;
        let hedges_of_a_round = async || {
            let (began, hedged) = (cluster.sim.elapsed(), cluster.sim.marked("native.tail_hedged"));
            assert_eq!(cluster.log(1).barrier().await, Ok(end));
            assert!(cluster.sim.elapsed() - began < ms(3));
            cluster.sim.marked("native.tail_hedged") - hedged
        };
        assert_eq!(hedges_of_a_round().await, 0);
        cluster.machine(2).pause();
        assert_eq!(hedges_of_a_round().await, 2);
        assert_eq!(hedges_of_a_round().await, 0, "it asks the paused server again");
    });
}

#[test]
fn over_a_long_round_trip_few_rounds_ask_more_than_a_bare_majority() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        cluster.delay(&[2, 3, 4, 5], 1, ms(3));
        cluster.sim.sleep(ms(100)).await;
        for _ in 0..100 {
            cluster.log(1).barrier().await.unwrap();
        }
        assert!(cluster.sim.marked("native.tail_hedged") <= 4);
    });
}

#[test]
fn a_server_that_slows_down_little_by_little_is_left_out() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        cluster.delay(&[2, 3, 4, 5], 1, ms(3));
        cluster.sim.sleep(ms(100)).await;
        for round in 0..400 {
            cluster.delay(&[2, 3], 1, ms(3) + ms(round) / 10);
            let began = cluster.sim.elapsed();
            cluster.log(1).barrier().await.unwrap();
            assert!(cluster.sim.elapsed() - began < ms(15));
        }
    });
}

#[test]
fn slow_rounds_overlap_and_do_not_grow_with_reads() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        cluster.delay(&[2, 3, 4, 5], 1, ms(40));
        cluster.sim.sleep(ms(100)).await;
        cluster.log(1).barrier().await.unwrap();
        let read_after = async |pause| {
            cluster.sim.sleep(pause).await;
            let began = cluster.sim.elapsed();
            cluster.log(1).barrier().await.unwrap();
            cluster.sim.elapsed() - began
        };
        let times = join_all((0..2000).map(|read| read_after(ms(read) / 5))).await;
        assert!(times.iter().all(|time| *time < ms(55)), "{:?}", times.iter().max());
        let metrics = cluster.node(1).peers.host().metrics().render();
        let counter = "stratum_log_barrier_rounds_total{log=\"s1\"} ";
        let rounds = metrics.lines().find_map(|line| line.strip_prefix(counter)).unwrap();
        assert!(rounds.parse::<u32>().unwrap() <= 45, "{rounds}");
    });
}

#[test]
fn late_replies_do_not_confirm_a_sequencer_that_was_sealed_unawares() {
    simulate(&[], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        let (sequencer, sealer) = (cluster.loglet(1, &config), cluster.loglet(2, &config));
        cluster.delay(&[2, 3, 4, 5], 1, ms(300));
        let early = cluster.on(1, {
            let sequencer = sequencer.clone();
            async move { sequencer.check_tail().await }
        });
        cluster.sim.sleep(ms(20)).await;
        sealer.seal(None).await.unwrap();
        assert!(sequencer.check_tail().await.is_err());
        assert!(early.await.unwrap().is_ok());
    });
}

#[test]
fn a_barrier_that_saw_a_record_which_a_seal_cut_off_is_still_readable() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        cluster.cut(&[1], &[3, 4, 5]);
        drop(cluster.log(1).append_async("on n1 and n2 only".into()));
        cluster.sim.sleep(ms(20)).await;
        cluster.machine(1).kill();
        cluster.delay(&[2], 3, ms(100));
        let barrier = cluster.log(2).barrier().await.unwrap();
        assert!(end <= barrier && barrier <= cluster.log(2).committed());
    });
}

#[test]
fn a_barrier_rides_out_a_failover_and_fails_without_a_majority() {
    simulate(&["log.barrier_started_over"], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        cluster.loglet(3, &cluster.log(3).chain().live().config).seal(None).await.unwrap();
        assert_eq!(cluster.log(2).barrier().await, Ok(end));

        [3, 4, 5].into_iter().for_each(|node| cluster.machine(node).pause());
        let began = cluster.sim.elapsed();
        let refusal = cluster.log(1).barrier().await.unwrap_err();
        assert!(refusal.0.ends_with("awaiting n3, n4, n5"), "{refusal}");
        assert!(cluster.sim.elapsed() - began < ms(2000));
    });
}
