//! A barrier is never stale, and never hangs.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use stratum_log::{LogletId, LogletProvider, Offset};
use stratum_loglets::{Loglets, native};
use stratum_types::{LogId, Position};

use crate::cluster::{Cluster, FIVE, Node, ms, segment, simulate};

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

/// How many messages of questions so many barriers on `node` send, one after another, and how many
/// of those are hedges.
async fn questions_of(cluster: &Cluster, node: u32, barriers: usize) -> [u64; 2] {
    let count = || ["native.questions_sent", "native.tail_hedged"].map(|it| cluster.sim.marked(it));
    let before = count();
    for _ in 0..barriers {
        cluster.log(node).barrier().await.unwrap();
    }
    [0, 1].map(|it| count()[it] - before[it])
}

#[test]
fn one_message_asks_about_all_logs_and_a_seal_fails_only_its_own() {
    simulate(&[], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        cluster.use_a_quick_network();
        let open = |node, log| {
            let id = LogletId { log: LogId(log), ..segment(0) };
            cluster.node(node).loglets.open(id, &config).unwrap()
        };
        let loglets = Vec::from_iter((1..=20).map(|log| open(3, log)));
        let check_all = || {
            let loglets = loglets.clone();
            cluster.on(3, async move { join_all(loglets.iter().map(|it| it.check_tail())).await })
        };
        check_all().await.unwrap();
        cluster.sim.sleep(ms(100)).await;
        let before = cluster.sim.marked("native.questions_sent");
        assert_eq!(check_all().await.unwrap(), vec![Ok(Offset::ZERO); 20]);
        assert_eq!(cluster.sim.marked("native.questions_sent") - before, 2);

        cluster.cut(&[2], &[3]);
        open(2, 7).seal(None).await.unwrap();
        let checks = check_all().await.unwrap();
        let refused = Vec::from_iter((1..).zip(checks).filter(|it| it.1.is_err()).map(|it| it.0));
        assert_eq!(refused, [7]);
    });
}

#[test]
fn a_long_way_is_learnt_and_then_takes_no_hedges() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        cluster.delay(&[2, 3, 4, 5], 1, ms(5));
        questions_of(cluster, 1, 30).await;
        assert_eq!(questions_of(cluster, 1, 100).await, [200, 0]);
    });
}

#[test]
fn a_busy_sequencer_asks_a_spare_server_if_answers_take_a_turn() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        for (delay, asked) in [(ms(0), 2), (ms(1) / 2, 3)] {
            cluster.delay(&[2, 3, 4, 5], 1, delay);
            questions_of(cluster, 1, 6000).await;
            let [questions, hedges] = questions_of(cluster, 1, 100).await;
            // Each of the others may be timed again once.
            assert!((100 * asked..=100 * asked + 2).contains(&questions), "{questions}");
            assert_eq!(hedges, 0);
        }
    });
}

#[test]
fn far_servers_are_passed_by_until_they_are_near_again() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.use_a_quick_network();
        let time_of_100 = async || {
            let began = cluster.sim.elapsed();
            questions_of(cluster, 1, 100).await;
            cluster.sim.elapsed() - began
        };
        for (far, near) in [([2, 3], [4, 5]), ([4, 5], [2, 3])] {
            cluster.delay(&far, 1, ms(3));
            cluster.delay(&near, 1, ms(0));
            questions_of(cluster, 1, 3000).await;
            assert!(time_of_100().await < ms(30));
        }
    });
}

#[test]
fn questions_that_were_lost_are_repeated() {
    simulate(&[], async |cluster| {
        let config = cluster.plan(native::KIND, &FIVE).await;
        let loglet = cluster.loglet(1, &config);
        loglet.check_tail().await.unwrap();
        let deaf = [2, 3, 4].map(|node| cluster.node(node).peers.on(|_, _: Swallowed| {}));
        let checking = cluster.on(1, async move { loglet.check_tail().await });
        cluster.sim.sleep(ms(100)).await;
        drop(deaf);
        let Node { peers, storage, .. } = cluster.node(2);
        let _answering = Loglets::start(peers, storage, Default::default());
        assert_eq!(checking.await.unwrap(), Ok(Offset::ZERO));
    });
}

/// Takes the place of the real questions.
#[derive(serde::Serialize, serde::Deserialize)]
struct Swallowed {
    round: u64,
    loglets: Vec<LogletId>,
}

impl stratum_net::Message for Swallowed {
    const NAME: &'static str = "native.questions";
}

#[test]
fn the_rounds_of_the_last_format_send_no_new_message_and_work_beside_the_new() {
    simulate(&[], async |cluster| {
        cluster.has_legacy_read_rounds.store(true, Relaxed);
        cluster.found_five().await;
        let end = cluster.append(1, 3).await;
        assert_eq!(cluster.log(4).barrier().await, Ok(end));
        assert_eq!(cluster.sim.marked("native.questions_sent"), 0);

        cluster.node(5).loglets.start_sharing_read_rounds();
        cluster.loglet(3, &cluster.log(3).chain().live().config).seal(None).await.unwrap();
        let end = cluster.append(2, 1).await;
        for node in [4, 5] {
            assert_eq!(cluster.log(node).barrier().await, Ok(end));
        }
        assert!(cluster.sim.marked("native.questions_sent") > 0);
    });
}
