#!/usr/bin/env -S python3 -B
"""A paused node obeys an old order when it wakes, and switches leases on after `layer disable lease` has succeeded.

A replica hangs. The operator tries to switch leases on, through a node with no replica. That fails, since the hung node does not
answer, but the order lies in its socket. The operator switches leases off, to be sure, and that succeeds. The node wakes, and
switches them on for good. Reads now rest on clocks, though the last command and the cluster's record both say that they do not.

CONTROL=1 gives the first command only once the hung node is known to be down, so that it gets no order.
"""
import os
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wait_for

cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")
asker = cluster.roles()[1]
replicas = [node for node in cluster.nodes if node is not asker]
cluster.ok("POST", "/v1/shards/s1/move", {"nodes": [node.id for node in replicas]}, timeout=60)


def keep_reading():
    while True:
        cluster.http("GET", "/v1/tables/t/rows/p/s", node=asker)
        time.sleep(0.002)


def switch_leases(on):
    return cluster.http("POST", "/v1/layers/lease", {"on": on}, node=asker, timeout=60)


time.sleep(2)
replicas[0].send(signal.SIGSTOP)
if os.environ.get("CONTROL"):
    time.sleep(4)
say("on:", switch_leases(True))
need(switch_leases(False)[0] == 200, "leases cannot be switched off")
replicas[0].send(signal.SIGCONT)
time.sleep(3)
for _ in range(3):
    in_background(keep_reading)
holders = wait_for(lambda: cluster.shard()["leaseholders"], 4)
verdict([holders and f"leases were switched off, but since {replicas[0]} woke {holders} serves reads by one"], "leases stay off")
