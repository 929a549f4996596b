#!/usr/bin/env -S python3 -B
"""Five nodes are 1.3 s of round trip apart (TRIP), just within docs/limits.md. Every node must answer puts, gets and transactions,
before and after the leader of a shard is killed.
"""
import os
import time

from lib import Cluster, in_background, say, verdict
from lib.etcd_gateways import Distance
from lib.log_faults import private_network

private_network()
cluster = Cluster(nodes=5, shards=2, tune={"store_memory_mib": 64})
cluster.ok("PUT", "/v1/tables/t")
distance, problems = Distance(cluster), []
leader = cluster.node(cluster.status()["shards"][-1]["sequencer"])
distance.round_trip = float(os.environ.get("TRIP", "1.3"))


def keep_trying(when, node, what, *request):
    began = time.monotonic()
    while (answer := cluster.http(*request, node=node, timeout=20))[0] != 200:
        if time.monotonic() > began + 90:
            return problems.append(f"{when}, {node} answered no {what}: {answer}")
        time.sleep(0.5)
    say(f"{when}, {node} answered a {what} after {time.monotonic() - began:.0f} s")


def use(when, node):
    row = f"/v1/tables/t/rows/{node}/"
    keep_trying(when, node, "put", "PUT", row, {"v": 1})
    keep_trying(when, node, "get", "GET", row)
    parts = [{"table": "t", "partition": f"{node}-{it}", "mutations": [{"sort": "", "add": {"v": 1}}]} for it in range(6)]
    keep_trying(when, node, "transaction", "POST", "/v1/transactions", parts)


def use_all(when, nodes):
    for client in [in_background(use, when, node) for node in nodes]:
        client.join()


use_all("with all up", cluster.nodes)
if not problems:
    cluster.kill(leader)
    use_all("without the leader", [it for it in cluster.nodes if it is not leader])
verdict(problems, "every node answered everything")
