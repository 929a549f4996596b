#!/usr/bin/env -S python3 -B
"""A cluster of the last release, which OLD names, has a node with 30 s to live. Two of five servers die. The other three are upgraded,
and one's wall clock is set back an hour. The node's data is then set, which renews it, and the clock is corrected.

The write must be refused, or last 30 s. With CONTROL=1 the clock is right.
"""
import contextlib
import os
import time

import lib.cluster
from lib import STRATUM, need, succeed, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster, Mortals

GET_DATA = 4

lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name the last release's program")
cluster = ClockedCluster(shards=1)
right, _, (wrong, *dead) = cluster.roles()
living = [node for node in cluster.nodes if node not in dead[:2]]
for node in living:
    cluster.kill(node)
    node.entry["argv"][0] = STRATUM
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
mortals = Mortals(cluster, right, "p", 30, kinds=["TTL node"])
need(mortals.sent, "an ordinary write was refused")
time.sleep(15)
session = cluster.zookeeper(right, timeout=20)  # To open one is a write too, so that comes before the doubt.
cluster.kill(*dead[:2])
for _ in range(8):
    time.sleep(1)
    need(session.call(GET_DATA, wire.string("/p") + b"\0")[0] == 0, "the session cannot read")
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
mortals.sent["TTL node"] = time.monotonic()
with contextlib.suppress(ConnectionError):  # A ZooKeeper server refuses by hanging up.
    session.call(wire.SET_DATA, wire.set_data("/p", "new"))
cluster.set_wall_clock(wrong, 0)
code, data = cluster.zookeeper(right, timeout=20).call(GET_DATA, wire.string("/p") + b"\0")
need(code == 0, "the node has gone already")
if b"new" not in data:
    succeed("the renewal was refused")
verdict(mortals.early_ends(right, slack=0.5), "the node lasted")
