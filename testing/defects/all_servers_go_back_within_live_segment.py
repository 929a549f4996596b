#!/usr/bin/env -S python3 -B
"""A bare log is on n6 to n10, and has eight entries in its first segment. All five come back on copies of their disks that end at 3.

No position may be given twice. The cause: no append passes through the MetaStore, so all that is left is as if the last five had never been sent.
With CONTROL=1 the disks stay as they are.
"""
import os
import time

from lib import Cluster, verdict
from lib.log_faults import append, create_log

cluster = Cluster(10, shards=1)
servers = cluster.nodes[5:]
cluster.must("shard", "move", create_log(cluster, "l"), "n6,n7,n8,n9,n10")
append(cluster, "l", list("abc"))
for node in servers:
    node.copy_data(f"{cluster.root}/copy-{node}")
append(cluster, "l", list("defgh"))

cluster.kill(*servers)
for node in [] if os.environ.get("CONTROL") else servers:
    node.replace_data(f"{cluster.root}/copy-{node}")
cluster.start(*servers)
time.sleep(5)
code, said = cluster.cli("log", "append", "l", "z", timeout=25)
verdict([code == 0 and int(said) < 8 and f"position {said} was acknowledged twice"], "no position was given twice")
