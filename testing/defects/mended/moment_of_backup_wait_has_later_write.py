#!/usr/bin/env -S python3 -B
"""A shard is quiet, every clock is right, and `backup wait` prints a moment. Then all five nodes stop. Three come back, one with its wall
clock an hour behind, and a row is overwritten. The clock is corrected, and the others come back.

docs/backup.md: a write that was sent after the moment is not restored, or else the moment is refused. But the overwrite is stamped just after the
shard's last write, and a moment that `backup wait` printed is not checked against doubts. With CONTROL=1 the clock is right.
"""
import os
import time

from lib import need, verdict, wait_for
from lib.backups import restore, start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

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
cluster.set_wall_clock(first[2], 0)
cluster.start(*late)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment)
verdict([restored and value(restored, row("a")) != 1 and "the restore has a write that was sent after `backup wait` had printed its moment"],
        "it is as it was" if restored else "the moment is refused")
