#!/usr/bin/env -S python3 -B
"""Three of ten nodes die: the MetaStore's majority, and none of the home shard's replicas. A node that only relays still serves
ZooKeeper and etcd clients. Then it is restarted, and kept both ports shut.

Healthy shards serve while the MetaStore is down, and every node takes their clients. With CONTROL=1 only two nodes die.
"""
import os
import time

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import put_request
from lib.wire import EXISTS, PUT, string


def serves(node):
    try:
        return (cluster.etcd(node, "team", 2).call(PUT, put_request("a"))
                and cluster.zookeeper(node, "team", 2).call(EXISTS, string("/") + b"\0")[0] == 0)
    except OSError:
        return False


cluster = Cluster(nodes=10, tls=True)
cluster.add_client("team", {"right": "write", "on": "kv"}, {"right": "read", "on": "namespace"})
cluster.add_client("reader", {"right": "read", "on": "kv"})
members = list(map(cluster.node, cluster.status()["meta_store"]["members"]))
relay, *replicas = (node for node in cluster.nodes if node not in members)
cluster.must("shard", "move", "s1", ",".join(node.id for node in replicas + members[4:]))
time.sleep(4)
cluster.kill(*members[:2 if os.environ.get("CONTROL") else 3])
time.sleep(3)
need(wait_for(lambda: serves(relay), 10), "the relay does not serve before its restart")
cluster.kill(relay)
relay.start()
is_back = wait_for(lambda: serves(relay), 25)
need(not relay.has_ended() and serves(replicas[0]), "the relay ended, or the shard is down")
verdict([not is_back and "the shard serves, but a restarted relay took no client for 25 s",
         is_back and cluster.etcd(relay, "reader").call(PUT, put_request("a")) and "a reader could write through it"],
        "the relay serves again")
