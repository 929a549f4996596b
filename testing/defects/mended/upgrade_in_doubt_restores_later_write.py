#!/usr/bin/env -S python3 -B
"""Three of five nodes of the last release, which OLD names, are upgraded, with a backup running. The other two die, and an upgraded
one restarts with its wall clock an hour behind. A row is then overwritten. The clock is corrected, and the upgrade is finished.

docs/backup.md: a moment is refused if clocks disagreed so that a later write may bear an earlier time.
So `--at` a moment before the overwrite must not restore that.
With CONTROL=1 the clock is right.
"""
import os
import time

import lib.cluster
from lib import STRATUM, need, verdict, wait_for
from lib.backups import quiet_moment, restore, start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row, value

lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name the last release's program")
cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s")
cluster.ok("PUT", row("a"), {"v": 1})
right, _, (wrong, *dead) = cluster.roles()
living = [node for node in cluster.nodes if node not in dead[:2]]
lib.cluster.STRATUM = STRATUM
for node in cluster.nodes:
    node.entry["argv"][0] = STRATUM
for node in living:
    cluster.kill(node)
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
time.sleep(3)
cluster.kill(*dead[:2], wrong)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -3600)
time.sleep(10)
moment, then = quiet_moment(), time.monotonic() - 1
time.sleep(10)
cluster.start(wrong)
need(wait_for(lambda: not cluster.unhealthy(*living), 30), f"{wrong} is not healthy")
later = time.monotonic() - then
answer = cluster.http("PUT", row("a"), {"v": 2}, node=right, timeout=30)
need(answer[0] == 200 or "wall clocks disagree" in str(answer), f"the overwrite gets {answer}")
cluster.set_wall_clock(wrong, 0)
cluster.start(*dead[:2])
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment)
verdict([restored and value(restored, row("a")) != 1 and f"the restore has a write that was sent {later:.0f} s after its moment"],
        "it is as it was" if restored else "the moment is refused")
