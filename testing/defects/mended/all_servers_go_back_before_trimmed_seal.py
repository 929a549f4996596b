#!/usr/bin/env -S python3 -B
"""A bare log is on n6 to n10. It is sealed at position 8, takes three more entries, and is trimmed to 8. All five come back on copies of their disks that end at 3.

The new segment then looks empty, and begins just at the trim point. But the MetaStore, on other nodes, knows where the last one ended. So the log must
wait for `stratum recover`, and give no position twice unasked.
"""
import time

from lib import Cluster, verdict
from lib.log_faults import append, create_log

cluster = Cluster(10, shards=1)
servers = cluster.nodes[5:]
log = create_log(cluster, "l")
cluster.must("shard", "move", log, "n6,n7,n8,n9,n10")
append(cluster, "l", list("abc"))
for node in servers:
    node.copy_data(f"{cluster.root}/copy-{node}")
append(cluster, "l", list("defgh"))
cluster.must("shard", "seal", log)
append(cluster, "l", list("ijk"))
cluster.must("log", "trim", "l", 8)

cluster.kill(*servers)
for node in servers:
    node.replace_data(f"{cluster.root}/copy-{node}")
cluster.start(*servers)
time.sleep(5)
code, said = cluster.cli("log", "append", "l", "z", timeout=25)
if code != 0:
    cluster.must("recover", "--accept-loss")
    append(cluster, "l", ["z"])
verdict([code == 0 and int(said) < 11 and f"position {said} was acknowledged twice",
         code != 0 and "gone back" not in said and f"the log does not say why it waits: {said}"], "no position was given twice")
