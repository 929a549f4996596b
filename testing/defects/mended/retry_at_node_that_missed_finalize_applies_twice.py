#!/usr/bin/env -S python3 -B
"""One node is paused while the upgrade from 0.8.0 (named by OLD) is finalized. Afterwards a new session sends a transaction to it.

The transaction is sent again under its ID to another node, with its parts in another order. It must take effect once (R5, T18, T31;
transactions.md: "the parts may be in another order"). The session is opened, and both tries are sent, after `finalize` has returned.
CONTROL=1 wakes the node some seconds before the tries.
"""
import os
import signal
import time

import lib.cluster
from lib import STRATUM, Cluster, in_background, need, say, verdict, wait_for
from lib.instance_backups import SMALL

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=5, shards=4, tune=SMALL)
lib.cluster.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t?shards=4")
for node in cluster.nodes:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 40), f"{node} did not return")
    if node is cluster.nodes[0]:
        cluster.must("upgrade", "hold")
late = cluster.roles()[2][-1]
door = next(node for node in cluster.nodes if node is not late)
time.sleep(3)
cluster.ok("PUT", "/v1/tables/t/rows/warm/s", {"n": 1}, node=late)

late.send(signal.SIGSTOP)
say("finalize:", cluster.must("upgrade", "finalize"))
time.sleep(2)
if os.environ.get("CONTROL"):
    late.send(signal.SIGCONT)
    time.sleep(5)
session, numbers, first = cluster.ok("POST", "/v1/sessions", node=door)["session"], range(1, 21), {}


def send(number, step, node):
    parts = [{"table": "t", "partition": f"p{number}-{k}", "mutations": [{"sort": "s", "add": {"n": 1}}]} for k in range(2)]
    return cluster.http("POST", f"/v1/transactions?session={session}&request={number}", parts[::step], node=node, timeout=20)[0]


tries = [in_background(lambda it: first.update({it: send(it, 1, late)}), it) for it in numbers]
time.sleep(1)
say("the retries are told", [send(it, -1, door) for it in numbers])
late.send(signal.SIGCONT)
for thread in tries:
    thread.join()
say("the first tries are told", [first[it] for it in numbers])
twice = [it for it in numbers if cluster.ok("GET", f"/v1/tables/t/rows/p{it}-0/s", node=door)["columns"]["n"] != 1]
verdict([twice and f"the transactions {twice} took effect twice"], "each took effect once")
