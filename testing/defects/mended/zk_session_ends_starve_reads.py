#!/usr/bin/env -S python3 -B
"""Workers each open a session, make 2,000 to 12,000 ephemeral nodes, and close it, again and again. Another client lists the root.

Each end takes a moment, and a read waits only "until they are gone". It must not also wait for sessions that end after it was sent.
With CONTROL=1 there is one worker, so that no two ends overlap.
"""
import os
import random
import time

from lib import Cluster, in_background, say, verdict, wire
from lib.compat_clients import PING, Session
from lib.import_sources import attempt

WORKERS, PATIENCE = 1 if os.environ.get("CONTROL") else int(os.environ.get("WORKERS", "16")), int(os.environ.get("PATIENCE", "50"))
cluster = Cluster(nodes=3, shards=1)
here, there = (cluster._address(node, "zookeeper") for node in cluster.nodes[:2])
reader, closes, is_running = Session(there, timeout=90), [], True
reader.make("/jobs")


def work():
    while is_running:
        owner = Session(here)
        for k in range(0, random.randrange(2000, 12000), 500):
            owner.call(wire.MULTI, wire.multi(wire.CREATE, [wire.create(f"/jobs/{owner.id}-{k + i}", flags=wire.EPHEMERAL) for i in range(500)]))
        began = time.monotonic()
        owner.call(wire.CLOSE_SESSION)
        closes.append(time.monotonic() - began)


def ping_until_the_end():
    global is_running
    for _ in range(PATIENCE):
        time.sleep(1)
        attempt(lambda: reader.send(PING))
    is_running = False


in_background(ping_until_the_end)
threads = [in_background(work) for _ in range(WORKERS)]
end, longest = time.monotonic() + PATIENCE, 0
while (began := time.monotonic()) < end:
    try:
        reader.call(wire.GET_CHILDREN, wire.string("/") + b"\0")
    except OSError as error:
        say(error)
        end = 0
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
is_running = False
for thread in threads:
    thread.join()
told = f"a listing of / waited {longest:.1f} s, and the slowest of {len(closes)} closes took {max(closes):.1f} s"
verdict([longest > 2 * max(closes) + 3 and told], told)
