#!/usr/bin/env -S python3 -B
"""A transaction is applied while the upgrade from 0.8.0 (named by OLD) is held, and sent again under its ID afterwards, with its parts in another order.

It must take effect once, and a retry in the first order must still get its answer. New requests of that session must work, in any order.
CONTROL=1 makes the first try after `finalize`.
"""
import os
import signal

import lib.cluster
from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.instance_backups import SMALL

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3, shards=4, tune=SMALL)
lib.cluster.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t?shards=4")
for node in cluster.nodes:
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 40), f"{node} did not return")
    if node is cluster.nodes[0]:
        cluster.must("upgrade", "hold")


def finalize():
    need(wait_for(lambda: cluster.cli("upgrade", "finalize")[0] == 0, 20), "the upgrade does not end")
    wait_for(lambda: False, 3)


def send(number, step):
    parts = [{"table": "t", "partition": f"p{number}-{k}", "mutations": [{"sort": "s", "add": {"n": 1}}]} for k in range(2)]
    return cluster.http("POST", f"/v1/transactions?session={session}&request={number}", parts[::step])[0]


if os.environ.get("CONTROL"):
    finalize()
session, numbers = cluster.ok("POST", "/v1/sessions")["session"], range(1, 11)
need(all(send(it, 1) == 200 for it in numbers), "a first try failed")
finalize()
say("the retries are told", [send(it, -1) for it in numbers])
later = range(11, 21)
refused = [it for it in numbers if send(it, 1) != 200] + [it for it in later for step in (1, -1) if send(it, step) != 200]
twice = [it for it in [*numbers, *later] if cluster.ok("GET", f"/v1/tables/t/rows/p{it}-0/s")["columns"]["n"] != 1]
verdict([twice and f"the transactions {twice} took effect twice", refused and f"{refused} got no answer"], "each took effect once")
