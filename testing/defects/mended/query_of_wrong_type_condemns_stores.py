#!/usr/bin/env -S python3 -B
"""Two keyspaces of one's own database share a number, so a query reads a row as the wrong type. Its client tries each node.

The query must fail, and every replica keep its store. CONTROL=1 asks about an account that has no row.
"""
import time

from lib import Cluster, in_background, say, verdict
from lib.log_faults import CONTROL
from lib.own_programs import call, must_call, use_program

ROW = "/v1/tables/bystander/rows/p/s"

use_program("faulty")
cluster = Cluster(shards=1, tune={"store_memory_mib": 128}, env={"LEDGER": "1"})
cluster.ok("PUT", "/v1/tables/bystander")
cluster.ok("PUT", ROW, {"v": 1})
node = cluster.nodes[0]
must_call(node, "POST", f"/deposit/ada/100?session={must_call(node, 'POST', '/sessions')}&request=1")


def keep_asking():
    while True:
        for it in cluster.nodes:
            if call(it, "GET", f"/owner/{'nobody' if CONTROL else 'ada'}")[0] not in (0, 429, 503, 504):
                return
        time.sleep(0.1)


in_background(keep_asking)
time.sleep(2)
rounds, deadline = [], time.monotonic() + 15
while time.monotonic() < deadline:
    rounds.append(any(cluster.http("GET", ROW, node=it)[0] == 200 for it in cluster.nodes))
    time.sleep(0.2)
condemned = []
for it in cluster.nodes:
    with open(it.log, errors="replace") as log:
        condemned += [it] * ("the replica must rebuild" in log.read())
say(f"{sum(rounds)} of {len(rounds)} gets of a table were answered by some node")
verdict([condemned and f"reads made {condemned} give up sound stores, and no node answered {rounds.count(False)} of {len(rounds)} gets of a table"],
        "every store is kept")
