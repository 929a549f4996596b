#!/usr/bin/env -S python3 -B
"""One node of five has a wall clock that is an hour behind, and `table restore` calls that one. A row that expired before the restore must
stay gone, and another must keep its end.

With CONTROL=1 every clock is right.
"""
import os
import time

from lib import need, say, verdict, wait_for
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.instance_backups import SMALL
from lib.ops_cluster import at, row

cluster = ClockedCluster(shards=1, tune=SMALL)
cluster.must("table", "create", "t")
folder = start_backup(cluster)
cluster.ok("PUT", row("short") + "?ttl_ms=8000", {"v": 1})
cluster.ok("PUT", row("long") + "?ttl_ms=600000", {"v": 1})
label = cluster.must("backup", "wait")
cluster.ok("GET", row("short"))
slow = cluster.roles()[2][-1]
if not os.environ.get("CONTROL"):
    cluster.set_wall_clock(slow, -3600)
need(wait_for(lambda: cluster.http("GET", row("short"))[0] == 404, 30), "the row does not expire")
say(cluster.must("table", "restore", "t", folder, "--at", label, "--to", "copy", *at(slow)))
cluster.set_wall_clock(slow, 0)
time.sleep(10)
code, revived = cluster.http("GET", row("short", "copy"))
saved, restored = (cluster.ok("GET", row("long", table))["expires_at_ms"] for table in ("t", "copy"))
verdict([code == 200 and f"a row that had expired before the restore is back for {revived['expires_at_ms'] / 1000 - time.time():.0f} s",
         restored - saved > 5000 and f"a row's end has moved by {(restored - saved) / 1000:.0f} s"], "the rows kept their ends")
