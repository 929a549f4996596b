#!/usr/bin/env -S python3 -B
"""With TLS, the MetaStore's majority dies, and none of a shard's replicas. A client then calls a node with no replica, as its first.

The node read the grants only when a client first needed them, so it refused all but root. Healthy shards serve while the MetaStore is down.
"""
import time

from lib import Cluster, need, verdict, wait_for

ROW = "/v1/tables/t/rows/p/s"

cluster = Cluster(nodes=10, shards=1, tls=True)
cluster.add_client("team", {"right": "read", "on": "table"})
members = list(map(cluster.node, cluster.status()["meta_store"]["members"]))
forwarder, *replicas = (node for node in cluster.nodes if node not in members)
cluster.must("shard", "move", "s1", ",".join(node.id for node in replicas + members[4:]))
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", ROW, {"v": 1})
time.sleep(4)
cluster.kill(*members[:3])
need(wait_for(lambda: cluster.http("GET", ROW, node=forwarder)[0] == 200, 20), "the node does not serve root")
is_served = wait_for(lambda: cluster.http("GET", ROW, node=forwarder, who="team")[0] == 200, 10)
verdict([not is_served and "the node serves root, and no other client"], "the client is served")
