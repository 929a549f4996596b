#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) backs up two shards on separate nodes. The wall clocks of the first one's nodes are 20 s ahead.
The namespace is written on that shard, and afterwards a table on the other. This build then restores a time just after both writes.

It must not have the later write without the earlier. It may be refused. With CONTROL=1 all clocks are right.
"""
import os
import time

import lib.cluster
from lib import STRATUM, Cluster, Refused, need, succeed, verdict
from lib.backups import quiet_moment, start_backup
from lib.compat_clients import Session
from lib.false_clocks import ClockedCluster
from lib.log_faults import CONTROL
from lib.ops_cluster import row, value

OLD_RELEASE = "97c10ed1"
AHEAD, ROWS = 0 if CONTROL else 20, range(20)
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = ClockedCluster(nodes=10, shards=2, tune={"store_memory_mib": 64})
cluster.ok("PUT", "/v1/tables/t")
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "move", "s2", "n6,n7,n8,n9,n10")
folder = start_backup(cluster, "--ship-every", "1s")
for node in cluster.nodes[:5]:
    cluster.set_wall_clock(node, AHEAD)
time.sleep(2)
need(Session(cluster._address(cluster.nodes[0], "zookeeper")).make("/earlier") == 0, "the first write was refused")
for k in ROWS:
    cluster.ok("PUT", row(k), {"v": "later"})
moment = quiet_moment(before=1)
time.sleep(5)
cluster.must("backup", "wait")
cluster.shut_down()
lib.cluster.STRATUM = STRATUM
try:
    restored = Cluster(nodes=1, second=True, command=("restore", folder, "--at", moment, "--yes"))
except Refused as refusal:
    succeed(f"the time is refused: {refusal}")
has_later = any(value(restored, row(k)) == "later" for k in ROWS)
has_earlier = Session(restored._address(None, "zookeeper")).exists("/earlier")
verdict([has_later and not has_earlier and "the restore has a later write, and lacks an earlier one"], "the restore keeps the writes' order")
