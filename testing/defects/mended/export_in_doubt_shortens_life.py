#!/usr/bin/env -S python3 -B
"""Of three nodes one is down. After 10 s of quiet, another's wall clock is set back an hour. A row is given a minute to live.

Its `expires_at_ms`, by which an export and an import go, must name that whole minute, though the shard's time is behind by the quiet.
Otherwise an imported copy expires early. With CONTROL=1 the clock stays right.
"""
import time

from lib import verdict
from lib.false_clocks import ClockedCluster
from lib.log_faults import CONTROL
from lib.ops_cluster import row

cluster = ClockedCluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")
right = cluster.roles()[0]
wrong, dead = (node for node in cluster.nodes if node is not right)
cluster.kill(dead)
time.sleep(10)
cluster.set_wall_clock(wrong, 0 if CONTROL else -3600)
due = time.time() + 60
cluster.ok("PUT", row("a") + "?ttl_ms=60000", {"v": 1}, node=right)
early = due - cluster.ok("GET", row("a"), node=right)["expires_at_ms"] / 1000
verdict([early > 0.1 and f"a copy would expire {early:.1f} s early"], "the row names its whole life")
