//! Every kept entry has its copies, through damage, moves and trims.

use stratum_log::{Change, Offset, Trimmed};
use stratum_types::Position;

use crate::cluster::{Cluster, FIVE, LOG, ms, nodes, records, segment, simulate, simulate_seeds};

async fn move_to(cluster: &Cluster, servers: &[u32]) {
    let change = Change { servers: Some(nodes(servers)), ..Change::because("a move") };
    cluster.log(servers[0]).reconfigure(change).await.unwrap();
}

#[test]
fn a_log_moves_under_load_and_the_old_servers_free_their_copies() {
    simulate(&["copies.released", "copies.read_from_peer"], async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6, 7, 8]).await;
        cluster.append(1, 50).await;
        let appending = cluster.append_paced(2, 50, 16, ms(1));
        tokio::join!(biased; appending, move_to(cluster, &[6, 7, 8]));
        cluster.sim.sleep(ms(2000)).await;
        assert_eq!(cluster.census(1).await, (0, 100));
        assert_eq!(cluster.census(7).await, (100, 0));
        cluster.check(&[1, 6]).await;

        move_to(cluster, &[1, 2, 3]).await;
        cluster.settle(&[1, 2, 3]).await;
        assert_eq!(cluster.census(1).await, (100, 0));
    });
}

#[test]
fn old_servers_keep_their_copies_until_every_new_one_has_its_own() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6, 7]).await;
        cluster.append(1, 20).await;
        move_to(cluster, &[6, 7, 8]).await;
        cluster.sim.sleep(ms(3000)).await;
        assert_eq!(cluster.census(1).await, (20, 0));
        cluster.start(&[8]).await;
        cluster.sim.sleep(ms(3000)).await;
        assert_eq!(cluster.census(1).await, (0, 20));
    });
}

#[test]
fn a_copy_that_has_not_reached_the_disk_frees_no_other() {
    simulate(&["copies.released"], async |cluster| {
        cluster.found_five().await;
        cluster.machine(5).set_disk_latency(ms(5000)..ms(5001));
        cluster.append(1, 20).await;
        move_to(cluster, &[5]).await;
        cluster.sim.sleep(ms(2000)).await;
        assert_eq!(cluster.census(1).await, (20, 0));
        cluster.machine(5).set_disk_latency(ms(1)..ms(2));
        cluster.sim.sleep(ms(8000)).await;
        assert_eq!(cluster.census(1).await, (0, 20));
    });
}

#[test]
fn an_idle_log_that_moves_twice_can_still_find_its_entries() {
    simulate(&["copies.released"], async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6, 7, 8, 9]).await;
        cluster.append(1, 20).await;
        for servers in [[6, 7], [8, 9]] {
            move_to(cluster, &servers).await;
            cluster.sim.sleep(ms(2000)).await;
        }
        (1..=7).for_each(|node| cluster.machine(node).wipe());
        cluster.check(&[8, 9]).await;
    });
}

#[test]
fn a_damaged_record_is_read_from_a_peer_and_written_again() {
    simulate_seeds(2, &["copies.backfilled"], async |cluster| {
        cluster.found_five().await;
        cluster.append_paced(1, 20, 1000, ms(10)).await;
        cluster.sim.sleep(ms(6000)).await;
        cluster.machine(3).lose_power();
        let files = cluster.machine(3).files();
        let (file, _) = files.iter().find(|(_, bytes)| *bytes > 100_000).unwrap();
        cluster.machine(3).flip_bit(file, 10_000);
        cluster.start(&[3]).await;
        cluster.check(&[3]).await;
        cluster.sim.sleep(ms(1000)).await;
        assert_eq!(cluster.census(3).await, (20, 0));
    });
}

