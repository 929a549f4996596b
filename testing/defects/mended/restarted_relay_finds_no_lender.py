#!/usr/bin/env -S python3 -B
"""All five members of the MetaStore die, and none of the home shard's replicas. A node that only relays, and has had no client, is restarted, and kept both ports shut.

It borrows a map from the first seeds, and from nodes that call it, which none did. Healthy shards serve while the MetaStore is down,
and a node that restarts meanwhile relays. With CONTROL=1 one member lives.
"""
import os
import time

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import put_request
from lib.wire import EXISTS, PUT, string


def serves(node):
    try:
        return (cluster.etcd(node, timeout=2).call(PUT, put_request("a"))
                and cluster.zookeeper(node, timeout=2).call(EXISTS, string("/") + b"\0")[0] == 0)
    except OSError:
        return False


cluster = Cluster(nodes=11, shards=1, tune={"store_memory_mib": 32})
members = list(map(cluster.node, cluster.status()["meta_store"]["members"]))
relay, *replicas = (node for node in cluster.nodes if node not in members)
cluster.must("shard", "move", "s1", ",".join(node.id for node in replicas))
time.sleep(4)
cluster.kill(*members[:4 if os.environ.get("CONTROL") else 5])
time.sleep(20)
cluster.kill(relay)
relay.start()
is_back = wait_for(lambda: serves(relay), 25)
need(not relay.has_ended() and serves(replicas[0]), "the relay ended, or the shard is down")
verdict([not is_back and "the shard serves, but a restarted relay took no client for 25 s"], "the relay serves again")
