#!/usr/bin/env -S python3 -B
"""A session with 300,000 ephemeral nodes under /jobs is closed. Meanwhile a client with a timeout of 4 s sends a setData of /jobs, then its close,
and waits for both answers, sending nothing more.

Both must be answered. With CONTROL=1 the large session stays open.
"""
import os
import time

from lib import Cluster, need, say, verdict, wire
from lib.compat_clients import GET_DATA, Session
from lib.import_sources import attempt

cluster = Cluster(nodes=3, shards=1)
here, there = (cluster._address(node, "zookeeper") for node in cluster.nodes[:2])
owner = Session(here)
owner.make("/jobs")
for k in range(0, 300_000, 5000):
    error, results = owner.call(wire.MULTI, wire.multi(wire.CREATE, [wire.create(f"/jobs/{k + i}", flags=wire.EPHEMERAL) for i in range(5000)]))
    need(error == 0 and results[:4] != wire.i32(-1), "ordinary creates are refused")
client = Session(there, seconds=4)
if not os.environ.get("CONTROL"):
    owner.send(wire.CLOSE_SESSION)
time.sleep(0.3)
client.send(wire.SET_DATA, wire.set_data("/jobs", "done"))
client.send(wire.CLOSE_SESSION)
frames = list(iter(lambda: attempt(client.next), None))
say('(xid, error):', [frame[:2] for frame in frames])
answered = sum(xid > 0 and not error for xid, error, _ in frames)
is_set = Session(there).call(GET_DATA, wire.string("/jobs") + b"\0")[1].startswith(wire.string("done"))
verdict([answered < 2 and f"{answered} of 2 succeeded", not is_set and "the write never took effect"], "both were answered")
