#!/usr/bin/env -S python3 -B
"""One node of five dies for good during a whole restore. The guide says that a restore which is cut short can be given again.
It must end, since four nodes are up. With CONTROL=1 the node comes back.
"""
import os
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL
from lib.ops_cluster import at, row, value

cluster = Cluster(nodes=5, shards=2, tune={"replace_after": "5s"})
cluster.ok("PUT", "/v1/tables/t")
for k in range(20):
    cluster.ok("PUT", row(k), {"v": k})
os.mkdir(folder := f"{cluster.root}/backup")
cluster.must("backup", "start", folder, "--ship-every", "200ms")
cluster.must("backup", "wait")
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
cluster.start(*cluster.nodes)
time.sleep(2)

restore, builder = ("restore", folder, *at(cluster.nodes[0]), "--nodes", 5), cluster.nodes[1]
first = cluster.spawn(STRATUM, *restore, output="restore.log")
need(wait_for(lambda: os.path.exists(f"{builder.data}/stores/s1"), 30, pause=0.001), "the restore did not begin")
cluster.kill(builder)
first.terminate()
need(first.wait(60) != 0, "the restore was not cut short")
if CONTROL:
    builder.start()
deadline = time.monotonic() + 25
while (outcome := cluster.cli(*restore, timeout=30))[0] != 0 and time.monotonic() < deadline:
    say(outcome)
    time.sleep(3)
missing = [k for k in range(4) if value(cluster, row(k)) != k]
verdict([outcome[0] != 0 and f"with four of five nodes up, the restore keeps failing: {outcome[1]}",
         missing and f"{len(missing)} of 4 rows cannot be read"], "the restore ended")
