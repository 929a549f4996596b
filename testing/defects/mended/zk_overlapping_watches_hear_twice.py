#!/usr/bin/env -S python3 -B
"""A client has recursive watches on / and on folders below it, and reconnects while nodes are being made there.
A node that is made while its watches are being set again is told of twice, on the one connection.

namespace.md: "one event for each node". With CONTROL=1 there is no watch on /.
"""
import itertools
import os

from lib import Cluster, in_background, verdict, wire
from lib.compat_clients import Session

cluster = Cluster(nodes=1, shards=1)
address, folders = cluster._address(None, "zookeeper"), [f"/d{k}" for k in range(300)]
writer, watcher, twice, is_running = Session(address), Session(address), 0, True
writer.make_many(folders)


def keep_making():
    for number in itertools.takewhile(lambda _: is_running, itertools.count()):
        writer.make(f"/d99/{number}")


writing = in_background(keep_making)
for _ in range(50):
    watcher.exists("/")
    twice += len(watcher.events) - len(set(watcher.events))
    watcher.hang_up()
    watcher = Session(address, resume=watcher)
    watcher.call(wire.SET_WATCHES2, wire.set_watches2(watcher.zxid, [], folders + ["/"] * (not os.environ.get("CONTROL"))))
is_running = False
writing.join()
verdict([twice and f"in 50 reconnects, {twice} creates were told twice on one connection"], "each was told once")
