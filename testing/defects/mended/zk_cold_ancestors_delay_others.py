#!/usr/bin/env -S python3 -B
"""A node has restarted, and its disk is slow to read. One client has a recursive watch on the root, and another writes a node that lies deep below it.

The node must read that one's ancestors for the watch. A third client, which reads a node that is in memory, must not wait for that.
With CONTROL=1 nobody watches.
"""
import os
import signal
import tempfile
import time
from pathlib import Path

from lib import Cluster, in_background, need, sh, verdict, wait_for, wire
from lib.compat_clients import Session
from lib.import_sources import CONTROL, attempt
from lib.wire import i32, string

DEPTH, PATIENCE = 120, 2

scratch = tempfile.TemporaryDirectory(prefix="stratum-defect-")
shim, trigger = f"{scratch.name}/slow_read.so", Path(scratch.name, "slow")
sh("cc", "-shared", "-fPIC", "-o", shim, f"{Path(__file__).resolve().parents[1]}/lib/slow_read.c")
cluster = Cluster(nodes=1, shards=1, tune={"store_memory_mib": 64}, env={"LD_PRELOAD": shim, "SLOW_READ_FILE": str(trigger)})
address, folders = cluster._address(None, "zookeeper"), ["/z" * depth for depth in range(1, DEPTH)]
writer = Session(address)
for folder in folders:
    # The long names put each folder in a block of its own.
    writer.make_many([folder, *(f"{folder}/{os.urandom(1000).hex()}" for _ in range(16))])
for k in range(150):
    filler = string(f"/filler{k}") + string(os.urandom(1_000_000)) + wire.OPEN_ACL + i32(0)
    need(writer.call(wire.CREATE, filler)[0] == 0, "the write buffers cannot be filled")
cluster.nodes[0].stop(signal.SIGTERM)
cluster.start(*cluster.nodes)
writer, watcher, bystander = (need(wait_for(lambda: attempt(lambda: Session(address, timeout=60)), 60), "it did not restart") for _ in range(3))
need(CONTROL or watcher.call(wire.ADD_WATCH, string("/") + i32(1))[0] == 0, "no watch")
need(writer.exists(folders[-1]) and bystander.exists("/z"), "the nodes are gone")
trigger.touch()
heard = []
writing, longest = in_background(writer.call, wire.SET_DATA, wire.set_data(folders[-1])), 0
hearing = in_background(lambda: CONTROL or heard.append(watcher.next()))
while writing.is_alive() or hearing.is_alive():
    began = time.monotonic()
    bystander.exists("/z")
    longest = max(longest, time.monotonic() - began)
is_told = CONTROL or any(frame[2].endswith(string(folders[-1])) for frame in heard)
verdict([longest > PATIENCE and f"a read of a node in memory waited {longest:.1f} s", not is_told and "the watcher was not told"], f"the longest read took {longest:.1f} s")
