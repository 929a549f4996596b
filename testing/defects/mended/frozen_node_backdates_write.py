#!/usr/bin/env -S python3 -B
"""One node of five takes a write, and is then frozen for 8 s with both of its clocks, as a virtual machine is. Meanwhile the operator
notes a moment. After the node wakes, a row is deleted through it. A restore of that moment lacks the row.

The node's last poll still seems fresh, so it stamps the delete with the time from before the freeze. Four of five clocks are right,
so a write that was sent 5 s after the moment must not be in its restore. With CONTROL=1 the clocks run on during the pause.
"""
import os
import signal
import time

from lib import succeed, verdict
from lib.backups import quiet_moment, restore
from lib.false_clocks import STEADY, WALL, ClockedCluster
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = f"{cluster.root}/backup"
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("backup", "wait")
frozen = cluster.roles()[2][0]
cluster.ok("PUT", row("precious"), {"v": 1}, node=frozen)
frozen.send(signal.SIGSTOP)
time.sleep(0.05)
stopped = time.monotonic_ns()
time.sleep(2)
moment = quiet_moment()
time.sleep(4)
if not os.environ.get("CONTROL"):
    cluster.errors[frozen.id][STEADY] = cluster.errors[frozen.id][WALL] = stopped - time.monotonic_ns()
frozen.send(signal.SIGCONT)
cluster.ok("DELETE", row("precious"), node=frozen)
cluster.set_wall_clock(frozen, 0)
restored = restore(cluster, folder, moment) or succeed("the moment was refused")
found = value(restored, row("precious"))
verdict([found != 1 and f"in the restore of {moment}, a row that was deleted 5 s later is {found}"], "the restore has the row")
