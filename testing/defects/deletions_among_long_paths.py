#!/usr/bin/env -S python3 -B
"""One client makes 50,000 ZooKeeper nodes, and among them 0.2 GB of paths of 32 KB, in threes that differ only in their last byte.
Then one multi deletes 25,000 of the short ones.

Their rows are read ahead in order, but each seek still passes long keys of the index, which no meter counts. A bystander must not wait for
over 2 s. The node has two cores and little memory, to keep this small. With CONTROL=1 the paths differ early.
"""
import os
import time

from lib import Cluster, must_withstand, need, wait_for
from lib.wire import CREATE, create, i32, string

DELETE, PATH_BYTES, THREES, DELETED = 2, 32_000, 2000, 25_000


def long_path(start, end):
    return f"{start}/{end}".ljust(PATH_BYTES + 1, "x") if "CONTROL" in os.environ else f"{start}/".ljust(PATH_BYTES, "x") + end


def make(paths, at_once):
    for first in range(0, len(paths), at_once):
        need(session.multi_succeeds(CREATE, map(create, paths[first:first + at_once])), "the nodes are refused")


def delete():
    deletions = (string(path) + i32(-1) for path in short[:DELETED])
    return "answered" if cluster.zookeeper().multi_succeeds(DELETE, deletions) else "refused"


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
cluster = Cluster(nodes=1, tune={"store_memory_mib": 64})
session, short = cluster.zookeeper(), ["/" + os.urandom(6).hex() for _ in range(2 * DELETED)]
make(short, 1000)
make([long_path(start, end) for start in short[DELETED:DELETED + THREES] for end in "abc"], 24)
time.sleep(14)  # For the store to flush, and to merge its files.
cluster.kill(*cluster.nodes)
cluster.start(*cluster.nodes)
need(wait_for(lambda: not cluster.unhealthy(), 30), "the node did not come back")
must_withstand(cluster, delete)
