#!/usr/bin/env -S python3 -B
"""After a cluster of one node has been paused with its machine, a row and a TTL node are written. They must have their whole lives.

docs/tables.md: a row is deleted "never early". docs/guarantees.md, Time: "No node adds to the time by its own clocks."
The machine sleeps for 8 s, in which its steady clock stands still, as a virtual machine's can. Its wall clock is right throughout.
The shard's time then lags, and catches up.

CONTROL=1 pauses the process with its clocks running.
"""
import os
import time

from lib import Bystander, need, verdict
from lib.false_clocks import ClockedCluster, Mortals

cluster = ClockedCluster(nodes=1, tune={"store_memory_mib": 32})
node = cluster.nodes[0]
for table in ("t", "bystander"):
    cluster.ok("PUT", f"/v1/tables/{table}")
Bystander(cluster, ["table"])
time.sleep(1)
cluster.pause(node, 8, with_clocks=not os.environ.get("CONTROL"))
time.sleep(2)
mortals = Mortals(cluster, node, "m", 20)
need(len(mortals.sent) == 2, "a write was refused")
verdict(mortals.early_ends(node), "both had their whole lives")
