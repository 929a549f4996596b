#!/usr/bin/env -S python3 -B
"""O14: during an upgrade, either build takes a snapshot from the other.

One node runs this build among four of OLD (the last release), and then the reverse. It is emptied under load, and returns behind the
trim point. It must catch up, and all five stores must then be alike.
"""
import os
import time

from common import SMALL, STRATUM, Cluster, Load, clusters, need, restart, say, verdict, wait_for

OLD = clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
cluster = Cluster(shards=1, tune={**SMALL, "absence_max": "1s", "snapshot_mib_per_second": 5})
cluster.ok("PUT", "/v1/tables/t")
cluster.must("bench", "--keys", 20_000, "--fill", "1/1", timeout=120)
load = Load(cluster, nodes=cluster.nodes[1:4], databases=("table",))


def catches_up(node: clusters.Node) -> bool:
    say(node, "is emptied")
    cluster.kill(node)
    node.wipe()
    time.sleep(5)
    node.start()
    is_healthy = wait_for(lambda: not cluster.unhealthy(node), 90)
    with open(node.log, errors="replace") as log:
        need("fetching a snapshot" in log.read(), f"{node} needed no snapshot")
    return bool(is_healthy) and cluster.ok("POST", "/v1/verify", timeout=120)["ok"]


restart(cluster.nodes[0], STRATUM)
new_catches_up = catches_up(cluster.nodes[0])
for node in cluster.nodes[1:4]:
    restart(node, STRATUM)
    need(wait_for(lambda node=node: not cluster.unhealthy(node), 60), f"{node} does not serve after its upgrade")
old_catches_up = catches_up(cluster.nodes[4])
verdict([not new_catches_up and "this build did not catch up from the old one", not old_catches_up and "the old build did not catch up from this one"],
        "each build caught up from the other")
