#!/usr/bin/env -S python3 -B
"""The namespace's shard and a table's each give up four further replicas, while ZooKeeper, etcd and table clients write at those.

A replica that was moved away stopped at once, so the writes that it had taken were never answered, or their outcome was unknown.
Every write that takes effect must be answered, no table write may fail, and no session may expire.
"""
import time

from lib import Cluster, in_background, need, verdict
from lib.cluster import Node
from lib.counted_writers import CountedWriters
from lib.load_offer import metric

SHARDS, TABLE_WRITERS_PER_NODE = ("s1", "s2"), 4


def keep_putting(node: Node) -> None:
    while writers.is_running:
        answers.append(cluster.http("PUT", f"/v1/tables/t/rows/{len(answers)}/s", {"v": "x"}, node=node, timeout=20))


cluster, answers = Cluster(nodes=9, shards=len(SHARDS)), []
cluster.ok("PUT", "/v1/tables/t")
for shard in SHARDS:
    cluster.must("shard", "move", shard, "n1,n2,n3,n4,n5")
    cluster.must("shard", "replicas", shard, 9)
writers = CountedWriters(cluster, cluster.nodes[5:])
putting = [in_background(keep_putting, node) for node in cluster.nodes[5:] * TABLE_WRITERS_PER_NODE]
for shard in SHARDS:
    time.sleep(2)
    cluster.must("shard", "replicas", shard, 5)
time.sleep(2)
problems = writers.problems()
for thread in putting:
    thread.join()
need(writers.reconnections >= 4, "etcd's clients did not have to move")
need(all(metric(cluster, node, "gateway_streams_opened") >= 2 for node in cluster.nodes[5:]), "ZooKeeper's gateways did not have to move")
failed = [answer for answer in answers if answer[0] != 200]
verdict([*problems, failed and f"{len(failed)} table writes failed, such as {failed[0]}"],
        f"every write that took effect was answered, through {writers.reconnections} reconnections")
