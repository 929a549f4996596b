use std::time::Duration;

use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::observe::Observe;
use stratum_stack::Stack;
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_types::NodeId;

fn assert_shows(shard: &TestShard, node: u32, lines: &[&str]) {
    let page = shard.database::<Counters>(node).host().metrics().render();
    for line in lines {
        assert!(page.lines().any(|shown| shown == *line), "n{node} lacks {line}:\n{page}");
    }
}

#[test]
fn it_counts_and_times_every_level_and_shows_who_lags() {
    let sim = Sim::new(0);
    sim.run(async {
        let stack =
            |parts| Stack::over(parts).layer(Observe::new).layer(Batching::new).serve(Counters);
        let shard = TestShard::start(&sim, 3, stack).await;
        shard.log.set_cut_off(NodeId(3), true);
        let counters = shard.database::<Counters>(1);
        for _ in 0..2 {
            let add = |counter| counters.propose(&Add { counter, amount: 1 }).into_future();
            join_all((0..10).map(add)).await;
        }
        sim.sleep(Duration::from_secs(10)).await;
        assert_shows(&shard, 1, &[r#"stratum_entry_seconds_count{shard="s1"} 2"#]);
        let everywhere = [
            r#"stratum_layer_applied_total{shard="s1",layer="batching"} 2"#,
            r#"stratum_layer_applied_total{shard="s1",layer="counters"} 20"#,
            r#"stratum_layer_apply_seconds_count{shard="s1",layer="counters"} 1"#,
            r#"stratum_replica_applied{shard="s1"} 2"#,
            r#"stratum_replica_lag{shard="s1"} 0"#,
        ];
        assert_shows(&shard, 2, &everywhere);
        assert_shows(&shard, 3, &[r#"stratum_replica_lag{shard="s1"} 2"#]);
    });
}
