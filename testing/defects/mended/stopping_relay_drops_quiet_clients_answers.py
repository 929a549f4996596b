#!/usr/bin/env -S python3 -B
"""A node that only relays gets SIGTERM. It has 600 etcd clients, each of which pauses for 0.6 to 0.9 s between writes.

The relay fixed each connection's end when the signal came: 750 ms after its last request. For some that was only a moment away. It still
passed on their next write, and hung up before the answer. No write that the node took may go unanswered.
CONTROL=1 stops a node with a replica in its place.
"""
import random
import signal
import time

from lib import Cluster, in_background, need, verdict, wait_for
from lib.compat_clients import IS_CONTROL, Etcd

cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
victim, unanswered = cluster.node("n3" if IS_CONTROL else "n6"), []


def keep_writing(turn, writer):
    time.sleep(random.random())
    etcd = Etcd(cluster._address(victim, "etcd"))
    for key in (f"{turn}/{writer}/{number}/" for number in range(100)):
        try:
            etcd.put(key)
        except OSError:
            return unanswered.append(key)
        time.sleep(random.uniform(0.6, 0.9))


for turn in range(3):
    writers = [in_background(keep_writing, turn, writer) for writer in range(600)]
    time.sleep(2.5)
    victim.stop(signal.SIGTERM)
    for writer in writers:
        writer.join(40)
    victim.start()
    need(wait_for(lambda: not cluster.unhealthy(victim), 20), "it did not return")
etcd = Etcd(cluster._address(cluster.node("n1"), "etcd"))
applied = [key for key in unanswered if etcd.count(key)]
verdict([applied and f"in three stops, {victim} passed on {len(applied)} writes, and never answered them"], "all answered")
