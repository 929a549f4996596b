#!/usr/bin/env -S python3 -B
"""A shard is quiet for 20 s, and `backup wait` prints a moment. All five nodes stop. Three come back, one with its wall clock an hour behind,
a row is written and a snapshot is taken. The clock is corrected, and the others come back.

docs/backup.md: any moment within `--keep` stays restorable, and a printed one is not refused for a doubt. But that snapshot is dated just after the
shard's last write, so the one that the moment needs is deleted too early, by as long as the shard was quiet. With CONTROL=1 the clock is right.
"""
import os
import time

from lib import need, verdict, wait_for
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

KEEP = 30
cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s", "--snapshot-every", "2s", "--keep", f"{KEEP}s")
cluster.ok("PUT", row("a"), {"v": 1})
time.sleep(20)
asked = time.monotonic()
moment = cluster.must("backup", "wait")
first, late = cluster.nodes[:3], cluster.nodes[3:]
cluster.kill(*cluster.nodes)
cluster.set_wall_clock(first[2], 0 if os.environ.get("CONTROL") else -3600)
cluster.start(*first)
need(wait_for(lambda: not cluster.unhealthy(*first), 30), "they are not healthy")
cluster.ok("PUT", row("a"), {"v": 2})
time.sleep(4)
cluster.set_wall_clock(first[2], 0)
cluster.start(*late)
problem = None
while not problem and (age := time.monotonic() - asked) < KEEP - 4:
    code, text = cluster.cli("backup", "verify", folder, "--at", moment)
    problem = code and f"{moment} is refused after {age:.0f} s of the {KEEP} s that it is to be kept: {' '.join(text.split())}"
    time.sleep(0.5)
verdict([problem], "the moment stayed restorable")
