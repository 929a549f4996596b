#!/usr/bin/env -S python3 -B
"""A paused node obeys an old order when it wakes, and puts a log back on nodes that were drained since.

A host of a log hangs, and the log is moved off it. The controller's order goes to the hung node first, and then to another, which
does it. Later three of the log's servers are drained: each "holds nothing now, and may be switched off". The hung node wakes,
finds the order in its socket, and seals the log back onto those three. The controller moves it home again in a moment. If the
three are switched off within that moment, the log has lost its majority for good, with whatever only they had acknowledged.

CONTROL=1 moves the log only once the hung node is known to be down, so that it gets no order.
"""
import signal
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL, append, create_log, read_log

cluster = Cluster(nodes=9, shards=1, tune={"store_memory_mib": 32})
shard, controller = create_log(cluster, "journal"), cluster.roles()[1]
rest = [node for node in cluster.nodes if node is not controller]
hung, drained = rest[0], rest[-3:]


def move(nodes):
    cluster.ok("POST", f"/v1/shards/{shard}/move", {"nodes": [node.id for node in nodes]}, node=controller, timeout=60)


def is_on_drained():
    shards = (cluster.status(controller) or {}).get("shards", [])
    return any(it["id"] == shard and drained[0].id in it["log_servers"] for it in shards)


move([hung, *rest[-4:]])
append(cluster, "journal", ["first"])
time.sleep(2)
hung.send(signal.SIGSTOP)
if CONTROL:
    time.sleep(4)
move(rest[-5:])
for node in drained:
    say(cluster.must("node", "drain", node.id))
need(not is_on_drained(), "the log has not left")
hung.send(signal.SIGCONT)
went_back = wait_for(is_on_drained, 3, pause=0.002)
cluster.kill(*drained)
time.sleep(3)
is_readable = read_log(cluster, "journal", 10) == ["first"]
verdict([went_back and f"{hung} woke, and put the log back on the drained {drained}",
         not is_readable and f"they were switched off, and it cannot be read: {cluster.findings(controller)}"], "the log stays where it is")
