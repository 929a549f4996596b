//! A log that grows so fast that its servers pass it on to each other.

use crate::cluster::{Cluster, FIVE, ms, simulate};

/// Appends 1 MB a second, where half of that is a flood.
async fn flood(cluster: &Cluster, millis: usize) {
    cluster.append_paced(1, millis, 1000, ms(1)).await;
}

async fn found(cluster: &Cluster) {
    cluster.settings.lock().relay_above_lag = ms(0);
    cluster.settings.lock().relay_above_bytes_per_second = 500_000;
    cluster.found_five().await;
}

/// A flood is 125,000 bytes in a quarter second, and a record weighs 48 more than its payload.
#[test]
fn a_moderate_load_with_large_entries_is_not_relayed() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        cluster.append_paced(1, 1000, 300, ms(1)).await;
        // Those two loads together would be one.
        cluster.sim.sleep(ms(250)).await;
        cluster.append_paced(1, 3, 40_000, ms(300)).await;
        let large = cluster.append_paced(1, 3, 40_000, ms(300));
        tokio::join!(biased; cluster.append_paced(1, 1000, 252, ms(1)), large);
        assert_eq!(cluster.sim.marked("native.store_relayed"), 0);
    });
}

#[test]
fn a_flood_is_relayed_only_once_the_links_lag() {
    simulate(&[], async |cluster| {
        cluster.settings.lock().relay_above_bytes_per_second = 500_000;
        cluster.found_five().await;
        cluster.delay(&[1], 2, ms(30));
        flood(cluster, 600).await;
        assert_eq!(cluster.sim.marked("native.store_relayed"), 0);
        [3, 4].into_iter().for_each(|to| cluster.delay(&[1], to, ms(30)));
        flood(cluster, 600).await;
        assert_ne!(cluster.sim.marked("native.store_relayed"), 0);
    });
}

#[test]
fn floods_come_and_go_over_uneven_routes_with_nothing_sent_twice() {
    simulate(&["native.store_relayed", "native.store_awaited_its_turn"], async |cluster| {
        found(cluster).await;
        cluster.delay(&[2], 3, ms(25));
        cluster.delay(&[1, 4], 5, ms(10));
        for _ in 0..2 {
            flood(cluster, 500).await;
            cluster.append_paced(1, 500, 16, ms(5)).await;
            let relayed = cluster.sim.marked("native.store_relayed");
            cluster.append_paced(1, 20, 16, ms(5)).await;
            assert_eq!(cluster.sim.marked("native.store_relayed"), relayed);
        }
        cluster.sim.sleep(ms(100)).await;
        for path in ["native.stores_sent_again", "copies.read_from_peer", "copies.backfilled"] {
            assert_eq!(cluster.sim.marked(path), 0, "{path}");
        }
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_relay_that_fails_holds_the_log_up_briefly_and_causes_no_seal() {
    let harms: [fn(&Cluster); 4] = [
        |cluster| cluster.machine(5).kill(),
        |cluster| cluster.machine(5).pause(),
        |cluster| cluster.cut(&[5], &[2, 3, 4]),
        |cluster| [2, 3, 4].into_iter().for_each(|to| cluster.delay(&[5], to, ms(400))),
    ];
    for harm in harms {
        simulate(&["native.store_relayed"], async |cluster| {
            found(cluster).await;
            let segment = cluster.log(1).status().segment;
            let watching = async {
                cluster.sim.sleep(ms(400)).await;
                harm(cluster);
                for _ in 0..20 {
                    let start = cluster.sim.elapsed();
                    cluster.append(1, 1).await;
                    assert!(cluster.sim.elapsed() - start < ms(250));
                    cluster.sim.sleep(ms(20)).await;
                }
            };
            tokio::join!(biased; flood(cluster, 1200), watching);
            assert_eq!(cluster.log(1).status().segment, segment);
            cluster.check(&[1, 2, 3, 4]).await;
        });
    }
}
