#!/usr/bin/env -S python3 -B
"""Many sessions each have recursive watches on 20 folders. While they are disconnected, nodes are made in each folder. Then all come back at once,
and read as fast as they can.

Each must be told what it missed, and keep its connection. With CONTROL=1 they come back one after another.
"""
import os
import time

from lib import Cluster, in_background, say, verdict, wire
from lib.compat_clients import Session

SESSIONS, FOLDERS, EACH, NAME = (int(os.environ.get(*it)) for it in (("SESSIONS", "100"), ("FOLDERS", "20"), ("EACH", "1000"), ("NAME", "60")))
cluster = Cluster(nodes=1, shards=1)
address = cluster._address(None, "zookeeper")
writer, folders = Session(address), [f"/f{k}" for k in range(FOLDERS)]
writer.make_many(folders)
crowd = [Session(address) for _ in range(SESSIONS)]
for session in crowd:
    for folder in folders:
        session.call(wire.ADD_WATCH, wire.string(folder) + wire.i32(1))
    session.exists("/")
    session.hang_up()
made = [f"{folder}/{k:0{NAME}}" for folder in folders for k in range(EACH)]
writer.make_many(made)
due, began, dropped, served = sum(32 + len(path) for path in made) + 20, time.monotonic(), [], []


def come_back(old):
    while time.monotonic() < began + 25:
        try:
            back = Session(address, resume=old, timeout=25)
            back.send(wire.SET_WATCHES2, wire.set_watches2(old.zxid, [], folders))
            left = due
            while left > 0:
                if not (more := back.socket.recv(1 << 20)):
                    raise ConnectionError("the node hung up")
                left -= len(more)
            return served.append(back)
        except OSError as error:
            dropped.append(str(error))
            time.sleep(0.5)


if os.environ.get("CONTROL"):
    list(map(come_back, crowd))
else:
    for thread in [in_background(come_back, old) for old in crowd]:
        thread.join()
say(f"peak {cluster.nodes[0].peak_gb:.2f} GB", set(dropped))
told = f"{len(served)} of {SESSIONS} sessions were served in {time.monotonic() - began:.1f} s"
verdict([dropped and f"connections were dropped {len(dropped)} times; {told}"], told)
