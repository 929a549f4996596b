#!/usr/bin/env -S python3 -B
"""O14: nodes can be upgraded one at a time from the last release.

Under load, two nodes go from OLD (the program of a3b352b3 or a later release) to this build and back, and then all five go to this build.
Each is restarted once all pass `/healthz`. No write may be lost, no replica may diverge, the shards must end with leases off, and
the cluster must then outlive a kill of all.
"""
import os
import time

from common import SMALL, STRATUM, Cluster, Load, clusters, fail, need, restart, say, verdict, wait_for

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of a3b352b3"))
cluster = Cluster(shards=2, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
load = Load(cluster, pause=0.05)
for program, nodes in [(STRATUM, cluster.nodes[:2]), (OLD, cluster.nodes[:2]), (STRATUM, cluster.nodes)]:
    way = "back" if program == OLD else "up"
    for node in nodes:
        say(node, "goes", way)
        restart(node, program)
        if not wait_for(lambda: not cluster.unhealthy(), 60):
            fail(f"after {node} went {way}, {cluster.unhealthy()} do not serve: {cluster.http('GET', '/healthz', node=node)[1]}")
        before = load.count()
        time.sleep(1)
        if not wait_for(lambda before=before: load.count() > before + 30, 10):
            fail(f"no writes are taken after {node} went {way}: {load.errors[-1:]}")
    time.sleep(12)  # Time for the format to rise, if it may, and for the load to go on in it.
differs, comparison = cluster.cli("shard", "verify")
leases_are_off = wait_for(lambda: "lease" in cluster.must("layer", "list", "--shard", "s2"), 30)
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
if not wait_for(lambda: not cluster.unhealthy(), 60):
    fail(f"after a kill of all, {cluster.unhealthy()} do not serve")
lost = load.lost()
wait_for(lambda: not cluster.ailments(), 30)
verdict([lost, differs and comparison,
         not leases_are_off and "leases are still on", cluster.ailments()], f"{load.count()} writes are there after the upgrade")
