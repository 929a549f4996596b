#!/usr/bin/env -S python3 -B
"""Three of five nodes of the last release, which OLD names, are upgraded. The other two die, and the wall clock of a third is
0.9 s behind. A row gets 3 s to live, and the clock is corrected.

docs/guarantees.md: a minority of wrong clocks ends no life early, to within 5 ms.
That must hold during an upgrade too. With CONTROL=1 the clock is right.
"""
import os
import time

import lib.cluster
from lib import STRATUM, need, verdict, wait_for
from lib.false_clocks import ClockedCluster, Mortals

lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name an earlier release's program")
cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
right, _, (wrong, *dead) = cluster.roles()
for node in (node for node in cluster.nodes if node not in dead[:2]):
    cluster.kill(node)
    node.entry["argv"][0] = STRATUM
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
cluster.kill(*dead[:2])
time.sleep(8)
cluster.set_wall_clock(wrong, 0 if os.environ.get("CONTROL") else -0.9)
mortals = Mortals(cluster, right, "p", 3, kinds=["row"])
cluster.set_wall_clock(wrong, 0)
verdict(mortals.early_ends(right, slack=0.1), "the row lasted" if mortals.sent else "the write was refused")
