#!/usr/bin/env -S python3 -B
"""A client of a gateway has a recursive watch on a tree whose top eight levels have an ACL of 250 users. One multi makes 12,000 small nodes below.

docs/guarantees.md: "No one request, client, disk or short outage stops a shard that has a healthy majority."
Each notice to a gateway has a copy of every restricted ancestor's ACL, and nothing bounds the batch that a new stream begins with.
LEVELS sets the depth. CONTROL=1 has the watcher call a replica.
"""
import os

from lib import Cluster, must_withstand, need, wait_for, wire
from lib.compat_clients import Session
from lib.log_faults import CONTROL
from lib.wire import i32, string

cluster = Cluster(nodes=8, memory_gb=1, tune={"store_memory_mib": 64})
need(wait_for(lambda: not cluster.unhealthy(), 30), "the cluster is not healthy")
replicas = [cluster.node(it["node"]) for it in cluster.shard()["replicas"]]
gateway = next(node for node in cluster.nodes if node not in replicas)
writer, watcher = (Session(cluster._address(node, "zookeeper")) for node in (replicas[0], replicas[1] if CONTROL else gateway))
rights = wire.acl((31, "ip", "127.0.0.0/8"), *((1, "digest", f"service-{k}:{'A' * 27}=") for k in range(250)))
levels = int(os.environ.get("LEVELS", "8"))
parent = "/a" * (levels + 1)
need(all(writer.make("/a" * (k + 1), rights=rights) == 0 for k in range(levels)) and writer.make(parent) == 0, "ordinary creates are refused")
need(watcher.call(wire.ADD_WATCH, string("/a") + i32(1))[0] == 0, "the watch is refused")


def client():
    error, results = writer.call(wire.MULTI, wire.multi(wire.CREATE, (wire.create(f"{parent}/{k}") for k in range(12_000))))
    need(error == 0 and results[:4] != i32(-1), "the multi is refused")
    watcher.exists("/a")
    return f"told of {len(watcher.events)} nodes"


must_withstand(cluster, client)
