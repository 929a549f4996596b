#!/usr/bin/env -S python3 -B
"""A `log switch` that a move overtook is tried again with the old servers, and puts a log back on nodes that were drained since.

The node that took the command waits for a hung host, and is paused itself meanwhile. The log is moved, and three of its former servers are
drained: each "holds nothing now, and may be switched off". Both nodes wake. The order is void, but the first gives it again for the new segment, with
the list of servers from before the move. If the three are switched off before the controller has moved it home, the log has lost its majority.

CONTROL=1 makes the same pauses with no switch.
"""
import itertools
import signal
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL, append, create_log, read_log
from lib.ops_cluster import at

cluster = Cluster(nodes=10, shards=1, tune={"store_memory_mib": 32})
shard, controller = create_log(cluster, "journal"), cluster.roles()[1]
rest = [node for node in cluster.nodes if node is not controller]
hung, asked, drained = rest[0], rest[1], rest[-3:]


def move(nodes):
    cluster.ok("POST", f"/v1/shards/{shard}/move", {"nodes": [node.id for node in nodes]}, node=controller, timeout=60)


def is_on_drained():
    shards = (cluster.status(controller) or {}).get("shards", [])
    return any(it["id"] == shard and drained[0].id in it["log_servers"] for it in shards)


cluster.must("shard", "move", "s1", ",".join(node.id for node in [controller, *rest[2:6]]))
move([hung, *rest[-4:]])
append(cluster, "journal", ["first"])
time.sleep(2)
hung.send(signal.SIGSTOP)
if not CONTROL:
    cluster.spawn(STRATUM, "log", "switch", shard, "native", *at(asked), output="switch.log")
time.sleep(0.25)
asked.send(signal.SIGSTOP)
move([controller, *rest[2:6]])
hung.send(signal.SIGCONT)
for node in drained:
    say(cluster.must("node", "drain", node.id, *at(controller)))
need(not is_on_drained(), "the log has not left")
asked.send(signal.SIGCONT)
if wait_for(is_on_drained, 8, pause=0.002):
    cluster.kill(*drained)
time.sleep(3)
say(chain := cluster.must("log", "chain", shard, *at(controller)))
lines = [line for line in chain.splitlines() if line.startswith("segment")]
went_back = any(f" {drained[0]} " not in old and f" {drained[0]} " in new for old, new in itertools.pairwise(lines))
is_readable = read_log(cluster, "journal", 10) == ["first"]
verdict([went_back and f"{asked} woke, and put the log back on the drained {drained}",
         not is_readable and f"they were switched off, and it cannot be read: {cluster.findings(controller)}"], "the log stays where it is")
