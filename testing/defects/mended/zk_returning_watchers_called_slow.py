#!/usr/bin/env -S python3 -B
"""150 sessions each have recursive watches on 20 folders, and missed 20,000 creates. They come back at once while writes go on, and read as fast as they can.

None leaves an event unread, so each must keep its connection. With CONTROL=1 nothing is written meanwhile.
"""
import os
import time

from lib import Cluster, in_background, verdict, wire
from lib.compat_clients import Session
from lib.import_sources import attempt

SESSIONS, XID = 150, 0x7A7B7C7D
cluster = Cluster(nodes=1, shards=1)
address = cluster._address(None, "zookeeper")
writer, folders, hot = Session(address), [f"/f{k}" for k in range(20)], "/f0/" + "h" * 60
writer.make_many(folders + [hot])
crowd = [Session(address) for _ in range(SESSIONS)]
for session in crowd:
    session.exists("/")
    session.hang_up()
writer.make_many([f"{folder}/{k:060}" for folder in folders for k in range(1000)])
began, dropped, served = time.monotonic(), [], []


def keep_writing():
    while not os.environ.get("CONTROL"):
        writer.call(wire.MULTI, wire.multi(wire.SET_DATA, [wire.set_data(hot)] * 100))
        time.sleep(0.01)


def keep_reading(session):
    while session.socket.recv(1 << 20):
        pass


def is_served(old):
    back, last = Session(address, resume=old, timeout=40), b""
    back.xid = XID - 1
    back.send(wire.SET_WATCHES2, wire.set_watches2(old.zxid, [], folders))
    while more := back.socket.recv(1 << 20):
        if wire.i32(XID) in (last := last[-4:] + more):
            return in_background(attempt, lambda: keep_reading(back))


def come_back(old):
    while time.monotonic() < began + 30:
        if attempt(lambda: is_served(old)):
            return served.append(old)
        dropped.append(old)
        time.sleep(0.5)


in_background(attempt, keep_writing)
for thread in [in_background(come_back, old) for old in crowd]:
    thread.join()
told = f"{len(served)} of {SESSIONS} sessions were served in {time.monotonic() - began:.1f} s"
verdict([dropped and f"connections were dropped {len(dropped)} times; {told}"], told)
