#!/usr/bin/env -S python3 -B
"""Every clock is right. A shard has three replicas and its log in etcd, and two of the five nodes are dead for 20 s. The third replica
takes writes meanwhile, but stamps them all with the time at which the others died.

So a TTL node of 15 s that is renewed every second is deleted as soon as the others return. And a restore of a moment in those 20 s
lacks a row that was deleted 14 s after it. a3b352b3 does neither. With CONTROL=1 only one dies.
"""
import time

from lib import Cluster, need, verdict, wait_for, wire
from lib.backups import quiet_moment, restore
from lib.false_clocks import CREATE_TTL, NO_NODE, WITH_TTL
from lib.log_faults import CONTROL
from lib.ops_cluster import Etcd, row, value

TTL, SET_DATA = 15, 5

cluster = Cluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("shard", "replicas", "s1", 3)
need(wait_for(lambda: len(cluster.shard()["replicas"]) == 3, 20), "s1 has other replicas than it should")
Etcd(cluster).take("s1")
folder = f"{cluster.root}/backup"
cluster.must("backup", "start", folder, "--ship-every", "1s")
cluster.must("backup", "wait")
last, *others = (cluster.node(replica["node"]) for replica in cluster.shard()["replicas"])
dead = others[:1 if CONTROL else 2]
cluster.ok("PUT", row("precious"), {"v": 1}, node=last)
session = cluster.zookeeper(last)
need(session.call(CREATE_TTL, wire.create("/n", flags=WITH_TTL) + wire.i64(TTL * 1000))[0] == 0, "no TTL node")


def renew_for(seconds):
    for _ in range(seconds):
        time.sleep(1)
        sent = time.monotonic()
        need(session.call(SET_DATA, wire.string("/n") + wire.string("x") + b"\xff" * 4)[0] == 0, "a renewal failed")
    return sent


cluster.kill(*dead)
renew_for(5)
moment = quiet_moment()
renewed = renew_for(13)
cluster.ok("DELETE", row("precious"), node=last)
cluster.start(*dead)
is_gone = wait_for(lambda: session.call(wire.EXISTS, wire.string("/n") + b"\0")[0] == NO_NODE, 8)
lasted = time.monotonic() - renewed
need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
restored = restore(cluster, folder, moment)
verdict([is_gone and lasted < TTL and f"a TTL node of {TTL} s was gone {lasted:.1f} s after its renewal",
         restored and value(restored, row("precious")) == "missing" and "the restore lacks a row that was deleted 14 s after its moment"],
        "the node lasted, and no restore is wrong")
