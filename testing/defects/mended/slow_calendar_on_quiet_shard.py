#!/usr/bin/env -S python3 -B
"""As `slow_calendar_backdates_writes`, but the moment is noted while the shard is quiet, before the node with the slow clock starts.

That node can only count on from the log's last time, so the delete bears a time from before the moment. The moment must be refused, or
its restore have the row. With CONTROL=1 its clock is right.
"""
import os
import time

from lib import need, succeed, verdict, wait_for
from lib.backups import quiet_moment, restore
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = f"{cluster.root}/backup"
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("backup", "wait")
cluster.ok("PUT", row("precious"), {"v": 1})
time.sleep(10)
moment = quiet_moment()
wrong, *dead = cluster.roles()[2][:3]
cluster.kill(*dead, wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(wrong), 30), f"{wrong} is not healthy")
cluster.ok("DELETE", row("precious"), node=wrong)
cluster.set_wall_clock(wrong, 0)
cluster.start(*dead)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment) or succeed("the moment was refused")
found = value(restored, row("precious"))
verdict([found != 1 and f"in the restore of {moment}, a row that was deleted 10 s later is {found}"], "the restore has the row")
