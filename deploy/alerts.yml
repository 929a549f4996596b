# Alerts for Prometheus. What can befall many nodes at once is counted, so that a lost zone is one alert.
groups:
  - name: stratum
    rules:
      - alert: StratumShardDown
        expr: max by (cluster) (stratum_cluster_shards) - sum by (cluster) (max by (cluster, shard) (stratum_shard_serving)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are served by no node"
          description: "`stratum status` says why. See docs/runbook.md#a-shard-that-has-stalled."
      - alert: StratumEntryStuck
        expr: max by (cluster, shard, layer) (stratum_stuck_entry) >= 0
        labels: {severity: critical}
        annotations:
          summary: 'Entry {{ $value | printf "%.0f" }} of {{ $labels.shard }} panics or hangs in {{ $labels.layer }}'
          description: "See docs/runbook.md#a-stuck-entry."
      - alert: StratumMetaStoreDown
        expr: max by (cluster) (stratum_meta_caught_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node hears the MetaStore, so no shard can fail over"
          description: "See docs/runbook.md#a-lost-majority."
      - alert: StratumClusterUnreachable
        expr: max by (cluster) (up{job="stratum"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node can be scraped"
          description: "Either all are down, or Prometheus's certificate or rights are wrong."
      - alert: StratumCannotWrite
        expr: stratum_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log"
          description: "See docs/runbook.md#a-full-disk."
      - alert: StratumEntriesLost
        expr: stratum_shards_with_lost_entries > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds acknowledged writes that the cluster has lost"
          description: "See docs/runbook.md#lost-entries."
      - alert: StratumNodesDown
        expr: count by (cluster) (up{job="stratum"} == 0)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes do not answer"
          description: "See docs/runbook.md#a-lost-node."
      - alert: StratumShardsImpaired
        expr: count by (cluster) (stratum_shards_impaired > 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have long awaited something for a shard"
          description: "`stratum status` says what."
      - alert: StratumOutOfDiskSpace
        expr: count by (cluster) (max_over_time(stratum_shards_disk_full[2m]) > 0)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes have a shard that refuses writes for want of disk space"
          description: "See docs/runbook.md#a-full-disk."
      - alert: StratumDiskNearlyFull
        expr: stratum_disk_spare_bytes / stratum_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          description: "See docs/runbook.md#a-full-disk."
      - alert: StratumDiskFillingFast
        expr: predict_linear(stratum_disk_spare_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within four hours"
          description: "See docs/runbook.md#a-full-disk."
      - alert: StratumDiskSlow
        expr: rate(stratum_storage_commit_seconds_sum[5m]) / rate(stratum_storage_commit_seconds_count[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync its log"
          description: "Look at its disk, or drain it."
      - alert: StratumDiskDamaged
        expr: increase(stratum_storage_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its log files"
          description: "It fetches those records again. Drain it, and replace the disk."
      - alert: StratumReplicaLagging
        expr: stratum_replica_lag_seconds >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is {{ $value }} s behind"
          description: "Look at its disk and CPU, or split the shard."
      - alert: StratumBackupLate
        expr: max by (cluster) (stratum_backup_delay_seconds) > 120
        labels: {severity: warning}
        annotations:
          summary: "The backup is {{ $value }} s behind its schedule"
          description: "The log is kept for it for five to ten minutes. Run `stratum backup status`."
      - alert: StratumNoBackup
        expr: max by (cluster) (stratum_backup_running) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster is not being backed up"
          description: "Run `stratum backup start`."
      - alert: StratumCallsSlow
        expr: >-
          histogram_quantile(0.99, sum by (le, cluster, database, table, kind) (rate(stratum_call_seconds_bucket[5m]))) > 0.08
          and sum by (cluster, database, table, kind) (rate(stratum_call_seconds_count[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of each {{ $labels.kind }} of {{ $labels.database }} {{ $labels.table }} is over 80 ms"
          description: "Look for a busy client or key with `stratum top`."
      - alert: StratumOverloaded
        expr: sum by (cluster) (rate(stratum_table_shed_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} calls a second are refused as overloaded"
          description: "Add nodes, or split the busiest shard."
      - alert: StratumMetaStoreStalled
        expr: stratum_meta_stalled == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes no part in the MetaStore, or cannot change its members"
          description: "See docs/runbook.md#a-metastore-that-is-held-up."
      - alert: StratumMetaStoreUnstable
        expr: max by (cluster) (changes(stratum_meta_term[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The MetaStore keeps electing leaders"
          description: "Unless you are restarting nodes, look at its members' network and disks."
      - alert: StratumCertificateExpiring
        expr: stratum_certificate_expiry_seconds - time() < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: "Renew it with `stratum certs node`. No restart is needed."
