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
  - interval: 1m
    input_series:
      - {series: 'stratum_backup_running{cluster="k", instance="a"}', values: 1x9 0x70}
      - {series: 'stratum_call_seconds_bucket{cluster="k", database="table", table="t", kind="read", le="0.02"}', values: 0+600x20 12000x20}
      - {series: 'stratum_call_seconds_bucket{cluster="k", database="table", table="t", kind="read", le="0.16"}', values: 0+600x40}
      - {series: 'stratum_call_seconds_bucket{cluster="k", database="table", table="t", kind="read", le="+Inf"}', values: 0+600x40}
      - {series: 'stratum_call_seconds_count{cluster="k", database="table", table="t", kind="read"}', values: 0+600x40}
    alert_rule_test:
      - {eval_time: 60m, alertname: StratumNoBackup}
      - eval_time: 75m
        alertname: StratumNoBackup
        exp_alerts:
          - exp_labels: {cluster: k, severity: warning}
            exp_annotations: {summary: The cluster is not being backed up, description: "Run `stratum backup start`."}
      - {eval_time: 20m, alertname: StratumCallsSlow}
      - eval_time: 35m
        alertname: StratumCallsSlow
        exp_alerts:
          - exp_labels: {cluster: k, database: table, table: t, kind: read, severity: warning}
            exp_annotations:
              summary: The p99 of each read of table t is over 80 ms
              description: "Look for a busy client or key with `stratum top`."
