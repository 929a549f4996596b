#!/usr/bin/env -S python3 -B
"""The seed n1 was drained and is gone. Later all nodes stop, and the disks of all five members of the MetaStore are lost.

Every node of the cluster is started, the lost ones empty. The runbook: "If no member has its log, every node must run, if only empty:
give the command to one that has its disk." So `recover` must end. With CONTROL=1 no node is drained.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for

ROW = "/v1/tables/t/rows/p/s"

cluster = Cluster(nodes=9, shards=1, tune={"store_memory_mib": 64, "threads": 2})
cluster.must("shard", "move", "s1", *cluster.nodes[4:])
if not os.environ.get("CONTROL"):
    say(cluster.must("node", "drain", "n1"))
    cluster.kill(cluster.nodes.pop(0))
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", ROW, {"v": 1})
need(wait_for(lambda: not cluster.ailments(), 20), "the cluster is not healthy to begin with")
time.sleep(3)
members = [cluster.node(it) for it in cluster.status()["meta_store"]["members"]]
survivor = [it for it in cluster.nodes if it not in members][-1]
cluster.kill(*cluster.nodes)
for node in members:
    node.wipe()
cluster.start(*cluster.nodes)
time.sleep(4)
code, said = cluster.cli("recover", "--accept-loss", "--node", survivor.entry["http"], timeout=70)
verdict([code != 0 and f"recover says: {said.splitlines()[-1]}", code == 0 and cluster.http("GET", ROW)[0] != 200 and "the row is gone"],
        "the cluster is recovered")
