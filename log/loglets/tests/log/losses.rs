//! Two disks go back, and the third server that had their entries is away.

use stratum_log::{Chain, Change, LogletProvider, MetaStore, Offset, chain_key};
use stratum_types::{NodeId, Position};

use crate::cluster::{Cluster, FIVE, LOG, ms, records, segment, simulate};

const OTHERS: [u32; 4] = [2, 3, 4, 5];

/// Commits entries on n1, n2 and n3 only, and puts the disks of the last two back. With
/// `chain_too`, those entries are in a segment that the MetaStore forgets. Returns where they begin.
async fn roll_two_back(cluster: &Cluster, chain_too: bool) -> Position {
    cluster.found_five().await;
    let kept = cluster.append(1, 5).await;
    cluster.sim.sleep(ms(100)).await;
    let old = [2, 3].map(|node| (node, cluster.machine(node).copy_disk()));
    let old_chain = cluster.meta.read(&chain_key(LOG)).await.unwrap().value;
    [4, 5].into_iter().for_each(|node| cluster.machine(node).kill());
    if chain_too {
        cluster.log(1).reconfigure(Change::because("a test")).await.unwrap();
    }
    cluster.append_paced(1, 10, 16, ms(50)).await;
    cluster.machine(1).kill();
    for (node, disk) in &old {
        // A machine that stayed up would know.
        cluster.machine(*node).lose_power();
        cluster.machine(*node).restore_disk(disk);
    }
    let version = cluster.meta.read(&chain_key(LOG)).await.unwrap().version;
    cluster.meta.swap(&chain_key(LOG), version, old_chain).await.unwrap();
    cluster.sim.sleep(ms(1000)).await;
    cluster.start(&OTHERS).await;
    kept
}

/// Starts n1 as a log server, shows it the chain, and gives what it makes of that.
async fn alarm_on_return(cluster: &Cluster, chain: &Chain) -> Option<String> {
    cluster.boot(&[1]).await;
    let refusal = cluster.node(1).loglets.adopt(LOG, chain.clone().into()).err();
    cluster.sim.sleep(ms(3000)).await;
    refusal.map(|why| why.0)
}

#[test]
fn two_disks_that_go_back_as_their_machines_reboot_lose_no_entry() {
    simulate(&[], async |cluster| {
        roll_two_back(cluster, false).await;
        cluster.sim.sleep(ms(10_000)).await;
        assert!(cluster.log(2).barrier().await.is_err());
        cluster.machine(1).lose_power();
        cluster.start(&[1]).await;
        cluster.settle(&FIVE).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_server_with_entries_that_the_chain_has_lost_says_so_for_good_and_keeps_them() {
    for chain_too in [false, true] {
        simulate(&["copies.quarantined"], async |cluster| {
            cluster.give_up_from(roll_two_back(cluster, chain_too).await);
            // That makes a third lost disk.
            cluster.resume(2, &[1]).await.unwrap();
            cluster.settle(&OTHERS).await;
            let end = cluster.append(2, 30).await;
            cluster.log(2).trim(end).await.unwrap();

            let alarm = alarm_on_return(cluster, &cluster.log(2).chain()).await;
            assert!(alarm.as_ref().unwrap().contains("s1 has lost entries"), "{alarm:?}");
            // The alarm outlasts a restart, and the chain's memory of that segment.
            for _ in 0..40 {
                cluster.log(2).reconfigure(Change::because("a test")).await.unwrap();
            }
            assert_eq!(alarm_on_return(cluster, &cluster.log(2).chain()).await, alarm);
            let (lost, storage) = (segment(chain_too.into()), cluster.node(1).storage);
            let held = storage.read(lost, Offset::ZERO, Offset::MAX, usize::MAX).await;
            assert_eq!(held.len(), if chain_too { 10 } else { 15 });

            cluster.append(2, 5).await;
            cluster.machine(1).wipe();
            cluster.start(&[1]).await;
            cluster.settle(&FIVE).await;
            cluster.check(&FIVE).await;
        });
    }
}

#[test]
fn a_loss_that_an_operator_has_accepted_raises_no_alarm() {
    simulate(&[], async |cluster| {
        roll_two_back(cluster, false).await;
        let forced = Change { accept_loss: true, ..Change::because("n1 burned") };
        cluster.log(2).reconfigure(forced).await.unwrap();
        cluster.settle(&OTHERS).await;
        assert_eq!(cluster.log(2).barrier().await.unwrap().0, 5);
        assert_eq!(alarm_on_return(cluster, &cluster.log(2).chain()).await, None);
    });
}

#[test]
fn a_strangers_records_and_commit_point_have_no_say_in_a_segments_end() {
    simulate(&[], async |cluster| {
        let elsewhere = cluster.plan("native", &FIVE).await;
        cluster.loglet(1, &elsewhere).append(records(7, 0..50));
        cluster.sim.sleep(ms(500)).await;
        cluster.loglet(1, &elsewhere).append(records(7, 50..51));
        cluster.sim.sleep(ms(500)).await;
        let foreign = cluster.machine(5).copy_disk();
        FIVE.into_iter().for_each(|node| cluster.machine(node).wipe());
        cluster.sim.sleep(ms(1000)).await;

        let config = cluster.plan("native", &FIVE).await;
        assert!(config.servers.contains(&NodeId(5)));
        cluster.loglet(1, &config).append(records(0, 0..3));
        cluster.sim.sleep(ms(500)).await;
        cluster.machine(1).kill();
        cluster.machine(5).restore_disk(&foreign);
        cluster.boot(&[5]).await;
        let follower = cluster.loglet(2, &config);
        cluster.sim.sleep(ms(2000)).await;
        assert!(follower.committed().borrow().0 <= 3);

        // The stranger is the first to answer.
        cluster.delay(&[3, 4], 2, ms(50));
        let sealer = cluster.loglet(*cluster.sim.pick(&[2, 5]), &config);
        assert_eq!(sealer.seal(None).await, Ok(Offset(3)));
    });
}

#[test]
fn servers_that_all_go_back_past_the_trim_point_wait_and_say_why() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(1, 3).await;
        cluster.sim.sleep(ms(100)).await;
        let old = FIVE.map(|node| cluster.machine(node).copy_disk());
        cluster.append(1, 5).await;
        cluster.log(1).trim(Position(6)).await.unwrap();
        let is_unnoticed = cluster.sim.chance(0.5);
        for (node, disk) in FIVE.into_iter().zip(&old) {
            if is_unnoticed {
                cluster.machine(node).lose_power();
            }
            cluster.machine(node).restore_disk(disk);
        }
        cluster.start(&FIVE).await;
        cluster.sim.sleep(ms(10_000)).await;
        let why = cluster.log(2).barrier().await.unwrap_err();
        assert!(why.0.contains("have gone back to position 3"), "{why}");
    });
}
