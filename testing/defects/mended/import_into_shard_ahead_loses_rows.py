#!/usr/bin/env -S python3 -B
"""Rows with an hour to live are exported. Then all wall clocks are two hours ahead for a moment, which deletes those rows, as the runbook says.
The operator corrects the clocks, and imports the export. The command says "imported 20 rows", and all are gone at once, with every clock right.

docs/runbook.md: until a shard's time has caught up, rows with a time to live "last 7% longer". With CONTROL=1 no clock was ever wrong.
"""
import os
import time
from pathlib import Path

from lib import say, verdict
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

cluster = ClockedCluster(nodes=3, shards=1)
cluster.must("table", "create", "t")
for k in range(20):
    cluster.ok("PUT", row(k) + "?ttl_ms=3600000", {"v": k})
Path(cluster.root, "rows.json").write_text(cluster.must("table", "scan", "t", "--json") + "\n")
for ahead in 0 if os.environ.get("CONTROL") else 7200, 0:
    for node in cluster.nodes:
        cluster.set_wall_clock(node, ahead)
    cluster.ok("PUT", row("other"), {"v": 1})
    time.sleep(2)
say(cluster.must("table", "import", "t", "rows.json"))
time.sleep(2)
left = sum(cluster.http("GET", row(k))[0] != 404 for k in range(20))
verdict([left < 20 and f"{left} of 20 imported rows are there, an hour before they are due"], "all rows are there")
