#!/usr/bin/env -S python3 -B
"""Three of ten nodes die: the MetaStore's majority, and none of the shard's replicas. A node with no replica still forwards table calls.
Then it is restarted, and refused them until the MetaStore was back, though it served ZooKeeper and etcd clients.

Healthy shards serve while the MetaStore is down, and every node takes their clients. With CONTROL=1 only two nodes die.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.log_faults import CONTROL


def serves(node):
    return cluster.http("GET", "/v1/tables/t/rows/p/s", node=node, who="team", timeout=2)[0] == 200


cluster = Cluster(nodes=10, shards=1, tls=True)
cluster.add_client("team", {"right": "read", "on": "table", "name": "t"})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
members = list(map(cluster.node, cluster.status()["meta_store"]["members"]))
relay, *replicas = (node for node in cluster.nodes if node not in members)
for shard in cluster.status()["shards"]:
    cluster.must("shard", "move", shard["id"], ",".join(node.id for node in replicas + members[4:]))
time.sleep(4)
need(wait_for(lambda: serves(relay), 30), "the node does not serve at first")
cluster.kill(*members[:2 if CONTROL else 3])
time.sleep(3)
need(wait_for(lambda: serves(relay), 30), "the node does not serve before its restart")
cluster.kill(relay)
relay.start()
is_back = wait_for(lambda: serves(relay), 15)
need(not relay.has_ended() and wait_for(lambda: serves(replicas[0]), 30), "the node ended, or the shard is down")
may_write = is_back and cluster.http("PUT", "/v1/tables/t/rows/p/s", {"v": 2}, node=relay, who="team")[0] != 403
verdict([not is_back and "the shard serves, but a restarted node forwarded no table call for 15 s",
         may_write and "it did not deny a write to a client that may only read"], "the node serves again")
