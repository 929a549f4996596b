#!/usr/bin/env -S python3 -B
"""A client that was given one node must stay with its cluster, which it still reaches by its routes, when that node's machine is used again.

The node is drained and removed, and its machine then runs a staging cluster with a table of the same name. The clients must not go there
even when their own cluster stops. With BUSY=1 they have gone on without their seed for a while. It takes Go, Java and the Python client.
"""
import os
import signal
import time
from collections import Counter

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.ops_cluster import at
from lib.serving_clients import drivers

cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 64, "balance_after": "1h"})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/setting/s", {"n": 1})
retired = cluster.node(cluster.shard()["sequencer"])
others = [node for node in cluster.nodes if node is not retired]
clients = drivers(cluster, [retired.entry["table"]])
# No call waits for routes, and a JVM that has just started may be too slow for its first fetch of them.
for _ in range(16):
    need(all(it.order("get setting s 30000") == "ok 1" for it in clients.values()), "one of the first calls failed")
    time.sleep(0.5)

say(cluster.must("node", "drain", retired, *at(others[0])))
retired.stop(signal.SIGTERM)
need(wait_for(lambda: cluster.cli("node", "remove", retired, *at(others[0]))[0] == 0, 20), f"{retired} is not removed")
if os.environ.get("BUSY"):
    for _ in range(40):
        need(all(it.order("get setting s 10000") == "ok 1" for it in clients.values()), "a client did not go on without its seed")
        time.sleep(0.3)
host, port = retired.entry["http"].rsplit(":", 1)
with open(f"{cluster.root}/staging.toml", "w") as config:
    config.write(f'cluster = "staging"\nsecret = "a secret of its very own"\nnode = "n1"\nhost = "{host}"\nport = {port}\n'
                 f'data = "{cluster.root}/staging"\n[seeds]\nn1 = "{host}:{int(port) + 4}"\n[tuning]\nstore_memory_mib = 64\n')
cluster.spawn(STRATUM, "node", "--config", f"{cluster.root}/staging.toml", output="staging.log")
need(wait_for(lambda: cluster.cli("init", "--nodes", 1, *at(retired))[0] == 0, 30), "staging is not founded")
cluster.ok("PUT", "/v1/tables/t", node=retired)
cluster.ok("PUT", "/v1/tables/t/rows/setting/s", {"n": 777}, node=retired)

reads, adds = {name: set() for name in clients}, Counter()


def call_for(seconds, timeout_ms):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for name, client in clients.items():
            reads[name].add(client.order(f"get setting s {timeout_ms}"))
            adds[name] += client.order(f"add {name} s {timeout_ms}").startswith("ok")
        time.sleep(0.2)


call_for(40, 10_000)
problems = []
for name in clients:
    code, row = cluster.http("GET", f"/v1/tables/t/rows/{name}/s", node=others[0])
    saved = row["columns"]["n"] if code == 200 else 0
    problems += [not adds[name] and f"no add in {name} was acknowledged",
                 saved < adds[name] and f"{adds[name]} adds in {name} were acknowledged, and its cluster has {saved}"]
cluster.kill(*others)
call_for(10, 1000)
problems += [f"{name} got 777 from a row that has always had 1" for name in clients if "ok 777" in reads[name]]
verdict(problems, f"all answers came from their own cluster, which has these adds: {dict(adds)}")
