#!/usr/bin/env -S python3 -B
"""A ZooKeeper session with a lock and 8,000 ephemeral nodes of 2 KB closes, while an etcd client keeps the disks full.

docs/runbook.md: "Reads go on". But each deletion rewrites a sibling's row, so the steps of the session's end are paced as if they added data.
Until the last, the lock is held, and every read of the root or of the nodes' parent waits. With CONTROL=1 the disks have room.
"""
import os
import time

from lib import Cluster, fail, in_background, need, verdict, wait_for, wire
from lib.compat_clients import PING, Etcd, Session
from lib.import_sources import CONTROL, attempt
from lib.wire import i32, string

NODES, BYTES, PATIENCE = int(os.environ.get("NODES", "8000")), int(os.environ.get("BYTES", "2000")), 10

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 300), tune={"store_memory_mib": 64})
address, taken = cluster._address(None, "zookeeper"), [time.monotonic()]


def keep_full():
    etcd = Etcd(cluster._address(None, "etcd"), None)
    while True:
        if attempt(lambda: etcd.put(os.urandom(8).hex(), os.urandom(500_000))):
            taken.append(time.monotonic())
        else:
            time.sleep(0.1)


def ephemeral():
    return string(f"/members/{os.urandom(8).hex()}") + string(os.urandom(BYTES)) + wire.OPEN_ACL + i32(wire.EPHEMERAL)


def keep_alive(session):
    while attempt(lambda: session.send(PING) or True):
        time.sleep(2)


owner = Session(address)
need(owner.make("/members") == owner.make("/the-lock", wire.EPHEMERAL) == 0, "ordinary creates are refused")
for _ in range(NODES // 400):
    need(owner.call(wire.MULTI, wire.multi(wire.CREATE, (ephemeral() for _ in range(400))))[0] == 0, "ordinary creates are refused")
reader = Session(address, timeout=300)
for session in (owner, reader):
    in_background(keep_alive, session)
if not CONTROL:
    in_background(keep_full)
    need(wait_for(lambda: time.monotonic() > taken[-1] + 4 and "s1 is out of disk space" in cluster.findings(), 90), "the disks did not fill")
owner.send(wire.CLOSE_SESSION)
began, longest, is_held = time.monotonic(), 0, True
try:
    while is_held:
        asked = time.monotonic()
        need(reader.exists("/"), "the root is gone")
        is_held, longest = reader.exists("/the-lock"), max(longest, time.monotonic() - asked)
except OSError:
    fail(f"a read waited {time.monotonic() - asked:.0f} s, and its client was disconnected; {cluster.ailments()}")
took = time.monotonic() - began
verdict([took > PATIENCE and f"the lock was freed after {took:.0f} s, and a read waited {longest:.0f} s"], f"the lock was freed after {took:.1f} s")
