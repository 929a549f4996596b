#!/usr/bin/env -S python3 -B
"""Workers each open a session, make 2,000 to 12,000 ephemeral nodes under /jobs in one multi, and close it, again and again.
One client sets the data of /jobs. Another, which owns 600 ephemeral nodes under /services, makes one more there.

Each end takes a moment, and a write waits only "for the last step". It must not also wait for sessions that end after it was sent.
With CONTROL=1 there is one worker, so that no two ends overlap.
"""
import itertools
import os
import random
import time

from lib import Cluster, in_background, need, verdict, wire
from lib.compat_clients import PING, Session

WORKERS, PATIENCE = 1 if os.environ.get("CONTROL") else int(os.environ.get("WORKERS", "8")), 30
cluster = Cluster(nodes=3, shards=1)
here, there = (cluster._address(node, "zookeeper") for node in cluster.nodes[:2])
setter, registrar, closes, waits = Session(there, timeout=90), Session(there, timeout=90), [], {}
setter.make_many(["/jobs", "/services"])


def make_ephemerals(owner, folder, count):
    creates = [wire.create(f"{folder}/{owner.id}-{i}", flags=wire.EPHEMERAL) for i in range(count)]
    error, results = owner.call(wire.MULTI, wire.multi(wire.CREATE, creates))
    need(error == 0 and results[:4] != wire.i32(-1), "ordinary creates are refused")


def work():
    while time.monotonic() < end:
        owner = Session(here)
        make_ephemerals(owner, "/jobs", random.randrange(2000, 12000))
        began = time.monotonic()
        owner.call(wire.CLOSE_SESSION)
        closes.append(time.monotonic() - began)


def keep_writing(name, write):
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        began = time.monotonic()
        need(write(number) == 0, f"{name} was refused")
        waits[name] = max(waits.get(name, 0), time.monotonic() - began)
        time.sleep(0.01)


make_ephemerals(registrar, "/services", 600)
end = time.monotonic() + PATIENCE
threads = [in_background(work) for _ in range(WORKERS)] + [
    in_background(keep_writing, "a setData of /jobs", lambda _: setter.call(wire.SET_DATA, wire.set_data("/jobs"))[0]),
    in_background(keep_writing, "a create under /services", lambda number: registrar.make(f"/services/{number}", wire.EPHEMERAL))]
while time.monotonic() < end:
    time.sleep(1)
    setter.send(PING)
    registrar.send(PING)
for thread in threads:
    thread.join()
told = ", ".join(f"{name} waited {wait:.1f} s" for name, wait in waits.items()) + f", and the slowest of {len(closes)} closes took {max(closes):.1f} s"
verdict([max(waits.values()) > 2 * max(closes) + 3 and told], told)
