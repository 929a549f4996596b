#!/usr/bin/env -S python3 -B
"""O14: nodes can be upgraded one at a time, and an upgrade can be taken back until new features are used.

Under load, two nodes go from OLD (the program of e51ed8b) to this build and back, and then all five go to this build. With the
argument `back`, they then return one at a time. Nothing is used that the old build lacks. No write may be lost, and each restarted
node must become healthy.
"""
import os
import sys
import time

from common import SMALL, STRATUM, Cluster, Load, clusters, fail, need, restart, say, verdict, wait_for

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of e51ed8b"))
cluster = Cluster(shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
load = Load(cluster, pause=0.05)
steps = [(STRATUM, cluster.nodes[:2]), (OLD, cluster.nodes[:2]), (STRATUM, cluster.nodes)] + [(OLD, cluster.nodes)] * ("back" in sys.argv)
for program, nodes in steps:
    for node in nodes:
        say(node, "goes", "back" if program == OLD else "up")
        restart(node, program)
        if not wait_for(lambda: not cluster.unhealthy(), 60):
            fail(f"{node} does not serve on the {'old' if program == OLD else 'new'} build: {cluster.http('GET', '/healthz', node=node)[1]}")
        time.sleep(1)
    time.sleep(12)  # Longer than a shard waits before it raises its format.
lost = load.lost()
wait_for(lambda: not cluster.ailments(), 30)
verdict([lost, cluster.ailments()], f"{load.count()} writes are there after {sum(len(nodes) for _, nodes in steps)} changes of build")
