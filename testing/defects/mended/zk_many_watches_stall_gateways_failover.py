#!/usr/bin/env -S python3 -B
"""Each of three gateways has 200,000 one-time watches, and clients that only read. The replica that serves them is killed, three times in turn.

docs/namespace.md: "the gateway takes another, in about a third of a second. Sessions stay connected."
A new stream subscribed all of a gateway's topics in one step, under the replica's hub's lock. WATCHES sets their number, and CONTROL=1 leaves them out.
"""
import os
import re
import time

from lib import STALL_MAX, Cluster, in_background, need, say, verdict, wait_for
from lib.compat_clients import PING, Session
from lib.log_faults import CONTROL
from lib.wire import i64, string, vector

SET_WATCHES, WATCHES = 101, 0 if CONTROL else int(os.environ.get("WATCHES", "200000"))

cluster = Cluster(nodes=8, tune={"store_memory_mib": 64})
need(wait_for(lambda: not cluster.unhealthy(), 30), "the cluster is not healthy")
replicas = [cluster.node(it["node"]) for it in cluster.shard()["replicas"]]
gateways = [node for node in cluster.nodes if node not in replicas]
watchers, dropped, expired, waits = [Session(cluster._address(node, "zookeeper")) for node in gateways], [], [], []


def metric(node, name):
    return sum(map(int, re.findall(rf"^stratum_{name}\{{.*\}} (\d+)", cluster.http("GET", "/metrics", node=node, timeout=30)[1], re.MULTILINE)))


def keep_reading(node, seconds):
    last = None
    while True:
        session = None
        try:
            session = last = Session(cluster._address(node, "zookeeper"), seconds, resume=last)
            if session.is_expired:
                return expired.append(f"{seconds} s at {node}")
            while True:
                began = time.monotonic()
                session.exists("/")
                waits.append(time.monotonic() - began)
                time.sleep(0.05)
        except OSError:
            dropped.extend([f"{seconds} s at {node}"] if session else [])
            time.sleep(0.1)


for first in range(0, WATCHES, 5000):
    for watcher in watchers:
        paths = [string(f"/services/{watcher.id}/{k}") for k in range(first, first + 5000)]
        need(watcher.call(SET_WATCHES, i64(0) + vector([]) + vector(paths) + vector([]))[0] == 0, "the watches are refused")
for node in gateways:
    for seconds in 4, 10, 40:
        in_background(keep_reading, node, seconds)
for _ in range(3):
    [watcher.send(PING) for watcher in watchers]
    victim = max(replicas, key=lambda node: metric(node, "gateway_streams"))
    time.sleep(1)
    cluster.kill(victim)
    time.sleep(8)
    cluster.start(victim)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{victim} does not come back")
    say(f"{victim}: longest wait {max(waits):.1f} s, streams opened {[metric(node, 'gateway_streams_opened_total') for node in gateways]}")
verdict([expired and f"sessions expired, though their clients called again at once: {expired}",
         dropped and f"readers were disconnected: {dropped}", max(waits) > STALL_MAX and f"a read waited {max(waits):.1f} s"],
        f"a read waited {max(waits):.1f} s at most")
