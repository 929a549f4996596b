#!/usr/bin/env -S python3 -B
"""Clients of three gateways write, each with a few calls under way. A replica that serves a gateway is stopped with SIGTERM, ten times in turn.

docs/namespace.md: "A replica that is stopped or moved away first answers all that it was sent, so nobody is disconnected."
MOVE=1 moves the replica away instead. CONTROL=1 stops a replica that serves no gateway.
"""
import os
import re
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wait_for, wire
from lib.compat_clients import Session
from lib.log_faults import CONTROL

cluster = Cluster(nodes=9, tune={"store_memory_mib": 64})
gateways, others, dropped, answers = cluster.nodes[-3:], cluster.nodes[:-3], [], []


def replicas():
    return [cluster.node(it["node"]) for it in cluster.shard()["replicas"]]


def has_stream(node):
    return bool(re.search(r"^stratum_gateway_streams\{.*\} [1-9]", cluster.http("GET", "/metrics", node=node)[1], re.MULTILINE))


def keep_writing(gateway):
    while True:
        session = None
        try:
            session = Session(cluster._address(gateway, "zookeeper"))
            for _ in range(4):
                session.send(wire.SET_DATA, wire.set_data("/"))
            while True:
                answers.append(session.call(wire.SET_DATA, wire.set_data("/"))[0])
        except OSError:
            dropped.extend([session] if session else [])
            time.sleep(0.1)


def until_served():
    before = len(answers)
    need(wait_for(lambda: not cluster.unhealthy() and len(answers) > before + 500, 60), "the clients are not served")


need(not set(gateways) & set(replicas()), "a gateway has a replica")
for gateway in gateways * 6:
    in_background(keep_writing, gateway)
counts = []
for _ in range(10):
    until_served()
    victim = need(wait_for(lambda: next((it for it in replicas() if has_stream(it) != CONTROL), None), 10), "no replica has the stream")
    before = len(dropped)
    if os.environ.get("MOVE"):
        kept = [it for it in replicas() if it is not victim]
        cluster.must("shard", "move", "s1", ",".join(map(str, [*kept, next(it for it in others if it not in [*kept, victim])])))
    else:
        victim.stop(signal.SIGTERM)
        cluster.start(victim)
    time.sleep(1)
    until_served()
    counts.append(len(dropped) - before)
    say(f"{victim}: {counts[-1]} clients were disconnected")
verdict([any(counts) and f"of 18 clients, {counts} were disconnected"], "nobody was disconnected")
