#!/usr/bin/env -S python3 -B
"""A paused node obeys an old order when it wakes, and undoes a later `layer enable` that was acknowledged.

A replica hangs. The operator switches fencing off, through a node with no replica. The order goes to the hung node first, and
then to another, which does it. The shard is moved off the hung node, and fencing is switched on again. All three commands
succeed. The hung node wakes, finds the first order in its socket, and switches fencing off for good: every fenced write fails.

CONTROL=1 gives the first command only once the hung node is known to be down, so that it gets no order.
"""
import os
import signal
import time

from lib import Cluster, need, verdict

cluster = Cluster(nodes=7, shards=1, tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")
leader = cluster.roles()[1]
rest = [node for node in cluster.nodes if node is not leader]
hung = rest[0]


def order(path, body):
    answer = cluster.http("POST", f"/v1/{path}", body, node=leader, timeout=60)
    need(answer[0] == 200, f"{path}: {answer}")


def fenced_write():
    return cluster.http("PUT", "/v1/tables/t/rows/p/s?lock=l&token=1", {"v": 1}, node=leader)


order("shards/s1/move", {"nodes": [node.id for node in rest[:5]]})
time.sleep(2)
hung.send(signal.SIGSTOP)
if os.environ.get("CONTROL"):
    time.sleep(4)
order("layers/fencing", {"on": False})
order("shards/s1/move", {"nodes": [node.id for node in rest[1:]]})
order("layers/fencing", {"on": True})
need(fenced_write()[0] == 200, "no fenced write is taken to begin with")
hung.send(signal.SIGCONT)
time.sleep(4)
status, answer = fenced_write()
verdict([status != 200 and f"fencing was switched on, but since {hung} woke a fenced write gets {status} {answer}"], "fencing stays on")
