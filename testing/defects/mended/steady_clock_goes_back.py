#!/usr/bin/env -S python3 -B
"""All five nodes are up, and every wall clock is right. One follower takes a write, and its steady clock then goes back by a minute.
After 12 quiet seconds it takes a row with 10 s to live.

docs/guarantees.md: a minority of nodes whose clocks are wrong ends no TTL early. But by that clock the node's last poll began after the
row was sent, so the TTL counts from that poll. With CONTROL=1 the clock is left alone.
"""
import os
import time

from lib import need, verdict
from lib.false_clocks import ClockedCluster, Mortals
from lib.ops_cluster import row

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
right, _, (*_, wrong) = cluster.roles()
# A clock cannot go back to before its machine began.
step = min(60, time.monotonic() / 2)
cluster.ok("PUT", row("a"), {"v": 1}, node=wrong)
time.sleep(0.5)
cluster.leap(wrong, 0 if os.environ.get("CONTROL") else -step)
time.sleep(12)
mortals = Mortals(cluster, wrong, "p", 10, kinds=["row"])
need(mortals.sent, "the write was refused")
verdict(mortals.early_ends(right), "the row lasted")
