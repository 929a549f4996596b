#!/usr/bin/env -S python3 -B
"""Of three nodes, one's steady clock leaps two hours. That does no harm, and all clocks run right afterwards. A row and a node are then given an hour
to live. Later a second node is down, and the third restarts with its wall clock two hours ahead. That is the only wrong clock.

The first node's count of the log's time only ever rises, so it is still two hours ahead, though the node has since been sure of the true time.
It raises the earliest bound to the wrong clock, and both go at once. They must last. With CONTROL=1 there was no leap.
"""
import os
import time

from lib import need, verdict, wait_for
from lib.false_clocks import ClockedCluster, Mortals

PLAIN = "/v1/tables/t/rows/plain/s"

cluster = ClockedCluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", PLAIN, {})
right = cluster.roles()[0]
wrong, dead = (node for node in cluster.nodes if node is not right)
cluster.leap(right, 0 if os.environ.get("CONTROL") else 7200)
for _ in range(10):
    time.sleep(1)
    for node in cluster.nodes:
        cluster.ok("PUT", PLAIN, {}, node=node)
need(wait_for(lambda: not cluster.unhealthy(), 20), "the cluster is not healthy")
mortals = Mortals(cluster, right, "p", 3600)
need(len(mortals.sent) == 2 and not mortals.early_ends(right, seconds=1), "they were not made")
cluster.kill(dead, wrong)
cluster.set_wall_clock(wrong, 7200)
cluster.start(wrong)
cluster.ok("PUT", PLAIN, {}, node=right)
verdict(mortals.early_ends(right, seconds=6), "they lasted")
