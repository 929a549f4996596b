#!/usr/bin/env -S python3 -B
"""An etcd client puts keys of 1 KB under one lease until it is refused for want of room. Then the lease ends, and the history is compacted.

Writing its deletions out takes more than the reserve, and fills every disk. Writes cannot fill a quorum's disks, and NOSPACE
must pass by itself. With CONTROL=1 the keys are short, and the values have 1 KB.
"""
import os
import time

from lib import Cluster, in_background, say, verdict, wait_for, wire
from lib.compat_clients import COMPACT, REVOKE, Etcd, put_request, revision_of
from lib.wire import field

WAIT = int(os.environ.get("WAIT", "30"))

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 500))
addresses = [cluster._address(node, "etcd") for node in cluster.nodes]
etcd = Etcd(addresses[0], 60)
lease, count = etcd.grant(900), 0


def put():
    text = os.urandom(500).hex()
    return field(2, put_request(*((text[:16], text) if os.environ.get("CONTROL") else (text, "")), lease))


def free_mb():
    return [it.f_bavail * it.f_bsize >> 20 for it in (os.statvfs(node.data) for node in cluster.nodes)]


def answers(address, path, request):
    try:
        return Etcd(address, 2).call(path, request) is not None
    except OSError:
        return False


def compacts(address):
    try:
        answer = Etcd(address, 2).call(wire.RANGE, field(1, "other"))
    except OSError:
        return False
    return answer and answers(address, COMPACT, field(1, revision_of(answer)))


began = taken = time.monotonic()
while time.monotonic() < min(taken + 12, began + 50):
    if etcd.call(wire.TXN, wire.txn(put() for _ in range(125))) is None:
        time.sleep(0.1)
    else:
        count, taken = count + 125, time.monotonic()
say(f"{count} keys are put, and the disks have {free_mb()} MB free")
in_background(answers, addresses[0], REVOKE, field(1, lease))
time.sleep(10)
is_compacted = wait_for(lambda: any(map(compacts, addresses)), 5)
say("compacted:", is_compacted)
began, least, is_served = time.monotonic(), free_mb(), False
while not is_served and time.monotonic() < began + WAIT:
    is_served = answers(addresses[0], wire.PUT, put_request("other"))
    least = list(map(min, least, free_mb()))
    time.sleep(0.2)
say(f"after {time.monotonic() - began:.0f} s:", cluster.findings()[:4])
say("a ZooKeeper session:", cluster.cli("ns", "ls", "/", timeout=2))
verdict([not is_compacted and "no node took a read and a compaction",
         not is_served and f"{WAIT} s after the compaction was asked for, puts are refused; "
         f"the disks were down to {least} MB, and have {free_mb()}"], "the room came back")
