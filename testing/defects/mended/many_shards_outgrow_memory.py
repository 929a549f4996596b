#!/usr/bin/env -S python3 -B
"""A node with a table on 96 shards stays within its allowance of memory, 720 MiB here, while one client writes 1 GB to it, and at rest afterwards.

With CONTROL=1 the table has one shard.
"""
import os
import time

from lib import Cluster, Filler, need, verdict, wait_for

STORE_MIB, CLIENTS_MIB = 256, 64
cluster = Cluster(nodes=1, tune={"store_memory_mib": STORE_MIB, "clients_memory_mib": CLIENTS_MIB, "one_client_memory_mib": 32})
shards = 1 if os.environ.get("CONTROL") else 96
cluster.must("table", "create", "t", "--shards", min(shards, 16))
for number in range(1, shards - 15):
    cluster.must("shard", "split", f"s{number}")
filler = Filler(cluster, "t", 200)
need(wait_for(lambda: filler.megabytes() >= 1000, 150), "the rows were not written")
filler.stop()
time.sleep(30)
node, allowed = cluster.nodes[0], STORE_MIB + 400 + CLIENTS_MIB
peak, idle = node.peak_gb * 1024, node.memory_gb() * 1024
said = f"with {shards} shards the node took {peak:.0f} MiB, and has {idle:.0f} after 30 s of rest; it is allowed {allowed}"
verdict([peak > allowed and said], said)
