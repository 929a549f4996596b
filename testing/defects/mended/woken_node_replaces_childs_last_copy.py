#!/usr/bin/env -S python3 -B
"""A replica of s1 is paused. s1 is split, and the child s2 moves to the MetaStore's five members, whose disks are then lost.

The paused node wakes, with the last copy of the rows of s2 and a map that knows of no split. As soon as `recover` has rebuilt the
MetaStore, it learns that its log is trimmed, and replaces its store by a snapshot, before its map has heard of s2.

The runbook: a store from before the split "is kept, and does not catch up, while no replica of the child shows one". So `recover`
must bring back every row. With CONTROL=1 that node is restarted instead of woken.
"""
import os
import signal
import time

from lib import Cluster, need, say, verdict, wait_for

ROWS = [f"/v1/tables/t/rows/p{i}/s" for i in range(100)]
CONTROL = os.environ.get("CONTROL")

cluster = Cluster(nodes=10, shards=1, tune={"store_memory_mib": 64, "threads": 2, "absence_max": "11s"})
doomed, stayers = cluster.nodes[:5], cluster.nodes[5:]
cluster.must("shard", "move", "s1", *stayers)
cluster.ok("PUT", "/v1/tables/t")
for row in ROWS:
    cluster.ok("PUT", row, {"v": 1})
time.sleep(1)
absent = stayers.pop(-2 if stayers[-1].id == cluster.shard()["sequencer"] else -1)
absent.send(signal.SIGTERM if CONTROL else signal.SIGSTOP)
time.sleep(2)
cluster.must("shard", "split", "s1")
cluster.must("shard", "move", "s2", *doomed)
need(wait_for(lambda: not any(os.path.exists(f"{it.data}/stores/s2") for it in stayers), 30), "the move left stores behind")
need(wait_for(lambda: cluster.shard()["trimmed"] > len(ROWS) + 4, 40), "s1 was not trimmed")

cluster.kill(*doomed)
for node in doomed:
    node.wipe()
cluster.start(*doomed)
absent.start() if CONTROL else absent.send(signal.SIGCONT)
time.sleep(10)
say(cluster.must("recover", "--accept-loss", "--node", stayers[0].entry["http"]).splitlines()[-1])
missing = [row for row in ROWS if cluster.http("GET", row)[0] != 200]
verdict([missing and f"{len(missing)} of {len(ROWS)} rows are gone, which {absent} held as `recover` began"], "every row is back")
