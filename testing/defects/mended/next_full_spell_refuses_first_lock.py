#!/usr/bin/env -S python3 -B
"""Full disks take deletes under 64 KiB of new locks. They get room again, take writes, and later fill once more.

Now the very first delete under a new lock is refused, since the count begins anew only with a lock that is new while there is room.
With CONTROL=1 one such lock is used between the two spells.
"""
import os
import time

from lib import Cluster, need, verdict, wait_for

ROW = "/v1/tables/t/rows/a/b"

cluster = Cluster(nodes=3, shards=1, disk=("tmpfs", 400))
cluster.ok("PUT", "/v1/tables/t")


def fill():
    for node in cluster.nodes:
        disk = os.statvfs(node.data)
        with open(f"{node.data}/junk", "w") as junk:
            os.posix_fallocate(junk.fileno(), 0, disk.f_bavail * disk.f_bsize - (60 << 20))
    need(wait_for(lambda: cluster.http("PUT", ROW, {"v": 1})[0] == 503, 15), "the disks do not fill")
    time.sleep(3)


def delete_under(lock):
    return cluster.http("DELETE", f"{ROW}?lock={lock}&token=1")


fill()
need(any(delete_under(f"{number:0200}")[0] == 503 for number in range(1000)), "no lock is refused")
for node in cluster.nodes:
    os.remove(f"{node.data}/junk")
time.sleep(6)
cluster.ok("PUT", ROW + "?lock=between&token=1" * bool(os.environ.get("CONTROL")), {"v": 1})
fill()
code, answer = delete_under("first")
verdict([code != 200 and f"the first fenced delete of the second spell got {code}: {answer}"], "it is taken")
