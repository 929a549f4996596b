#!/usr/bin/env -S python3 -B
"""Full disks take deletes under 64 KiB of new locks. The nodes are stopped, given room, and started. They take writes, and later fill once more.

The very first delete under a new lock is refused: only a leader that has itself seen full disks has the count begin anew.
With CONTROL=1 the nodes are given room while they run.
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
stopped = [] if os.environ.get("CONTROL") else cluster.nodes
cluster.kill(*stopped)
for node in cluster.nodes:
    os.remove(f"{node.data}/junk")
cluster.start(*stopped)
need(wait_for(lambda: not cluster.unhealthy(), 30), "the nodes are not healthy")
time.sleep(6)
cluster.ok("PUT", ROW, {"v": 1})
fill()
code, answer = delete_under("first")
verdict([code != 200 and f"the first fenced delete of the second spell got {code}: {answer}"], "it is taken")
