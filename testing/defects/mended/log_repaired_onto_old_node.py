#!/usr/bin/env -S python3 -B
"""One of seven nodes is dead, and given up as lost, while the others go from OLD (the last release) to this build. So the format rises,
and the old program cannot read it. Then that machine boots with its old program, and a server of a bare log dies.

The controller holds that any build can serve a log, and sends the repair to the old node, which never opens it. The log stays a copy
short, though an upgraded spare is free. A lost node's shards "go to other nodes": the log must have five working servers again.
With CONTROL=1 the machine boots with this build.
"""
import os
import signal
import time

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib import cluster as clusters
from lib.instance_backups import SMALL
from lib.ops_cluster import shard_named

PATIENCE = 30

clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(nodes=7, shards=1, tune={**SMALL, "replace_after": "4s", "balance_after": "1h"})
clusters.STRATUM = STRATUM
late = cluster.nodes[5]
cluster.kill(late)
need(wait_for(lambda: cluster.ok("GET", "/v1/nodes")[5]["state"] == "lost", 30), "the dead node is not given up")
for node in cluster.nodes:
    if node is not late:
        node.stop(signal.SIGTERM)
        node.entry["argv"][0] = STRATUM
        node.start()
        need(wait_for(lambda: not cluster.unhealthy(node), 60), f"{node} did not come back")
cluster.must("log", "create", "events")
cluster.must("log", "append", "events", "one")

if os.environ.get("CONTROL"):
    late.entry["argv"][0] = STRATUM
late.start()
time.sleep(4)
victim = next(node for node in cluster.nodes[1:] if node.id in shard_named(cluster, "events")["log_servers"])
cluster.kill(victim)


def is_whole():
    log = shard_named(cluster, "events")
    return victim.id not in log["log_servers"] and len(log["log_servers"]) == 5 and not log["moving"] and not log["problems"]


is_repaired = wait_for(is_whole, PATIENCE)
log = shard_named(cluster, "events")
spares = [node for node in cluster.nodes if node not in (late, victim) and node.id not in log["log_servers"]]
verdict([not is_repaired and f"{PATIENCE} s after {victim} died the log is not repaired, though {spares} could take it: {log['problems']}"],
        "the log has five working servers again")
