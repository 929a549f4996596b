#!/usr/bin/env -S python3 -B
"""Two of five nodes die, and a third restarts with its wall clock an hour behind. One shard has been written to, and the other has been idle.

The idle shard's time then falls behind, by up to as long as it was idle, and the map's with it. So the backup hardly gains a moment, though it ships every second. `backup status`
says that all was saved "0.0ns ago", and status finds nothing about the backup or the clock. A restore of the latest moment lacks writes
that were acknowledged 10 s before. It must have them, or status must say so. With CONTROL=1 the clock is right.
"""
import os
import time

from lib import Cluster, say, verdict
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=2)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s")
right, _, (wrong, *dead) = cluster.roles()
for _ in range(45):
    cluster.ok("PUT", row("a"), {"v": 0}, node=right)
    time.sleep(1)
cluster.kill(*dead[:2], wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
cluster.start(wrong)
time.sleep(25)
cluster.ok("PUT", row("a"), {"v": 1}, node=right)
time.sleep(10)
status, findings = cluster.must("backup", "status"), cluster.findings()
say(time.strftime("%T", time.gmtime()), status, findings)
found = value(Cluster(second=True, command=("restore", folder)), row("a"))
is_told = any("backup" in it or "clock" in it for it in findings)
verdict([found != 1 and not is_told and f"a row that was written 10 s before is {found} in the restore, and no status tells"], "it is there, or status tells")
