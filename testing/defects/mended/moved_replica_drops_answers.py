#!/usr/bin/env -S python3 -B
"""The namespace's shard gives up four further replicas, while a ZooKeeper and an etcd client write at each.

A replica that was moved away closed its connections at once, so the writes that it had taken were never answered.
Every write that takes effect must be answered, and no session may expire.
"""
import time

from lib import Cluster, need, verdict
from lib.counted_writers import CountedWriters

cluster = Cluster(nodes=9, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "replicas", "s1", 9)
writers = CountedWriters(cluster, cluster.nodes[5:])
time.sleep(2)
cluster.must("shard", "replicas", "s1", 5)
time.sleep(4)
problems = writers.problems()
need(writers.reconnections >= 8, "the clients did not have to move")
verdict(problems, f"every write that took effect was answered, through {writers.reconnections} reconnections")
