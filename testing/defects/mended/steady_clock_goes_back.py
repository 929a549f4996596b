#!/usr/bin/env -S python3 -B
"""All five nodes are up, and every wall clock is right. One follower takes a write. After 12 quiet seconds its steady clock goes back
to just before that write, and it takes a row with 10 s to live.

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
began = time.monotonic()
cluster.ok("PUT", row("a"), {"v": 1}, node=wrong)
time.sleep(12)
cluster.set_steady_clock_back(wrong, 0 if os.environ.get("CONTROL") else time.monotonic() - began + 0.1)
mortals = Mortals(cluster, wrong, "p", 10, kinds=["row"])
need(mortals.sent, "the write was refused")
verdict(mortals.early_ends(right), "the row lasted")
