#!/usr/bin/env -S python3 -B
"""A node that only relays gets SIGTERM while a write that it has passed on waits for disks whose sync takes 1.2 s.

The relay hung up after a fixed 750 ms, and the write took effect with no answer. With CONTROL=1 a sync takes 0.3 s.
"""
import os
import re
import signal
import struct
import tempfile
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict, wait_for, wire
from lib.compat_clients import Etcd, put_request
from lib.log_faults import CONTROL

scratch = tempfile.TemporaryDirectory(prefix="stratum-defect-")
shim, delay = f"{scratch.name}/slow_sync.so", open(f"{scratch.name}/delay", "wb")  # noqa: SIM115 (open until the script ends)
sh("cc", "-shared", "-fPIC", "-o", shim, f"{Path(__file__).resolve().parent}/lib/slow_sync.c")
os.pwrite(delay.fileno(), struct.pack("q", 0), 0)
cluster = Cluster(nodes=6, shards=1, disk=("tmpfs", 2000), env={"LD_PRELOAD": shim, "SLOW_SYNC_FILE": delay.name})
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
relay = cluster.node("n6")


def connect():
    """For a moment after the move, the node may still have its replica."""
    try:
        etcd = Etcd(cluster._address(relay, "etcd"))
        return etcd.put("a") and re.search(r'kv_connections\S*via="gateway"\S* [1-9]', cluster.http("GET", "/metrics", node=relay)[1]) and etcd
    except OSError:
        return None


need(etcd := wait_for(connect, 30), "the node does not relay")
os.pwrite(delay.fileno(), struct.pack("q", 300 if CONTROL else 1200), 0)
stream = etcd.send(wire.PUT, put_request("b"))
etcd.flush()
time.sleep(0.05)
relay.send(signal.SIGTERM)
try:
    etcd.read(stream)
    failure = None
except OSError as error:
    failure = f"the relay hung up before the answer: {error}"
verdict([failure, not relay.has_ended(within=30) and "the relay did not stop"], "the write was answered")
