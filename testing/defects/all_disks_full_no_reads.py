#!/usr/bin/env -S python3 -B
"""Something else fills all five disks, under writes, and keeps them full.

Every log server's write fails, so none vouches for the log's tail, and reads are refused along with the writes. No process has stopped,
and every row is still there: within 20 s some node must serve one. With CONTROL=1 only two disks are filled.
"""
import os
import time

from lib import Cluster, Filler, need, verdict, wait_for
from lib.log_faults import CONTROL

cluster = Cluster(disk=("tmpfs", 500), tune={"store_memory_mib": 64})
filler = Filler(cluster, "t", rows_per_second=30)
need(wait_for(lambda: filler.acknowledged, 20), "no write was taken")
row, victims = filler.acknowledged[0], cluster.nodes[:2] if CONTROL else cluster.nodes
ballasts = [os.open(node.data, os.O_TMPFILE | os.O_WRONLY) for node in victims]


def fill():
    for ballast in ballasts:
        try:
            while os.write(ballast, bytes(1 << 20)):
                pass
        except OSError:
            pass


def reads():
    fill()
    return any(cluster.http("GET", row, node=node, timeout=2)[0] == 200 for node in cluster.nodes)


for _ in range(100):
    fill()
    time.sleep(0.1)
need(all(map(cluster.unhealthy, victims)), "a node stays healthy on a full disk")
filler.stop()
verdict([not wait_for(reads, 20) and f"for 20 s no node serves a read: {cluster.http('GET', row)}"], "reads go on")
