#!/usr/bin/env -S python3 -B
"""A replica of s1 is cut off from the other replicas until the log is trimmed past it. The MetaStore, which is on other nodes, goes down, and the cut heals.

Its four peers serve and could give it a snapshot, but it first wants the shard's record from the MetaStore. It must catch up.
With CONTROL=1 the MetaStore stays up. It needs root and `nft`.
"""
import re
import time

from lib import Cluster, need, say, sh, verdict, wait_for
from lib.compat_clients import Etcd
from lib.log_faults import CONTROL, cut_off, private_network

private_network()
cluster = Cluster(nodes=10, shards=1, tune={"store_memory_mib": 64, "threads": 2, "absence_max": "11s"})
members, replicas = cluster.nodes[:5], cluster.nodes[5:]
cluster.must("shard", "move", "s1", *replicas)
absent = replicas.pop(-2 if replicas[-1].id == cluster.shard()["sequencer"] else -1)


def applied(node):
    return sum(map(int, re.findall(r'replica_applied{shard="s1"} (\d+)', cluster.http("GET", "/metrics", node=node)[1])))


def call(node, what):
    try:
        return what(Etcd(cluster._address(node, "etcd"), 3))
    except OSError:
        return None


need(wait_for(lambda: call(absent, lambda it: it.put("first")), 20), "the replica does not serve")
time.sleep(2)
cut_off(absent, replicas)
time.sleep(3)
etcd = Etcd(cluster._address(replicas[0], "etcd"))
for number in range(300):
    etcd.put_many([f"k/{number}"])
need(wait_for(lambda: cluster.shard()["trimmed"] > 200, 45), "s1 was not trimmed")
time.sleep(3)
if not CONTROL:
    cluster.kill(*members)
sh("nft", "flush chain ip faults input")
say("the cut heals")
has_caught_up = wait_for(lambda: applied(absent) > 300, 20)
need(call(replicas[0], lambda it: it.put("last")), "the shard does not serve")
verdict([not has_caught_up and f"after 20 s {absent} is at {applied(absent)}, and its peers at {applied(replicas[0])}"], "it caught up")
