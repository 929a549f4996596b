#!/usr/bin/env -S python3 -B
"""`stratum restore` is cut short before it has made all its shards: here by Ctrl-C, since `--nodes` was one too many. A service then
creates its bare log, as it must after a restore, since those are not in a backup.

Tables and instances are refused until the restore ends, but a log is not, and takes the ID of one of the backup's shards. Each repeat
then fails after a minute with "n2 has not opened s1", and no node ever passes /healthz. A restore that is cut short "can be given again".
With CONTROL=1 no log is made.
"""
import os
import time

from lib import STRATUM, Cluster, need, say, verdict
from lib.instance_backups import SMALL
from lib.log_faults import CONTROL
from lib.ops_cluster import at, row, value

cluster = Cluster(shards=3, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": 1})
os.mkdir(folder := f"{cluster.root}/backup")
cluster.must("backup", "start", folder, "--ship-every", "200ms")
moment = cluster.must("backup", "wait")
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    node.wipe()
cluster.start(*cluster.nodes)
time.sleep(3)

restore = ("restore", folder, "--at", moment, *at(cluster.nodes[0]), "--nodes")
first = cluster.spawn(STRATUM, *restore, 6, output="restore.log")
time.sleep(5)
first.terminate()
need(first.wait(30) != 0, "the restore was not cut short")
if not CONTROL:
    say(cluster.cli("log", "create", "journal", timeout=10))
code, said = cluster.cli(*restore, 5, timeout=70)
verdict([code != 0 and f"the repeat fails, and {cluster.unhealthy()} fail /healthz: {said}",
         value(cluster, row(0)) != 1 and "the row cannot be read"], "the repeat ended the restore")
