#!/usr/bin/env -S python3 -B
"""A script's variable is empty, and it watches that partition by HTTP or by the command. It is given every other partition's rows as its own.

A scan of that partition is refused, and so is the Python client's watch. With CONTROL=1 it watches another partition that has no rows.
"""
from lib import Cluster, verdict
from lib.log_faults import CONTROL

cluster, partition = Cluster(nodes=1, shards=1), "mine" if CONTROL else ""
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=3600000")
cluster.ok("PUT", "/v1/tables/t/rows/theirs/limits", {"v": 1})
answers = {"HTTP": cluster.http("GET", f"/v1/tables/t/watch?partition={partition}&with_rows&once"),
           "the command": cluster.cli("table", "watch", "t", partition, "--once")}
verdict(["theirs" in str(answer) and f"{way} gave another partition's row" for way, answer in answers.items()], "no other partition's row came")
