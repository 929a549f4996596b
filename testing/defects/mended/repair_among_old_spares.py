#!/usr/bin/env -S python3 -B
"""A cluster is on its way from OLD, the last release, to this build. A shard's nodes are upgraded, and then one of the five dies.

It must get a new copy, and five replicas must play it. Each scene has a cluster of its own:
  no_spare    No spare is upgraded.
  straggler   One is, but an old replica was down for a while and is back.
Name some, to run only those. With CONTROL=1 all spares are upgraded.
"""
import os
import signal
import sys
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib import cluster as clusters

OLD, SCENES = os.path.abspath(os.environ["OLD"]), sys.argv[1:] or ["no_spare", "straggler"]


def is_repaired(scene):
    # Earlier releases raised a shard's format after ten seconds without a replica, and that one must not be replaced meanwhile.
    raised_after, replace_after = (16, 30) if scene == "straggler" else (4, 8)
    clusters.STRATUM = OLD
    tune = {"store_memory_mib": 32, "threads": 2, "replace_after": f"{replace_after}s", "balance_after": "1h"}
    cluster = Cluster(nodes=8, shards=1, tune=tune)
    clusters.STRATUM = STRATUM
    cluster.ok("PUT", "/v1/tables/t")
    replicas = [cluster.node(name) for name in cluster.shard()["log_servers"]]
    spares = [node for node in cluster.nodes if node not in replicas]
    straggler = replicas.pop() if scene == "straggler" else None
    upgraded = replicas + (spares if os.environ.get("CONTROL") else [] if scene == "no_spare" else spares[-1:])
    for node in upgraded:
        node.stop(signal.SIGTERM)
        node.entry["argv"][0] = STRATUM
        node.start()
        need(wait_for(lambda: not cluster.unhealthy(node), 30), f"{node} does not serve on the new build")

    if straggler:
        cluster.kill(straggler)
    for _ in range(raised_after):  # The raise rides on an entry.
        cluster.ok("PUT", "/v1/tables/t/rows/a/b", {"v": 1}, node=replicas[0])
        time.sleep(1)
    if straggler:
        straggler.start()
        need(wait_for(lambda: not cluster.unhealthy(straggler) or "format" in str(cluster.http("GET", "/healthz", node=straggler)[1]), 20),
             "the straggler neither serves nor stops")

    controller = cluster.roles()[1]
    dead = next(node for node in reversed(replicas) if node is not controller)
    cluster.kill(dead)
    cluster.nodes.remove(dead)
    repaired = wait_for(lambda: dead.id not in cluster.shard()["log_servers"] and len(cluster.shard()["replicas"]) == 5, replace_after + 20)
    shard = cluster.shard()
    say(f"{scene}: {upgraded} are upgraded, and {dead} is dead. s1 is on {shard['log_servers']}, and moving to {shard['moving'] and shard['moving']['to']['servers']}")
    cluster.shut_down()
    return repaired


verdict([f"{scene}: the shard stays a copy short" for scene in SCENES if not is_repaired(scene)], "the shard was repaired")
