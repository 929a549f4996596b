#!/usr/bin/env -S python3 -B
"""All five nodes go from e51ed8b (OLD) to this build, one at a time, and nothing is used that the old build lacks. Then they go back.

The shards have raised their format unasked, so the first node that goes back stops. Each must serve again, with every row.
With CONTROL=1 the last node stays on the old build.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, fail, need, say, verdict, wait_for
from lib import cluster as clusters

OLD = clusters.STRATUM = os.path.abspath(os.environ["OLD"])
cluster, rows = Cluster(shards=2, tune={"store_memory_mib": 64, "threads": 2, "flush_every": "1s"}), []
cluster.ok("PUT", "/v1/tables/t")


def write(node):
    for _ in range(8):
        rows.append(f"/v1/tables/t/rows/k{len(rows)}/s")
        need(wait_for(lambda: cluster.http("PUT", rows[-1], {"v": "saved"}, node=node)[0] == 200, 30), f"{node} takes no write")


def serves_on(program, node):
    say(node, "goes", "back" if program == OLD else "up")
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = os.path.abspath(program)
    node.start()
    return wait_for(lambda: not cluster.unhealthy(), 30)


upgraded = cluster.nodes[:-1] if os.environ.get("CONTROL") else cluster.nodes
for node in upgraded:
    need(serves_on(STRATUM, node), f"{node} does not serve on the new build")
    write(node)
time.sleep(12)  # Longer than a shard waits before it raises its format.
write(upgraded[0])
for node in upgraded:
    if not serves_on(OLD, node):
        fail(f"{node} does not serve on the old build: {cluster.http('GET', '/healthz', node=node)[1]}")
    write(node)
verdict([f"{row} is gone" for row in rows if "saved" not in str(cluster.http("GET", row)[1])], "the upgrade was taken back")
