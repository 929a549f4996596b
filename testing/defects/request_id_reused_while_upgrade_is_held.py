#!/usr/bin/env -S python3 -B
"""While the upgrade from 0.8.0 (named by OLD) is held, one request ID is used for writes to twenty partitions. Only the first may take effect.

The cause: answers are kept by shard, and the claim of an ID is a command that 0.8.0 cannot apply. CONTROL=1 finalizes the upgrade first.
"""
import os
import signal
import time

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.instance_backups import SMALL

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3, shards=4, tune=SMALL)
lib.cluster.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t?shards=4")
for node in cluster.nodes:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 40), f"{node} did not return")
    if node is cluster.nodes[0]:
        cluster.must("upgrade", "hold")
if os.environ.get("CONTROL"):
    need(wait_for(lambda: cluster.cli("upgrade", "finalize")[0] == 0, 20), "the upgrade does not end")
    time.sleep(3)

session = cluster.ok("POST", "/v1/sessions")["session"]
taken = sum(cluster.http("PUT", f"/v1/tables/t/rows/p{k}/?session={session}&request=1", {"v": 1})[0] == 200 for k in range(20))
need(taken, "no write was taken")
verdict([taken > 1 and f"{taken} different writes took effect under one ID"], "only the first took effect")
