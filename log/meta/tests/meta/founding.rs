use std::sync::Arc;

use bytes::Bytes;
use stratum_log::Version;
use stratum_meta::{AdminError, Meta};

use crate::cluster::{for_seeds, ids, millis};

async fn found(meta: Arc<Meta>, members: u32, value: &'static str) -> Result<(), AdminError> {
    meta.found(ids(1..=members), vec![("first".into(), Bytes::from(value))]).await
}

#[test]
fn a_store_of_any_size_is_founded_from_any_node_and_survives_a_loss_of_power() {
    for members in 1..=5 {
        for_seeds(0..5, 6, async |cluster| {
            cluster.on(6, |meta| found(meta, members, "a")).await.unwrap();
            (1..=6).for_each(|node| cluster.machine(node).lose_power());
            for node in 1..=6 {
                cluster.boot(node).await;
            }
            cluster.until_caught_up(1..=6).await;
            let first = cluster.read(6, "first").await.unwrap();
            assert_eq!((first.version, first.value), (Version(1), "a".into()));
            assert_eq!(cluster.status(6).members, ids(1..=members));
            assert!((1..=6).all(|node| cluster.status(node).voting == (node <= members)));
        });
    }
}

#[test]
fn empty_nodes_never_found_by_themselves() {
    for_seeds(0..2, 5, async |cluster| {
        cluster.found(5).await;
        for node in 1..=5 {
            cluster.machine(node).wipe();
        }
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(60_000)).await;
        assert!(cluster.read(1, "first").await.is_err());
        assert!(cluster.status(1).awaiting.unwrap().contains("founding"));
    });
}

#[test]
fn founding_needs_every_member_to_answer_that_it_is_empty() {
    for_seeds(0..5, 5, async |cluster| {
        cluster.machine(5).kill();
        let absent = cluster.on(1, |meta| found(meta, 5, "a")).await;
        assert!(matches!(absent, Err(AdminError::Absent(_))));

        cluster.on(1, |meta| found(meta, 3, "b")).await.unwrap();
        cluster.on(2, |meta| found(meta, 3, "b")).await.unwrap();
        cluster.machine(1).wipe();
        cluster.boot(1).await;
        let again = cluster.on(1, |meta| found(meta, 4, "c")).await;
        assert!(matches!(again, Err(AdminError::AlreadyFounded(_))));
        assert_eq!(cluster.read(4, "first").await.unwrap().value, "b");
    });
}

#[test]
fn of_two_foundings_at_once_one_wins() {
    for_seeds(0..20, 5, async |cluster| {
        let (a, b) = tokio::join!(biased;
            cluster.on(2, |meta| found(meta, 5, "a")),
            cluster.on(4, |meta| found(meta, 5, "b")),
        );
        assert_ne!(a.is_ok(), b.is_ok());
        assert_eq!(
            cluster.read(3, "first").await.unwrap().value,
            if a.is_ok() { "a" } else { "b" }
        );
    });
}

#[test]
fn founding_can_be_retried_after_a_loss_of_power_at_any_moment() {
    for_seeds(0..100, 5, async |cluster| {
        let outage = async {
            cluster.sim.sleep(cluster.sim.between(millis(0)..millis(50))).await;
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
        };
        tokio::join!(biased; cluster.try_on(3, |meta| found(meta, 5, "a")), outage);
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(100)).await;
        cluster.on(3, |meta| found(meta, 5, "a")).await.unwrap();
        assert_eq!(cluster.read(5, "first").await.unwrap().version, Version(1));
    });
}

#[test]
fn a_founding_does_not_take_the_success_of_another_on_other_nodes_for_its_own() {
    for_seeds(0..40, 4, async |cluster| {
        let found = async |node, members, value: &'static str| {
            let initial = vec![("first".into(), Bytes::from(value))];
            if cluster.on(node, async |meta| meta.found(members, initial).await).await.is_ok() {
                assert_eq!(cluster.read(node, "first").await.unwrap().value, value);
            }
        };
        tokio::join!(biased; found(3, ids(1..=3), "a"), found(4, ids(2..=4), "b"));
    });
}
