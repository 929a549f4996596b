#!/usr/bin/env -S python3 -B
"""A cluster of 0.7.0 (named by OLD) is upgraded, at first without a dead node. At each step, every node is sent
deletes whose condition does not hold, by gRPC and by HTTP.

docs/tables.md: "Until an upgrade from 97c10ed1 is final, every node refuses that. None ignores a condition."
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3)
cluster.must("table", "create", "t")
cluster.must("table", "put", "t", "p", "s", "left:=0")
lib.cluster.STRATUM = STRATUM
wrong = []


def try_each(nodes, words):
    for node in nodes:
        code, said = cluster.cli("table", "delete", "t", "p", "s", "--if", "left >= 1", "--timeout", 2, "--node", node.entry["table"])
        status, _ = cluster.http("POST", "/v1/tables/t/rows/p", [{"sort": "s", "delete": True, "if": [["left", ">=", 1]]}], node=node)
        wrong.append((code == 0 or status == 200) and f"{node} ignored the condition")
        told.append(said)
        code, _ = cluster.cli("table", "transact", "--timeout", 2, "--node", node.entry["table"], "delete", "t", "q", "s", "--and", "delete", "t", "p", "s", "--if", "left >= 1")
        wrong.append(code == 0 and f"{node} ignored a transaction's condition")
    wrong.append(not any(words in it for it in told) and f"no node said {words!r}: {told[-1]}")


told = []
*upgraded, absent = cluster.nodes
try_each(cluster.nodes, "too old for this call")
cluster.kill(absent)
cluster.upgrade_at_once(*upgraded)
try_each(upgraded, "need format 8")
cluster.upgrade_at_once(absent)
cluster.must("upgrade", "finalize")
try_each(cluster.nodes, "the row is p s")
cluster.must("table", "delete", "t", "p", "s", "--if", "left = 0")
cluster.must("table", "transact", "put", "t", "p", "s", "left:=1", "--and", "put", "t", "q", "s", "left:=1")
verdict(wrong, "each write was refused, or its condition was checked")
