#!/usr/bin/env -S python3 -B
"""Two members of the MetaStore are down while the backup is started. The other three then lose their disks, and `recover` rebuilds
the MetaStore. The shard is on five other nodes, which run throughout, have heard of the plan, and are shipping by it.

The runbook says that the MetaStore is rebuilt with "whatever newer any running node has heard". The backup must go on.
With CONTROL=1 no member misses the start.
"""
import os
import time

from lib import Cluster, say, verdict
from lib.log_faults import CONTROL
from lib.ops_cluster import at, row

cluster = Cluster(nodes=10, shards=1, tune={"balance_after": "1h", "replace_after": "1h"})
members = cluster.nodes[:5]
cluster.must("shard", "move", "s1", "n6,n7,n8,n9,n10")
if not CONTROL:
    cluster.kill(*members[3:])
os.mkdir(folder := f"{cluster.root}/backup")
cluster.must("backup", "start", folder, "--ship-every", "300ms")
cluster.ok("PUT", "/v1/tables/t")
cluster.must("backup", "wait")
time.sleep(2)
cluster.kill(*cluster.nodes)
for node in members[:3]:
    node.wipe()
cluster.start(*cluster.nodes)
time.sleep(3)
say(cluster.must("recover", "--accept-loss", *at(members[3])))
cluster.ok("PUT", row(0), {"v": 0})
code, text = cluster.cli("backup", "wait", timeout=15)
say(cluster.cli("status")[1])
verdict([code != 0 and f"after the recovery, `backup wait` says: {text}"], "the backup goes on")
