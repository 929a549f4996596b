#!/usr/bin/env -S python3 -B
"""One of six nodes is dead while the others go from OLD (the last release) to this build, and is drained. Later it boots with its old program.

The cluster's common format then falls, and tokens are no longer sent round a table's shards (serving/src/dataset_wide.rs). So a lock's
former holder can write after its successor has. None of its writes may land. With CONTROL=1 that node stays off.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib import cluster as clusters

PARTITIONS, FORMER, SUCCESSOR = range(40), 10, 20


def lands(partition, token):
    return cluster.http("PUT", f"/v1/tables/t/rows/p{partition}/s?lock=l&token={token}", {"v": token})[0] == 200


clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(nodes=6, shards=1, tune={"replace_after": "5s"})
clusters.STRATUM = STRATUM
*others, late = cluster.nodes
cluster.kill(late)
for node in others:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(node), 60), f"{node} did not come back")
cluster.must("node", "drain", late.id)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("shard", "split", "s1")
time.sleep(10)
need(all(lands(partition, FORMER) for partition in PARTITIONS), "the first holder cannot write")

if not os.environ.get("CONTROL"):
    late.start()
time.sleep(10)
need(lands(0, SUCCESSOR), "the successor cannot write")
stale = sum(lands(partition, FORMER) for partition in PARTITIONS)
verdict([stale and f"{stale} of 40 writes of the former holder landed after its successor's"], "the former holder was fenced out")
