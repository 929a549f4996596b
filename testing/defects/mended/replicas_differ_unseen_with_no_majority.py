#!/usr/bin/env -S python3 -B
"""A database of one's own writes its process's ID to a row, so each replica has another state and none has a majority.

Status must say so, and not before.
"""
from lib import Cluster, verdict, wait_for
from lib.own_programs import must_call, use_program

use_program("faulty")
cluster = Cluster(nodes=3, shards=1, tune={"store_memory_mib": 128}, env={"LEDGER": "1"})
node = cluster.nodes[0]
session = must_call(node, "POST", "/sessions")


def is_told():
    return "s1 has replicas that differ, with no majority" in cluster.cli("status")[1]


must_call(node, "POST", f"/deposit/ada/1?session={session}&request=1")
cluster.cli("shard", "verify")
is_told_early = is_told()
must_call(node, "POST", f"/deposit/ada/0?session={session}&request=2")
verdict([is_told_early and "status says that equal replicas differ",
         not wait_for(is_told, 60) and f"all replicas differ, and status finds {cluster.findings() or 'nothing'}"], "status names the shard")
