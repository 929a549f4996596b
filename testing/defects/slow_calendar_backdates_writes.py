#!/usr/bin/env -S python3 -B
"""Two of five nodes are dead, and a third restarts with its wall clock an hour behind. The other four clocks are right.
The operator notes a moment. Ten seconds later a row is deleted by mistake, through that node. A restore of the moment lacks the row.

That node's vote gives only `AtLeast(an hour ago)`, so it stamps the delete with the quiet log's last time, which is before the moment.
A write that was sent after the moment must not be in the restore, or the moment must be refused. With CONTROL=1 its clock is right.
"""
import os
import time

from lib import need, say, succeed, verdict, wait_for
from lib.backups import quiet_moment, restore
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = f"{cluster.root}/backup"
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("backup", "wait")
cluster.ok("PUT", row("precious"), {"v": 1})
wrong, *dead = cluster.roles()[2][:3]
cluster.kill(*dead, wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(wrong), 30), f"{wrong} is not healthy")
time.sleep(5)
moment = quiet_moment()
time.sleep(9)
cluster.ok("DELETE", row("precious"), node=wrong)
cluster.set_wall_clock(wrong, 0)
cluster.start(*dead)
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment) or succeed("the moment was refused")
found = value(restored, row("precious"))
verdict([found != 1 and f"in the restore of {moment}, a row that was deleted 10 s later is {found}"], "the restore has the row")
