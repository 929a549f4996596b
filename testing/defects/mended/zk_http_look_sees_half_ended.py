#!/usr/bin/env -S python3 -B
"""A session with 10,000 ephemeral nodes is closed, while their parent is read over HTTP.

namespace.md: "A read of one of them, or of a node above them, waits until they are gone." With CONTROL=1 it is read at the ZooKeeper port.
"""
import os

from lib import Cluster, need, verdict, wire
from lib.compat_clients import Session

COUNT = 10_000
cluster = Cluster(nodes=3, shards=1)
owner, reader = (Session(cluster._address(None, "zookeeper")) for _ in range(2))
owner.make("/service")
for k in range(0, COUNT, 500):
    owner.call(wire.MULTI, wire.multi(wire.CREATE, [wire.create(f"/service/{k + i}", flags=wire.EPHEMERAL) for i in range(500)]))


def children():
    if os.environ.get("CONTROL"):
        return int.from_bytes(reader.call(wire.EXISTS, wire.string("/service") + b"\0")[1][56:60], "big")
    return cluster.ok("POST", "/v1/tree", {"path": "/service"})["stat"]["num_children"]


need(children() == COUNT, "ordinary creates are refused")
owner.send(wire.CLOSE_SESSION)
partial = sorted(set(iter(children, 0)) - {COUNT})
verdict([partial and f"the parent had {partial} of the ended session's {COUNT} nodes"], "all or none")
