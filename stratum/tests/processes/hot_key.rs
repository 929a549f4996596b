//! That a hot key's reads reach every replica, and are still fresh there.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use stratum_client::{Client, Settings, Value};
use stratum_lab::scratch_cluster::ScratchCluster;

use crate::start;

const PATIENCE: Duration = Duration::from_secs(300);

fn calls_at_each_node(cluster: &ScratchCluster) -> Vec<u64> {
    let calls = |node| {
        let metrics = cluster.admin_at(node).get_text("/metrics").ok()?;
        let line = metrics.lines().find(|line| line.starts_with("stratum_table_calls_total"))?;
        line.rsplit(' ').next()?.parse().ok()
    };
    cluster.ids().into_iter().map(|node| calls(node).unwrap_or(0)).collect()
}

#[tokio::test]
async fn the_reads_of_a_hot_key_spread_over_the_replicas() {
    let cluster = start(3, &["--tune", "spread_reads_above=20"]);
    let frontends = cluster.ids().into_iter().map(|node| cluster.node(node).table.clone());
    let settings = Settings { deadline: PATIENCE, ..Settings::default() };
    let client = Client::with_dialer(frontends, settings, cluster.dialer()).unwrap();
    client.create_table("t", Some(1)).await.unwrap();
    let (table, began) = (client.table("t"), Instant::now());
    for round in 1.. {
        let before = calls_at_each_node(&cluster);
        table.put(("hot", ""), [("round", round)]).await.unwrap();
        let rows = try_join_all((0..900).map(|_| table.get(("hot", "")))).await.unwrap();
        assert!(rows.into_iter().all(|row| row.unwrap().columns["round"] == Value::Integer(round)));
        let after = calls_at_each_node(&cluster);
        if round > 3 && before.iter().zip(&after).all(|(before, after)| *after >= before + 200) {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "from {before:?} to {after:?} calls");
    }
}
