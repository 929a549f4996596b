#!/usr/bin/env -S python3 -B
"""One stream at a gateway has 2,000 watches, each of a key that never changes. The gateway is 2 ms from the replicas, there and back.
Somebody deletes 3,000 other keys, and a second later compacts. Nothing fails.

The deletion is a gap in the gateway's news, so every watcher asks the replica for its own history, and those of one stream asked one
after another. A put waited for all of that, and those whose turn came after the compaction's sweep were cancelled. None may be.
With CONTROL=1 the stream is at a replica's node. With COMPACT=0 nobody compacts, and only the delay shows.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.compat_clients import COMPACT, Etcd, Watches
from lib.log_faults import CONTROL, private_network
from lib.slow_links import slow_peer_port
from lib.wire import field

WATCHES, DELETED, ONE_WAY, DELAY_MAX = 2000, 3000, 0.001, 3

private_network()
cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 128})
replicas = [cluster.node(it["node"]) for it in cluster.shard()["replicas"]]
gateway = next(node for node in cluster.nodes if node not in replicas)
cluster.kill(gateway)
for node in cluster.nodes:
    slow_peer_port(node, lambda _: ONE_WAY)
gateway.start()
need(wait_for(lambda: not cluster.unhealthy(), 60), "the gateway did not come back")

etcd, last = Etcd(cluster._address(replicas[1], "etcd")), f"config/{WATCHES - 1}"
etcd.put_many([f"jobs/{i}" for i in range(DELETED)])
stream = Watches(cluster._address(replicas[0] if CONTROL else gateway, "etcd"), [field(1, f"config/{i}") for i in range(WATCHES)])
for _ in range(2):
    began = time.monotonic()
    need(etcd.put(last) and stream.next(60) not in (None, "ended"), "an ordinary put is not told")
say(f"before the deletion, a put was told after {time.monotonic() - began:.3f} s")

need(etcd.delete_prefix("jobs/"), "the deletion was refused")
need(etcd.put(last), "an ordinary put was refused")
began, delay, cancelled = time.monotonic(), None, 0
if os.environ.get("COMPACT") != "0":
    time.sleep(1)
    need(etcd.call(COMPACT, field(1, etcd.put("other"))), "the compaction was refused")
while (answer := stream.next(15)) not in (None, "ended"):
    cancelled += answer[2] == "cancelled"
    delay = answer[0] - began if answer[2] == "events" else delay
verdict([cancelled and f"{cancelled} of {WATCHES} watches were cancelled as compacted",
         delay is None and "a put was never told",
         delay and delay > DELAY_MAX and f"a put was told after {delay:.1f} s"], f"no watch was cancelled, and a put was told after {delay or 0:.2f} s")
