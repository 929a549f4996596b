# For `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="stratum", cluster="k", instance="a"}', values: 1x20}
      - {series: 'up{job="stratum", cluster="k", instance="b"}', values: 1 0 0 1x5 0x12}
      - {series: 'up{job="stratum", cluster="k", instance="c"}', values: 1x8 0x12}
      - {series: 'stratum_disk_spare_bytes{instance="a"}', values: 50x9 10x10}
      - {series: 'stratum_disk_size_bytes{instance="a"}', values: 100x20}
      - {series: 'stratum_shards_disk_full{cluster="k", instance="a"}', values: 0x14 1 0x5}
      - {series: 'stratum_stuck_entry{cluster="k", instance="a", shard="s2", layer="kv"}', values: -1x9 1234567x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: StratumOutOfDiskSpace}
      - eval_time: 16m
        alertname: StratumOutOfDiskSpace
        exp_alerts:
          - exp_labels: {cluster: k, severity: critical}
            exp_annotations:
              summary: 1 nodes have a shard that refuses writes for want of disk space
              description: "See docs/runbook.md#a-full-disk."
      - {eval_time: 9m, alertname: StratumEntryStuck}
      - eval_time: 10m
        alertname: StratumEntryStuck
        exp_alerts:
          - exp_labels: {cluster: k, shard: s2, layer: kv, severity: critical}
            exp_annotations: {summary: Entry 1234567 of s2 panics or hangs in kv, description: "See docs/runbook.md#a-stuck-entry."}
      - {eval_time: 2m, alertname: StratumNodesDown} # a restart is no alert
      - {eval_time: 9m, alertname: StratumDiskNearlyFull}
      - {eval_time: 18m, alertname: StratumClusterUnreachable}
      - eval_time: 18m
        alertname: StratumNodesDown
        exp_alerts:
          - exp_labels: {cluster: k, severity: warning}
            exp_annotations: {summary: 2 nodes do not answer, description: "See docs/runbook.md#a-lost-node."}
      - eval_time: 18m
        alertname: StratumDiskNearlyFull
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a has 10% of its disk left, description: "See docs/runbook.md#a-full-disk."}
  - interval: 1m
    input_series: # s1 moves from a to b; s2 stalls; the only node of s3 dies
      - {series: 'stratum_cluster_shards{cluster="k", instance="a"}', values: 3x20}
      - {series: 'stratum_shard_serving{cluster="k", instance="a", shard="s1"}', values: 1x4 0x15}
      - {series: 'stratum_shard_serving{cluster="k", instance="b", shard="s1"}', values: 0x3 1x16}
      - {series: 'stratum_shard_serving{cluster="k", instance="a", shard="s2"}', values: 1x9 0x10}
      - {series: 'stratum_shard_serving{cluster="k", instance="c", shard="s3"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: StratumShardDown}
      - {eval_time: 8m, alertname: StratumShardDown}
      - eval_time: 12m
        alertname: StratumShardDown
        exp_alerts:
          - exp_labels: {cluster: k, severity: critical}
            exp_annotations: {summary: 2 shards are served by no node, description: "`stratum status` says why. See docs/runbook.md#a-shard-that-has-stalled."}
