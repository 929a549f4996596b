#!/usr/bin/env -S python3 -B
"""A transaction with two fences for one partition, of which the first is stale, must fail and change nothing.

CONTROL=1 puts the second row in another partition.
"""
import os

from lib import Cluster, need, verdict

cluster = Cluster(shards=2, tune={"store_memory_mib": 64})
cluster.must("table", "create", "hosts")
leader = ["put", "hosts", "rack-7", "leader"]
cluster.must("table", *leader, "name=grace", "--fence", "/locks/leader", "--token", 8)
stale = [*leader, "name=ada", "--fence", "/locks/leader", "--token", 7]
need(cluster.cli("table", *stale)[0] != 0, "the stale token is not refused even by itself")

partition = "rack-8" if os.environ.get("CONTROL") else "rack-7"
other = ["put", "hosts", partition, "deploy", "state=running", "--fence", "/locks/deploy", "--token", 3]
code, said = cluster.cli("table", "transact", *stale, "--and", *other)
name = cluster.ok("GET", "/v1/tables/hosts/rows/rack-7/leader")["columns"]["name"]
verdict([name != "grace" and f"the holder of token 7 overwrote the row that the holder of token 8 had written, and the command exited with {code}"],
        f"the row is as token 8 left it, and the command said: {said}")
