#!/usr/bin/env -S python3 -B
"""Two of five nodes are dead, and a third restarts with its wall clock a year ahead. One row is written. The clock is corrected, and all return.

The backup has noted a doubt that reaches a year ahead, and never cuts it back. So `--at` refuses every moment of the next year, though
all clocks are right by then. A moment from well after the repair must be restored. With CONTROL=1 the clock is right.
"""
import os
import time

from lib import need, say, verdict, wait_for
from lib.backups import quiet_moment, restore, start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s")
right, _, (wrong, *dead) = cluster.roles()
cluster.kill(*dead[:2], wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else 365 * 86400)
cluster.start(wrong)
cluster.ok("PUT", row("a"), {"v": 1}, node=right)
time.sleep(4)
cluster.set_wall_clock(wrong, 0)
cluster.start(*dead[:2])
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
for _ in range(10):
    cluster.ok("PUT", row("a"), {"v": 2})
    time.sleep(1)
say(cluster.must("backup", "wait"))
moment = quiet_moment()
restored = restore(cluster, folder, moment)
say(cluster.must("backup", "list", folder), cluster.findings())
verdict([not (restored and value(restored, row("a")) == 2) and f"{moment}, over 10 s after all clocks were right again, is not restored"], "it is restored")
