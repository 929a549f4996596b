#!/usr/bin/env -S python3 -B
"""n5 is stopped while s1 is split and the child s2 moves to three other replicas. Those three go down, and n5 is started.

s1 has all its five nodes. n5 plays up to the fork and waits there, as meant. But it does not pass its clients on to the other replicas,
as it does when it waits for a snapshot. That lasts until s2 is back.

n5 must serve etcd's clients. With CONTROL=1 one replica of s2 stays up.
"""
import os
import signal
import time

from lib import Cluster, verdict, wait_for, wire

cluster = Cluster(nodes=10, shards=1, tune={"store_memory_mib": 64, "threads": 2})
absent = cluster.nodes[4]
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
time.sleep(1)
absent.stop(signal.SIGTERM)
cluster.must("shard", "split", "s1")
cluster.must("shard", "move", "s2", *cluster.nodes[5:])
cluster.must("shard", "replicas", "s2", 3)
replicas = [cluster.node(it["node"]) for it in cluster.shard("s2")["replicas"]]
cluster.kill(*replicas[bool(os.environ.get("CONTROL")):])
absent.start()
time.sleep(5)

is_served = wait_for(lambda: cluster.etcd(absent).call(wire.PUT, wire.field(1, "k")) is not None, 30)
verdict([not is_served and f"{absent} failed every etcd call for 30 s"], f"{absent} serves")
