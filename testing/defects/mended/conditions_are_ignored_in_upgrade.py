#!/usr/bin/env -S python3 -B
"""A cluster of the last release (named by OLD) is upgraded node by node. At each step, every node is sent deletes whose
condition does not hold, by gRPC and by HTTP.

docs/tables.md: "Until an upgrade from 97c10ed1 is final, every node refuses that. None ignores a condition."
"""
import os
import signal

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3)
cluster.must("table", "create", "t")
cluster.must("table", "put", "t", "p", "s", "left:=0")
lib.cluster.STRATUM = STRATUM
wrong = []


def try_every_node(words):
    for node in cluster.nodes:
        code, said = cluster.cli("table", "delete", "t", "p", "s", "--if", "left >= 1", "--timeout", 2, "--node", node.entry["table"])
        status, _ = cluster.http("POST", "/v1/tables/t/rows/p", [{"sort": "s", "delete": True, "if": [["left", ">=", 1]]}], node=node)
        wrong.append((code == 0 or status == 200) and f"{node} ignored the condition")
        told.append(said)
        code, _ = cluster.cli("table", "transact", "--timeout", 2, "--node", node.entry["table"], "delete", "t", "q", "s", "--and", "delete", "t", "p", "s", "--if", "left >= 1")
        wrong.append(code == 0 and f"{node} ignored a transaction's condition")
    wrong.append(not any(words in it for it in told) and f"no node said {words!r}: {told[-1]}")


told = []
for node in cluster.nodes:
    try_every_node("too old for this call")
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = STRATUM
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 60), f"{node} did not return")
    if node is cluster.nodes[0]:
        cluster.must("upgrade", "hold")
try_every_node("need format 8")
cluster.must("upgrade", "finalize")
try_every_node("the row is p s")
cluster.must("table", "delete", "t", "p", "s", "--if", "left = 0")
cluster.must("table", "transact", "put", "t", "p", "s", "left:=1", "--and", "put", "t", "q", "s", "left:=1")
verdict(wrong, "each write was refused, or its condition was checked")
