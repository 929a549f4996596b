#!/usr/bin/env -S python3 -B
"""Three of a cluster's five seeds are drained and removed. One of them was only paused, and wakes. Then every node restarts.

The rest must still start, though most of their seeds are off the map, and have every row. The one that woke joins again.
"""
import signal

from lib import Cluster, need, verdict, wait_for

cluster = Cluster(nodes=8, shards=1, tune={"store_memory_mib": 64, "flush_every": "200ms"})
gone, paused, staying = cluster.nodes[:2], cluster.nodes[2], cluster.nodes[3:]
at = ("--node", staying[0].entry["http"])


def listed():
    status, members = cluster.http("GET", "/v1/nodes", node=staying[0])
    return status == 200 and [it["id"] for it in members]


cluster.ok("PUT", "/v1/tables/t")
for node in [*gone, paused]:
    cluster.ok("PUT", f"/v1/tables/t/rows/{node}/s", {}, node=staying[0])
    need(wait_for(lambda node=node: cluster.cli("node", "drain", node, *at)[0] == 0, 120), f"{node} is not drained")
    node.send(signal.SIGSTOP if node is paused else signal.SIGKILL)
    need(wait_for(lambda node=node: cluster.cli("node", "remove", node, *at)[0] == 0, 60), f"{node} is not removed")
problems = []
if not wait_for(lambda: listed() == [it.id for it in staying], 30):
    problems.append(f"after the removals, the list has {listed()}")
paused.send(signal.SIGCONT)
running = [paused, *staying]
if not wait_for(lambda: listed() == [it.id for it in running], 60):
    problems.append(f"after {paused} woke, the list has {listed()}")
cluster.kill(*running)
cluster.start(*running)
if not wait_for(lambda: all(cluster.http("GET", "/healthz", node=it)[0] == 200 for it in running), 120):
    problems.append("after a restart, the nodes are not healthy")
for node in [*gone, paused]:
    cluster.ok("GET", f"/v1/tables/t/rows/{node}/s", node=paused)
verdict(problems, "the cluster does without its first seeds")
