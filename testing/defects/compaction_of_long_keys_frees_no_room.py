#!/usr/bin/env -S python3 -B
"""An etcd client puts keys of 1 KB, thirty under each lease, until it is refused for want of room. The leases expire, and the history is compacted.

docs/runbook.md: "delete kv keys and then compact... Writes resume by themselves". But while the history is swept, the free space only falls,
and puts are refused for minutes. With CONTROL=1 the keys are short, and the values have 1 KB.
"""
import os
import subprocess
import time

from lib import Cluster, need, say, verdict, wait_for, wire
from lib.compat_clients import COMPACT, GRANT, Etcd, first, put_request, revision_of
from lib.import_sources import CONTROL, attempt
from lib.wire import field

KEYS_EACH, FILLING, WATCHED = 30, 45, int(os.environ.get("WAIT", "150"))

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 400), tune={"store_memory_mib": 128})
address = cluster._address(None, "etcd")
etcd, expiry, count = Etcd(address, 60), time.monotonic() + FILLING + 5, 0


def put(lease):
    text = "k" + os.urandom(500).hex()
    return field(2, put_request(*((text[:16], text) if CONTROL else (text, "")), lease))


def compacts():
    client = Etcd(address, 5)
    answer = client.call(wire.RANGE, field(1, "other"))
    return answer and client.call(COMPACT, field(1, revision_of(answer))) is not None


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
need(wait_for(lambda: attempt(lambda: Etcd(address, 5).count("k")) == 0, 90, 1), "the leases did not end")
time.sleep(5)
need(wait_for(lambda: attempt(compacts), 30), "no compaction was taken")
deadline, least, is_served = time.monotonic() + WATCHED, free_mb(), False
say(f"no key is left, and the disks have {least} MB free")
while not is_served and time.monotonic() < deadline:
    least = list(map(min, least, free_mb()))
    is_served = attempt(lambda: Etcd(address, 1).put("other"))
    time.sleep(0.2)
say(subprocess.run(["du", "-m", "-d3", "-t5M", cluster.nodes[0].data], capture_output=True, text=True, check=False).stdout)
verdict([not is_served and f"{WATCHED} s after the compaction puts are refused; the disks were down to {least} MB, and have {free_mb()}"], "the room came back")
