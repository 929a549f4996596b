#!/usr/bin/env -S python3 -B
"""Two of five nodes are dead, and a third restarts with its wall clock a day ahead. A row and a node are given 4 s to live.

Nobody can tell whether that clock is wrong or the two others are, so their lives count from tomorrow. They must be taken, and last
their time. Once the dead nodes are back the time is known, and they must not stay for a day. With CONTROL=1 the clock is right.
"""
import os

from lib import need, verdict, wait_for, wire
from lib.false_clocks import NO_NODE, ClockedCluster, Mortals

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
right, _, (wrong, *dead) = cluster.roles()
dead = dead[:2]
cluster.kill(*dead, wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else 86400)
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(wrong), 30), f"{wrong} is not healthy")
need(wait_for(lambda: cluster.http("PUT", "/v1/tables/t/rows/plain/s", {}, node=right)[0] == 200, 30), "no write is taken")
mortals = Mortals(cluster, right, "p", 4)
problems = [len(mortals.sent) < 2 and f"only {list(mortals.sent)} were taken", *mortals.early_ends(right)]
cluster.start(*dead)
session = cluster.zookeeper(right)


def are_gone():
    return session.call(wire.EXISTS, wire.string("/p") + b"\0")[0] == NO_NODE and cluster.http("GET", mortals.row, node=right)[0] == 404


verdict([*problems, not wait_for(are_gone, 45) and "one is still there 45 s after the others' return"], "they lasted their time, and then went")
