#!/usr/bin/env -S python3 -B
"""Two of five nodes are dead. The wall clock of a third stands still for 20 s, in steps of 0.7 s, while writes go through every node.

Each poll takes the earliest of clocks that are within a second as sure, and the right nodes count on from that. So their counts follow the slow
clock, and vouch for it against their own wall clocks. The time is "sure" and 20 s behind, and so is its latest bound. A row and a node are given
15 s to live, and the clock is corrected. They must last. With CONTROL=1 the clock falls behind in one step.
"""
import os
import time

from lib import need, verdict
from lib.false_clocks import ClockedCluster, Mortals

BEHIND, STEPS, TTL = 20, 28, 15

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
right, _, (wrong, *dead) = cluster.roles()
cluster.kill(*dead[:2])
living = [node for node in cluster.nodes if node not in dead[:2]]
for step in range(STEPS + 1):
    cluster.set_wall_clock(wrong, -BEHIND * (bool(step) if os.environ.get("CONTROL") else step / STEPS))
    for node in living:
        cluster.ok("PUT", "/v1/tables/t/rows/plain/s", {"v": step}, node=node)
    time.sleep(0.7)
mortals = Mortals(cluster, right, "p", TTL)
need(len(mortals.sent) == 2, "a write was refused")
cluster.set_wall_clock(wrong, 0)
cluster.ok("PUT", "/v1/tables/t/rows/plain/s", {}, node=right)
verdict(mortals.early_ends(right, slack=0.5), "they lasted")
