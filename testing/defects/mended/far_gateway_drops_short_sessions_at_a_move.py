#!/usr/bin/env -S python3 -B
"""A gateway that is 300 ms from the replicas must keep its idle sessions of 6 s connected when its replica is killed.

CONTROL=1 has a round trip of 50 ms.
"""
import time

from lib import Cluster, need, verdict, wait_for
from lib.etcd_gateways import replicas_and_gateways
from lib.log_faults import CONTROL, host_of, private_network
from lib.slow_links import slow_peer_port
from lib.zk_gateway_loads import Holder, streams_at

private_network()
cluster = Cluster(nodes=6, tune={"store_memory_mib": 64})
replicas, gateways = replicas_and_gateways(cluster)
gateway, one_way = need(gateways, "every node has a replica")[0], 0.025 if CONTROL else 0.15
for node in cluster.nodes:
    slow_peer_port(node, lambda peer, node=node: one_way if node is gateway or peer == host_of(gateway) else 0)
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
holder = Holder(cluster._address(gateway, "zookeeper"), "/lock", 6)
for _ in range(2):
    time.sleep(5)
    cluster.kill(need(next((it for it in replicas if streams_at(cluster, it)), None), "no replica has the stream"))
time.sleep(6)
verdict([holder.disconnections and f"two deaths of a replica disconnected an idle session {holder.disconnections} times"], "it stayed connected")
