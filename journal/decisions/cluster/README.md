# Decisions: running a cluster

- [A controller with nothing to remember](controller.md)
- [Placement by load](placement-by-load.md)
- [A budget for disks](disk-budget.md)
- [Stalled splits, and slow balancing](stalled-splits-and-slow-balancing.md)
- [A thousand nodes](a-thousand-nodes.md)
- [Five replicas, dedicated nodes, and tables that begin on few shards](five-replicas.md)
- [What quiet costs, and a saturated machine](what-quiet-costs.md)
- [The wake-ups of a thousand nodes](wake-ups-of-a-thousand-nodes.md)
- [Outages of a large cluster](outages-of-a-large-cluster.md)
- [A zone is lost, and returns](a-zone-is-lost.md)
- [Planned successors, and saved retries](planned-successors.md)
- [Quick for the dead, patient with the slow](quick-for-the-dead.md)
- [TLS and rights](tls-and-rights.md)
- [Backup as rows and log, with the archive as the only record](backup.md) (replaced in part)
- [Restore points in place of moments](restore-points.md)
- [Restoring one table into the running cluster](restoring-one-table.md)
- [Restoring what was dropped](restoring-after-a-drop.md)
- [Names for etcd's and ZooKeeper's monitoring](names-for-others-monitoring.md)
- [A backup's objects join only at equal marks](marks-in-backups.md)
- [Tokens leap to a floor that follows the clock](token-floors.md)
- [Restoring tables from their shards](restoring-tables-from-their-shards.md) (replaced)
- [When an import may resume](resuming-an-import.md)
- [Serving, by evidence of progress](serving-by-evidence.md) (replaced in part)
- [Stopping politely, and formats that can change](stopping-politely.md)
- [The console, and status in words](console.md)
- [Failing a node that makes no progress](nodes-that-make-no-progress.md)
- [Healing after a failed write](healing-after-a-failed-write.md)
- [Going on after too many disks are lost](going-on-after-lost-disks.md) (replaced in part)
- [A release runs only beside the one before it](running-beside-one-release.md) (replaced in part)
- [`recover` surveys, plans and applies](recover-plans-and-applies.md)
- [`recover` gives up only what the operator names](recover-gives-up-only-what-is-named.md)
- [Importing CSV and plain JSON lines](importing-csv.md)
- [Histories that diverge are refused, not ranked](histories-that-diverge.md)
- [Holding an upgrade open, and waiting beside an early release](holding-an-upgrade-open.md)
- [The audit log is lines in each node's own log](audit-log.md)
- [Finding hot keys from a sample](finding-hot-keys.md)
- [Quotas at the frontends, shared once a second](quotas.md)
- [Rules have names, and code counts on format 7](features-and-one-release.md)
- [Quotas and `stratum top` were held back once](quotas-held-back.md) (replaced)
- [What 400 servers showed of placement, and a restart of all](placement-and-restarts-at-full-size.md)
- [Packages, names, probes and removing nodes](deploying.md)
- [Leaders leave crowded machines, and clients leave lost leaders](leaders-leave-crowded-machines.md)
- [The ground for format 9](ground-for-format-9.md)
