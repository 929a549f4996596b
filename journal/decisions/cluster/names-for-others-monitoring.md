# Names for etcd's and ZooKeeper's monitoring

**The problem.** A site that moved here kept its dashboards and alerts, and they found nothing. `/metrics` had only Stratum's names, and `mntr` lacked the uptime, the files, the size and the followers.
The names were taken from the alerts and the dashboard of etcd's mixin, and from the fields that Metricbeat reads of `mntr`. No Grafana or exporter was run against them.

| choice | why |
| --- | --- |
| etcd's names are only at an etcd port, with no label for the instance | Its alerts group by scrape target, and each instance has a port. |
| What has no true value is left out, and is not given as 0 | A backend's commit time of 0 would say that the disk is fine. An alert on a missing series stays silent too, and claims nothing. |
| `etcd_server_quota_backend_bytes` is the size plus the disks' room | The alert divides the size by it, and so fires when writes are about to be refused. |
| Leaders are counted by a look every 250 ms | The leader is a function of the chain and of peers' health, so no one event says that it changed. A count at each scrape would miss a flap. |
| The namespace's size is counted when asked, up to 4 MiB, and else read from the store's files | A sum in `Totals` would need a format, and a pass over every old namespace. The files alone say 0 until the first flush. |

On the way: the etcd frontend and the serving path both registered `kv_calls`, so each call counted twice.

## What seeing costs
Five nodes of 3c680dcc, built plainly, served `kestrel-small.json` at 60,000 calls a second on six cores of a crowded machine. `stratum top` was asked every 2 s, and every node was scraped every 10 s.
Functions of metering, usage, the audit log and the metrics had 419 of a profile's 65,902 samples, or 0.64%. The limit is 2%. That is one run, and misses what was inlined.
The counters above add nothing to the main job, which has no etcd calls.
