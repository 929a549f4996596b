#!/usr/bin/env -S python3 -B
"""A transaction that is sent again under its ID, with its parts in another order, must get its first answer.

Its parts are in two tables on four shards, and each try goes to another node.
CONTROL=1 keeps the order.
"""
import os

from lib import Cluster, verdict
from lib.instance_backups import SMALL

cluster = Cluster(nodes=3, shards=4, tune=SMALL)
for table in "ab":
    cluster.ok("PUT", f"/v1/tables/{table}")
session = cluster.ok("POST", "/v1/sessions")["session"]
parts = [{"table": "ab"[k % 2], "partition": f"p{k}", "mutations": [{"sort": "", "add": {"n": k + 1}}]} for k in range(8)]
problems = set()
for turn in range(len(parts)):
    order = parts if os.environ.get("CONTROL") else parts[turn:] + parts[:turn]
    code, answer = cluster.http("POST", f"/v1/transactions?session={session}&request=1&settled_below=1", order, node=cluster.nodes[turn % 3])
    sums = [it["rows"][0]["columns"]["n"] for it in answer["results"]] if code == 200 else answer
    problems.add(sums != [it["mutations"][0]["add"]["n"] for it in order] and f"try {turn} was told {code} {sums}")
verdict(list(problems), "it took effect once, and each try got the first answer")
