#!/usr/bin/env -S python3 -B
"""The wall clocks are an hour ahead for a moment, between two rounds of the backup, and are corrected. From then on `--at` refuses
every moment of the hour *before* the jump, when all clocks were right, though it took them until then.

The note of the lead takes it off the last round's time, which was a true one. The refusal's advice, to add an hour, names a later
state. Every moment within `--keep` must stay restorable. With CONTROL=1 the clocks stay ahead for more than a round.
"""
import os
import time

from lib import verdict
from lib.backups import quiet_moment
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

cluster = ClockedCluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = f"{cluster.root}/backup"
cluster.must("backup", "start", folder, "--ship-every", "6s")
cluster.must("backup", "wait")
moment = quiet_moment()
cluster.ok("PUT", row(0), {"v": 0})
cluster.must("backup", "wait")
cluster.must("backup", "verify", folder, "--at", moment)
for node in cluster.nodes:
    cluster.set_wall_clock(node, 3600)
for _ in range(70 if os.environ.get("CONTROL") else 15):
    cluster.ok("PUT", row(0), {"v": 0})
    time.sleep(0.2)
for node in cluster.nodes:
    cluster.set_wall_clock(node, 0)
time.sleep(13)
code, said = cluster.cli("backup", "verify", folder, "--at", moment)
verdict([code != 0 and f"a moment from before any clock was wrong is refused: {said}"], "the moment is still taken")
