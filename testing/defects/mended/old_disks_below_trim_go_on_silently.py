#!/usr/bin/env -S python3 -B
"""A bare log is on n3 alone, has entries 0 to 7, and is trimmed to 6. n3 comes back on a copy of its disk that ends at 3.

The chain proves that the disk went back, and the seal has a guard for that ("its servers' disks have gone back ... `stratum recover`").
But the guard does not fire. The log goes on at 6, gives acknowledged positions to other entries, and status is healthy.
It must wait for `stratum recover`, or at least say so. With CONTROL=1 the node keeps its newest disk.
"""
import time

from lib import Cluster, verdict
from lib.log_faults import CONTROL, append, create_log

cluster = Cluster(shards=1)
node = cluster.node("n3")
create_log(cluster, "l")
cluster.must("log", "switch", "l", "local", "--only-on", node)
append(cluster, "l", list("abc"))
node.copy_data(f"{cluster.root}/copy")
append(cluster, "l", list("defgh"))
cluster.must("log", "trim", "l", 6)

cluster.kill(node)
if not CONTROL:
    node.replace_data(f"{cluster.root}/copy")
node.start()
time.sleep(5)
code, position = cluster.cli("log", "append", "l", "z", timeout=15)
if code != 0:
    cluster.must("recover", "--accept-loss")
    append(cluster, "l", ["z"])
verdict([node.has_ended() and f"{node} ended",
         code == 0 and int(position) < 8 and f"position {position} was acknowledged twice, and status has the findings {cluster.findings()}"],
        "no position was given twice")
