#!/usr/bin/env -S python3 -B
"""In an upgrade from OLD (a3b352b3), a node that only relays has this build, and is stopped again before the replicas have it.

Its etcd client must get GOAWAY. Instead a put goes unanswered, though it has no effect. With CONTROL=1 all nodes have this build.
"""
import os
import re
import signal
import time

from lib import STRATUM, Cluster, need, verdict, wait_for
from lib import cluster as clusters
from lib.compat_clients import Etcd
from lib.log_faults import CONTROL

if not CONTROL:
    clusters.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of a3b352b3"))
cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
relay = cluster.node("n6")
relay.stop(signal.SIGTERM)
clusters.STRATUM = relay.entry["argv"][0] = STRATUM
relay.start()


def connect():
    try:
        etcd = Etcd(cluster._address(relay, "etcd"))
        return etcd.put("a") and re.search(r"relayed_connections\S* [1-9]", cluster.http("GET", "/metrics", node=relay)[1]) and etcd
    except OSError:
        return None


need(etcd := wait_for(connect, 30), "the node does not relay")
relay.send(signal.SIGTERM)
failure = None
try:
    while not etcd.must_go:
        etcd.put("b")
        time.sleep(0.01)
except OSError:
    failure = "the client got no GOAWAY, and a put got no answer"
verdict([failure], "the client was sent away")
