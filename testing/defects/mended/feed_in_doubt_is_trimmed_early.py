#!/usr/bin/env -S python3 -B
"""A table's feed keeps changes for an hour. The cluster is off for two hours. Three of five nodes come back, and the wall clock of one has
stood still meanwhile. A watcher takes a cursor, and rows are written. Then the other two come back.

docs/guarantees.md: a minority of wrong clocks ends no life early. So the feed must keep those changes for their hour,
though the shard's time leaps by two. With CONTROL=1 no clock has stood still.
"""
import json
import os
import time

from lib import need, verdict, wait_for
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

WATCH = "/v1/tables/t/watch?once"

cluster = ClockedCluster(shards=1, ahead={f"n{i}": -7200 for i in range(1, 6)})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=3600000")
cluster.ok("PUT", row("a"), {"v": 1})
first, late = cluster.nodes[:3], cluster.nodes[3:]
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    if node is not first[2] or os.environ.get("CONTROL"):
        cluster.set_wall_clock(node, 0)
cluster.start(*first)
need(wait_for(lambda: not cluster.unhealthy(*first), 30), "they are not healthy")
lines = cluster.ok("GET", WATCH)
cursor, taken = (lines if isinstance(lines, dict) else json.loads(lines.splitlines()[-1]))["cursor"], time.monotonic()
for key in "bcd":
    cluster.ok("PUT", row(key), {"v": 2})
cluster.start(*late)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
time.sleep(8)
answer = cluster.http("GET", f"{WATCH}&cursor={cursor}", timeout=15)
verdict([str(answer).count('"written"') != 3 and f"a cursor that is {time.monotonic() - taken:.0f} s old gets {answer}"], "the feed has the changes")
