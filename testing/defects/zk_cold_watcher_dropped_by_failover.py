#!/usr/bin/env -S python3 -B
"""A client of a gateway has a recursive watch, and only listens. A node is written whose ancestors the gateway's replica must read
from a slow disk. That replica is killed meanwhile, or stopped with STOP=1.

docs/namespace.md: "Sessions stay connected. Their calls are sent again, and their watches hear every change that came meanwhile."
But the gateway has the notice without its ancestors' ACLs, and does not ask the next replica for them. So it hangs up on the watcher.
With CONTROL=1 the disk is quick.
"""
import os
import re
import signal
import tempfile
import time
from pathlib import Path

from lib import Cluster, in_background, need, sh, verdict, wait_for, wire
from lib.compat_clients import Session
from lib.import_sources import CONTROL, attempt
from lib.wire import i32, string

DEPTH = 120

scratch = tempfile.TemporaryDirectory(prefix="stratum-defect-")
shim, trigger = f"{scratch.name}/slow_read.so", Path(scratch.name, "slow")
sh("cc", "-shared", "-fPIC", "-o", shim, str(next(Path(__file__).resolve().parents[1].rglob("lib/slow_read.c"))))
cluster = Cluster(nodes=6, shards=1, tune={"store_memory_mib": 32}, env={"LD_PRELOAD": shim, "SLOW_READ_FILE": str(trigger)})
*replicas, gateway = cluster.nodes
cluster.must("shard", "move", "s1", ",".join(map(str, replicas)))
address, folders = cluster._address(gateway, "zookeeper"), ["/z" * depth for depth in range(1, DEPTH)]


def connect():
    return need(wait_for(lambda: attempt(lambda: Session(address, timeout=30)), 60), "the gateway takes no client")


def has_stream(node):
    metrics = cluster.http("GET", "/metrics", node=node)[1]
    return re.search(r'^stratum_gateway_streams\{.*"namespace".*\} [1-9]', metrics, re.MULTILINE)


writer = connect()
for folder in folders:
    # The long names put each folder in a block of its own.
    writer.make_many([folder, *(f"{folder}/{os.urandom(1000).hex()}" for _ in range(16))])
for k in range(80):
    filler = string(f"/filler{k}") + string(os.urandom(1_000_000)) + wire.OPEN_ACL + i32(0)
    need(writer.call(wire.CREATE, filler)[0] == 0, "the write buffers cannot be filled")
for node in replicas:
    node.stop(signal.SIGTERM)
    node.start()
    need(wait_for(lambda: not cluster.unhealthy(), 60), f"{node} did not return")
writer, watcher = connect(), connect()
need(watcher.call(wire.ADD_WATCH, string("/") + i32(1))[0] == 0 and writer.exists(folders[-1]), "no watch")
need(wait_for(lambda: sum(map(bool, map(has_stream, replicas))) == 1, 15), "several replicas have streams")
victim = next(filter(has_stream, replicas))
if not CONTROL:
    trigger.touch()
in_background(attempt, lambda: writer.call(wire.SET_DATA, wire.set_data(folders[-1])))
time.sleep(1)
victim.send(signal.SIGTERM if os.environ.get("STOP") else signal.SIGKILL)
frame = attempt(watcher.next)
verdict([not frame and "the watcher was disconnected, and not told of the write",
         frame and not attempt(lambda: watcher.exists("/z")) and "the watcher was disconnected"], "the watcher was told, and stayed connected")
