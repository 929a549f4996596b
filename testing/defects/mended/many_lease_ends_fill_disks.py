#!/usr/bin/env -S python3 -B
"""An etcd client puts keys of 1 KB, seven under each lease, until it is refused for want of room. Then all the leases expire together.

Writes cannot fill a quorum's disks. But each of these leases ended in its first step, which nothing paces, and together they took more
than the reserve. With CONTROL=1 the keys are short, and the values have 1 KB.
"""
import os
import time

from lib import Cluster, in_background, need, say, verdict, wire
from lib.compat_clients import GRANT, Etcd, first, put_request
from lib.import_sources import CONTROL, attempt
from lib.wire import field

KEYS_EACH, FILLING, WATCHED = int(os.environ.get("KEYS_EACH", "7")), 45, 40

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 400), tune={"store_memory_mib": 128})
address = cluster._address(None, "etcd")
etcd, expiry, count = Etcd(address, 60), time.monotonic() + FILLING + 5, 0


def put(lease):
    text = "k" + os.urandom(500).hex()
    return field(2, put_request(*((text[:16], text) if CONTROL else (text, "")), lease))


def free_mb():
    return [it.f_bavail * it.f_bsize >> 20 for it in (os.statvfs(node.data) for node in cluster.nodes)]


while (left := expiry - time.monotonic()) > 5:
    grants = [etcd.send(GRANT, field(1, int(left))) for _ in range(20)]
    leases = [first(answer, 2) for answer in map(etcd.read, grants) if answer]
    puts = [etcd.send(wire.TXN, wire.txn(put(lease) for _ in range(KEYS_EACH))) for lease in leases]
    count += (taken := sum(etcd.read(it) is not None for it in puts))
    time.sleep(0 if taken else 0.2)
need("s1 is out of disk space" in cluster.findings(), "the disks did not fill")
say(f"{count} leases have keys, and the disks have {free_mb()} MB free")
least, refused_reads = free_mb(), 0


def keep_measuring():
    while True:
        least[:] = map(min, least, free_mb())
        time.sleep(0.02)


in_background(keep_measuring)
while time.monotonic() < expiry + WATCHED:
    refused_reads += not attempt(lambda: Etcd(address, 1).call(wire.RANGE, field(1, "other")))
    time.sleep(0.1)
say(cluster.findings()[:4])
verdict([sorted(least)[1] < 2 and f"the disks were down to {least} MB, and {refused_reads} reads failed"], f"the disks were down to {least} MB")
