#!/usr/bin/env -S python3 -B
"""A session with many ephemeral nodes is closed. A client with a recursive watch on their parent reads its socket as fast as it can.
At the first event it asks `exists` of the parent. There is no fault.

It must keep its connection, and hear of every deletion. With CONTROL=1 it asks nothing.
The events are more than a mailbox holds, but the socket has room for the rest, so this script's own speed does not matter.
"""
import os
import time

from lib import Cluster, need, say, verdict, wire
from lib.compat_clients import Session
from lib.wire import i32, string

COUNT, NAME, DELETED = int(os.environ.get("COUNT", "40000")), int(os.environ.get("NAME", "100")), 2

cluster = Cluster(nodes=3, shards=1)
here, there = (cluster._address(node, "zookeeper") for node in cluster.nodes[:2])
owner = Session(here)
need(owner.make("/service") == 0, "no parent")
for k in range(0, COUNT, 500):
    steps = [wire.create(f"/service/{k + i:0{NAME}}", flags=wire.EPHEMERAL) for i in range(500)]
    error, results = owner.call(wire.MULTI, wire.multi(wire.CREATE, steps))
    need(error == 0 and results[:4] != i32(-1), "ordinary creates are refused")
watcher = Session(there, timeout=30)
need(watcher.call(wire.ADD_WATCH, string("/service") + i32(1))[0] == 0 and watcher.exists("/service"), "no watch")
owner.send(wire.CLOSE_SESSION)
watcher.next()
began, lost = time.monotonic(), None
if not os.environ.get("CONTROL"):
    watcher.send(wire.EXISTS, string("/service") + b"\0")
try:
    while len(watcher.events) < COUNT:
        watcher.next()
except OSError as error:
    lost = f"{error} after {time.monotonic() - began:.1f} s and {len(watcher.events)} events"
    time.sleep(1)
    back = Session(there, resume=watcher)
    try:
        back.call(wire.SET_WATCHES2, wire.set_watches2(watcher.zxid, [], ["/service"]))
        back.exists("/service")
    except OSError as again:
        say("and again:", again)
    watcher.events += back.events
heard = len({path for kind, path in watcher.events if kind == DELETED})
verdict([lost and f"a watcher that kept up lost its connection ({lost}); with its reconnect it heard of {heard} of {COUNT} deletions"],
        f"it heard of all {heard} in {time.monotonic() - began:.1f} s")
