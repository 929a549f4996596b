#!/usr/bin/env -S python3 -B
"""A bare log is on n6 to n10, has entries 0 to 7, and is trimmed to 6. All five come back on copies of their disks that end at 3.

The MetaStore, on other nodes, knows the trim point. So the log must wait for `stratum recover`, and give no position twice unasked.
"""
import time

from lib import Cluster, verdict
from lib.log_faults import append, create_log

cluster = Cluster(10, shards=1)
servers = [cluster.node(f"n{number}") for number in range(6, 11)]
log = create_log(cluster, "l")
cluster.must("shard", "move", log, "n6,n7,n8,n9,n10")
append(cluster, "l", list("abc"))
for node in servers:
    node.copy_data(f"{cluster.root}/copy-{node}")
append(cluster, "l", list("defgh"))
cluster.must("log", "trim", "l", 6)

cluster.kill(*servers)
for node in servers:
    node.replace_data(f"{cluster.root}/copy-{node}")
cluster.start(*servers)
time.sleep(5)
code, said = cluster.cli("log", "append", "l", "z", timeout=15)
if code != 0:
    print(said)
    cluster.must("recover", "--accept-loss")
    append(cluster, "l", ["z"])
verdict([code == 0 and int(said) < 8 and f"position {said} was acknowledged twice"], "no position was given twice")
