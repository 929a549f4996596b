#!/usr/bin/env -S python3 -B
"""F2: a seal gives callers a delay, and no error.

Both shards are sealed 150 times, onto any of their servers, while all three databases are written to and read through every node.
No client retries, so each error shows. One that comes while nothing is sealed means that the machine is too busy to judge.
"""
import random
import time

from common import Cluster, Load, in_background, need, shards_of, verdict

cluster = Cluster(shards=2, tune={"threads": 2})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {})
load, reads = Load(cluster, pause=0.002), []


def keep_reading(node):
    while load.is_running:
        reads.append(cluster.http("GET", "/v1/tables/t/rows/p/s", node=node, timeout=20))
        time.sleep(0.005)


for node in cluster.nodes:
    in_background(keep_reading, node)
time.sleep(3)
need(not load.errors, f"errors before any seal: {load.errors[:2]}")
before = shards_of(cluster)
for _ in range(150):
    for shard in before:
        body = {"sequencer": random.choice(shard["log_servers"])}
        cluster.ok("POST", f"/v1/shards/{shard['id']}/seal", body, node=random.choice(cluster.nodes))
    time.sleep(random.choice([0, 0.02, 0.3]))
seals = sum(shard["segment"] for shard in shards_of(cluster)) - sum(shard["segment"] for shard in before)
need(seals >= 300, f"only {seals} seals")

lost, failed = load.lost(), [answer for answer in reads if answer[0] != 200]
verdict([lost, load.errors and f"{len(load.errors)} writes failed: {load.errors[:3]}", failed and f"{len(failed)} reads failed: {failed[:3]}"],
        f"{load.count()} writes and {len(reads)} reads met {seals} seals, and no error")