#[test]
fn a_trim_stops_at_what_is_committed_and_frees_every_server() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let log = cluster.log(2);
        for _ in 0..3 {
            cluster.append(2, 10).await;
            log.reconfigure(Change::because("a test")).await.unwrap();
        }
        log.trim(Position(15)).await.unwrap();
        assert_eq!(log.read(Position(14), 100).await, Err(Trimmed { first_kept: Position(15) }));
        cluster.sim.sleep(ms(3000)).await;
        for node in FIVE {
            let trimmed = |number| cluster.node(node).storage.summary(segment(number)).trimmed;
            assert_eq!([0, 1, 2].map(trimmed), [Offset::MAX, Offset(5), Offset::ZERO]);
        }
        cluster.check(&FIVE).await;

        log.trim(Position::MAX).await.unwrap();
        assert_eq!((log.trimmed(), log.chain().segments().len()), (Position(30), 1));
        assert_eq!(cluster.append(3, 5).await, Position(35));
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_long_read_from_peers_comes_in_parts_that_leave_out_no_record() {
    simulate_seeds(5, &["copies.fetched_in_parts"], async |cluster| {
        cluster.found_five().await;
        cluster.boot(&[6]).await;
        cluster.use_a_quick_network();
        let config = cluster.log(1).chain().live().config.clone();
        let (sequencer, reader) = (cluster.loglet(1, &config), cluster.loglet(6, &config));
        let mut written = records(9, 0..400);
        for (record, number) in written.iter_mut().zip(1..) {
            record.payload = vec![0; cluster.sim.below(100_000) as usize].into();
            sequencer.append(vec![record.clone()]);
            cluster
                .eventually("it commits", || cluster.log(1).committed() == Position(number))
                .await;
        }
        let mut read = Vec::new();
        while read.len() < written.len() {
            let run = reader.read(Offset(read.len() as u64)..Offset(400), 4 << 20).await.unwrap();
            assert!(run.iter().map(|it| it.payload.len()).sum::<usize>() <= 4 << 20);
            read.extend(run);
        }
        assert!(read == written);
    });
}

#[test]
fn a_node_that_holds_no_records_fetches_each_once_for_its_appender_and_its_reader() {
    simulate(&["native.fetch_shared"], async |cluster| {
        cluster.found_five().await;
        cluster.start(&[6]).await;
        let before = cluster.sim.marked("copies.read_from_peer");
        for _ in 0..20 {
            let position = cluster.log(6).append_async("entry".into()).await.unwrap();
            assert_eq!(cluster.log(6).read(position, 1 << 20).await.unwrap(), ["entry"]);
        }
        assert_eq!(cluster.sim.marked("copies.read_from_peer") - before, 20);
    });
}

#[test]
fn a_reader_whose_holders_are_all_slow_does_not_fetch_everything_twice() {
    simulate(&["copies.read_from_peer"], async |cluster| {
        cluster.found_five().await;
        cluster.append(1, 20).await;
        cluster.boot(&[6]).await;
        cluster.use_a_quick_network();
        cluster.delay(&FIVE, 6, ms(130));
        let loglet = cluster.loglet(6, &cluster.log(1).chain().live().config);
        cluster.sim.sleep(ms(2000)).await;
        loglet.read(Offset(0)..Offset(1), 1).await.unwrap();
        let late_before = cluster.sim.marked("copies.fetch_late");
        for offset in 0..20 {
            assert_eq!(loglet.read(Offset(offset)..Offset(offset + 1), 1).await.unwrap().len(), 1);
        }
        assert_eq!(cluster.sim.marked("copies.fetch_late"), late_before);
    });
}

#[test]
fn a_node_with_an_old_chain_is_not_told_that_a_trimmed_segment_goes_on() {
    simulate(&["native.commit_polled"], async |cluster| {
        cluster.found_five().await;
        let old = cluster.log(1).chain().live().config.clone();
        cluster.append(1, 5).await;
        cluster.log(1).reconfigure(Change::because("a test")).await.unwrap();
        let end = cluster.append(1, 5).await;
        cluster.log(1).trim(end).await.unwrap();
        cluster.sim.sleep(ms(3000)).await;

        cluster.boot(&[6]).await;
        let stale = cluster.loglet(6, &old);
        cluster.sim.sleep(ms(6000)).await;
        assert!(*stale.committed().borrow() <= Offset(5));
        assert!(stale.check_tail().await.is_err());
    });
}

#[test]
fn an_erased_log_takes_no_more_records_and_a_late_seal_still_finds_its_true_end() {
    simulate(&["native.sequencer_vouched"], async |cluster| {
        cluster.found_five().await;
        let last = cluster.append(1, 20).await;
        for node in FIVE {
            assert!(cluster.node(node).loglets.erase(LOG).await);
            assert!(cluster.node(node).loglets.holdings().is_empty());
        }
        let config = cluster.log(5).chain().first().config.clone();
        let end = cluster.soon(cluster.loglet(5, &config).seal(None)).await.unwrap();
        assert!(end.0 >= last.0, "the log ends at {end}, though {last} was confirmed");
        let appending = cluster.log(5).append_async("late".into());
        assert!(!matches!(cluster.sim.host().timeout(ms(3000), appending).await, Ok(Ok(_))));
    });
}
