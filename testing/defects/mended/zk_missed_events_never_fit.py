#!/usr/bin/env -S python3 -B
"""One session has recursive watches on 50 folders. While it is disconnected, nodes are made in each. It comes back, and reads as fast as it can.

namespace.md: a lasting watch is told what it missed, or to list again. The client must be served. With CONTROL=1 it sets each watch in a request of its own.
"""
import os
import time

from lib import Cluster, need, verdict, wire
from lib.compat_clients import Session

FOLDERS, EACH, NAME = (int(os.environ.get(*it)) for it in (("FOLDERS", "50"), ("EACH", "7000"), ("NAME", "250")))
cluster = Cluster(nodes=1, shards=1)
address = cluster._address(None, "zookeeper")
writer, old, folders = Session(address), Session(address), [f"/f{k:02}" for k in range(FOLDERS)]
writer.make_many(folders)
for folder in folders:
    old.call(wire.ADD_WATCH, wire.string(folder) + wire.i32(1))
old.exists("/")
old.hang_up()
writer.make_many([f"{folder}/{k:0{NAME}}" for folder in folders for k in range(EACH)])


def is_served():
    back = Session(address, resume=old)
    need(not back.is_expired, "the session expired meanwhile")
    for some in [[it] for it in folders] if os.environ.get("CONTROL") else [folders]:
        back.send(wire.SET_WATCHES2, wire.set_watches2(old.zxid, [], some))
        left = len(some) * EACH * (37 + NAME) + 20
        while left > 0:
            if not (more := back.socket.recv(1 << 20)):
                return time.sleep(0.5)
            left -= len(more)
    return True


verdict([not any(is_served() for _ in range(10)) and "it was hung up on at each of 10 tries"], "it was told all")
