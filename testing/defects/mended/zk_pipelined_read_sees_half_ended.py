#!/usr/bin/env -S python3 -B
"""A session with 5,000 ephemeral nodes is closed. Another client sends a write of a node of its own and, without waiting, `exists` of their parent.

namespace.md: "A read of one of them, or of a node above them, waits until they are gone." The parent must have all of its children or none.
With CONTROL=1 the client waits for the write's answer before it reads.
"""
import os
import time

from lib import Cluster, in_background, need, verdict, wire
from lib.compat_clients import Session
from lib.wire import i32, string

COUNT, ROUNDS = 5000, 20
cluster = Cluster(nodes=3, shards=1)
here, there = (cluster._address(node, "zookeeper") for node in cluster.nodes[:2])
reader, partial = Session(there), []
reader.make_many(["/service", "/own"])
write, read = (wire.SET_DATA, wire.set_data("/own")), (wire.EXISTS, string("/service") + b"\0")
for _ in range(ROUNDS):
    owner = Session(here)
    for k in range(0, COUNT, 500):
        steps = [wire.create(f"/service/{k + i}", flags=wire.EPHEMERAL) for i in range(500)]
        error, results = owner.call(wire.MULTI, wire.multi(wire.CREATE, steps))
        need(error == 0 and results[:4] != i32(-1), "ordinary creates are refused")
    in_background(lambda it: (time.sleep(0.05), it.send(wire.CLOSE_SESSION)), owner)
    children = COUNT
    while children:
        if os.environ.get("CONTROL"):
            reader.call(*write)
            reader.send(*read)
        else:
            reader.socket.sendall(reader.request(*write) + reader.request(*read))
            reader.next()
        _, error, stat = reader.next()
        need(error == 0, "no parent")
        children = int.from_bytes(stat[56:60], "big")
        partial += [children] * (0 < children < COUNT)
verdict([partial and f"in {len(partial)} reads of {ROUNDS} rounds, the parent had {partial[:4]} of the ended session's {COUNT} nodes"], "all or none")
