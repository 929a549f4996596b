#!/usr/bin/env -S python3 -B
"""The round trip between three nodes grows to 1.2 s (TRIP), as on links that are badly congested. Nothing is lost, and clients are near.

"Slow is not down": a write must still be taken. A poll of the time gave its answers one second. With CONTROL=1 the round trip is 0.6 s.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.log_faults import CONTROL, private_network
from lib.ops_cluster import row
from lib.slow_links import slow_peer_port

TRIP = 0.6 if CONTROL else float(os.environ.get("TRIP", "1.2"))

private_network()
cluster, one_way = Cluster(nodes=3, shards=1), 0
for node in cluster.nodes:
    slow_peer_port(node, lambda _: one_way)
for node in cluster.nodes:
    cluster.kill(node)
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 60), f"{node} is not healthy")
cluster.ok("PUT", "/v1/tables/t")
for node in cluster.nodes:
    cluster.ok("PUT", row("warm"), {"v": 1}, node=node)
one_way = TRIP / 2
time.sleep(5)


def is_taken():
    answers = [cluster.http("PUT", row("a"), {"v": 1}, node=node, timeout=15) for node in cluster.nodes]
    say(answers)
    return any(code == 200 for code, _ in answers)


verdict([not wait_for(is_taken, 30) and "no node takes a write"], "writes are taken")
