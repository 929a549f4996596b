#!/usr/bin/env -S python3 -B
"""A cluster's one shard is quiet, and `backup wait` prints a moment. All five nodes stop. Three come back, one with its wall clock an hour behind.
A row is overwritten, and the shard is split. The clock is corrected, and the others come back.

docs/backup.md: a printed moment has no write from after it was printed. But the split is dated before the moment, so the later map is taken, and
with it the child, which has no recorded end and holds only later rows. With CONTROL=1 the clock is right.
"""
import os
import time

from lib import need, verdict, wait_for
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s")
cluster.ok("PUT", row("a"), {"v": 1})
time.sleep(20)
moment = cluster.must("backup", "wait")
first, late = cluster.nodes[:3], cluster.nodes[3:]
cluster.kill(*cluster.nodes)
cluster.set_wall_clock(first[2], 0 if os.environ.get("CONTROL") else -3600)
cluster.start(*first)
need(wait_for(lambda: not cluster.unhealthy(*first), 30), "they are not healthy")
cluster.ok("PUT", row("a"), {"v": 2})
cluster.must("shard", "split", "s1")
time.sleep(4)
cluster.set_wall_clock(first[2], 0)
cluster.start(*late)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
cluster.must("backup", "wait")
_, text = cluster.cli("backup", "verify", folder, "--at", moment)
verdict([": 1 shards" not in text and f"the cluster had one shard at that moment, but: {text}"], "the moment has its one shard")
