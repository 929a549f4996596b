#!/usr/bin/env -S python3 -B
"""A client keeps writing to a table while a restore enters a hundred tables and rights. No write may be acknowledged before it ends."""
import os

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.instance_backups import SMALL
from lib.ops_cluster import at

cluster = Cluster(shards=1, tune=SMALL, tls=True)
first, other = cluster.nodes[:2]
for k in range(100):
    cluster.ok("PUT", f"/v1/tables/t{k}")
    cluster.ok("POST", "/v1/access", {"client": f"app{k}", "grant": [{"right": "read", "on": "namespace"}]})
cluster.ok("PUT", row := "/v1/tables/t0/rows/p/s", {"v": 1})
os.mkdir(folder := f"{cluster.root}/backup")
cluster.must("backup", "start", folder, "--ship-every", "200ms")
moment = cluster.must("backup", "wait")
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
cluster.start(*cluster.nodes)
need(wait_for(lambda: all(cluster.http("GET", "/healthz", node=node)[0] for node in cluster.nodes), 60), "the nodes do not start")

restore = cluster.spawn(STRATUM, "restore", folder, "--at", moment, *at(first), "--nodes", 5, "--certs", f"{cluster.dir}/certs", output="restore.log")
need(wait_for(lambda: cluster.http("PUT", row, {"v": 2}, node=other)[0] == 200, 120, pause=0.002), "no write is ever taken")
is_early = "restore has not ended" in str(cluster.http("GET", "/healthz", node=other))
verdict([is_early and "a write was acknowledged before the restore ended", restore.wait(60) != 0 and "the restore failed"], "no write was taken early")
