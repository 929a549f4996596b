#!/usr/bin/env -S python3 -B
"""n5 is stopped. s1 is split, and so is its child s2. Both children move off n5, and then the five disks of the grandchild s3 are lost.

n5 returns before s1's log is trimmed past it. Its store has the last copy of the rows of s3. It plays up to the fork, sees that s2 has a
store, and goes on. The runbook: a lost child "is split off again, from the nearest ancestor that has a store from before the split. Such a
store is kept, and does not catch up, while no replica of the child shows one". So `recover` must bring back every row.

With CONTROL=1 there is one split, and s2 is lost.
"""
import os
import signal
import time

from lib import Cluster, need, say, verdict, wait_for

ROWS = [f"/v1/tables/t/rows/p{i}/s" for i in range(100)]

cluster = Cluster(nodes=10, shards=1, tune={"store_memory_mib": 64, "threads": 2, "absence_max": "5m"})
stayers, absent, doomed = cluster.nodes[:4], cluster.nodes[4], cluster.nodes[5:]
cluster.ok("PUT", "/v1/tables/t")
for row in ROWS:
    cluster.ok("PUT", row, {"v": 1})
time.sleep(1)
absent.stop(signal.SIGTERM)
cluster.must("shard", "split", "s1")
lost = "s2"
if not os.environ.get("CONTROL"):
    cluster.must("shard", "split", "s2")
    cluster.must("shard", "move", "s2", *stayers, doomed[0])
    lost = "s3"
cluster.must("shard", "move", lost, *doomed)
need(wait_for(lambda: not any(os.path.exists(f"{it.data}/stores/{lost}") for it in stayers), 30), "the move left stores behind")

cluster.kill(*doomed)
for node in doomed:
    node.wipe()
cluster.start(absent, *doomed)
time.sleep(8)
say(*cluster.must("recover", "--accept-loss").splitlines()[-2:])
missing = [row for row in ROWS if cluster.http("GET", row)[0] != 200]
verdict([missing and f"{len(missing)} of {len(ROWS)} rows are gone, which {absent} held when it returned"], "every row is back")
