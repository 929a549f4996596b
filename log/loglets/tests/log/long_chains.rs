//! A log that is never trimmed, whose chain grows towards the size of a register.

use serde::Serialize;
use stratum_log::{Chain, Change, MetaStore, REGISTER_BYTES_MAX, Segment, chain_key};
use stratum_types::wire;

use crate::cluster::{Cluster, FIVE, LOG, simulate_seeds};

/// The stored form of a chain, with all else zero.
#[derive(Serialize)]
struct Untrimmed {
    segments: Vec<Segment>,
}

/// A long reason makes one segment as large as hundreds.
async fn seal(cluster: &Cluster) -> Result<(), String> {
    cluster.append(2, 1).await;
    let change = Change::because("x".repeat(100_000));
    cluster.log(2).reconfigure(change).await.map_err(|why| why.0)
}

#[test]
fn a_seal_that_can_wait_is_refused_while_there_is_room_for_failovers() {
    simulate_seeds(2, &[], async |cluster| {
        cluster.found_five().await;
        for _ in 0..5 {
            seal(cluster).await.unwrap();
        }
        assert!(seal(cluster).await.unwrap_err().contains("trim"));
        let sequencer = cluster.log(2).chain().live().config.sequencer.unwrap().0;
        cluster.start(&[sequencer]).await;
        let end = cluster.append(2, 1).await;
        cluster.check(&FIVE).await;
        cluster.log(2).trim(end).await.unwrap();
        seal(cluster).await.unwrap();
    });
}

/// As an earlier release could leave it.
#[test]
fn a_full_chain_makes_room_for_a_failover() {
    simulate_seeds(2, &[], async |cluster| {
        cluster.found_five().await;
        cluster.append(2, 3).await;
        let (key, short) = (chain_key(LOG), cluster.log(2).chain());
        let reason = "x".repeat(REGISTER_BYTES_MAX - 10 - short.encode().len());
        let segments = vec![Segment { reason, ..short.live().clone() }];
        let chain = Chain::decode(&wire::encode(&Untrimmed { segments })).unwrap();
        let version = cluster.meta.read(&key).await.unwrap().version;
        cluster.meta.swap(&key, version, chain.encode()).await.unwrap();
        cluster.eventually("it is full", || *cluster.log(2).chain() == chain).await;
        assert!(cluster.log(2).check_room().unwrap_err().0.contains("trim"));

        cluster.start(&[1]).await;
        cluster.append(2, 1).await;
        cluster.check(&FIVE).await;
        assert_eq!(cluster.log(2).check_room(), Ok(()));
    });
}
