#!/usr/bin/env -S python3 -B
"""A table has used up its quota of space, and its writers keep trying. One node after another is killed and started again.

A node that starts must not take the table for empty until it has heard a count.
docs/usage.md says that space holds to within a fifth, plus two writes for each node, and that every write is refused once a count
has reached the quota. With CONTROL=1 no node restarts.
"""
import os
import time

from lib import Cluster, in_background, need, say, verdict, wait_for

QUOTA, ROW, WRITERS = 4 << 20, 20_000, 6
cluster = Cluster(nodes=3, shards=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("quota", "set", "table", "t", "--space", "4MiB")
time.sleep(3)
taken, last = [], {}


def write(writer):
    node = cluster.nodes[writer % 3]
    for row in range(10**9):
        last[writer] = cluster.http("PUT", f"/v1/tables/t/rows/p{writer}/{row}", {"v": "x" * ROW}, node=node)[0]
        if last[writer] == 200:
            taken.append(row)
        else:
            time.sleep(0.01)


def is_full():
    return list(last.values()) == [403] * WRITERS


def share():
    return len(taken) * ROW / QUOTA


for writer in range(WRITERS):
    in_background(write, writer)
need(wait_for(is_full, 150), f"the table is not full, with {share():.0%}")
say(f"it is full, with {share():.0%} of its quota")
for node in cluster.nodes:
    if not os.environ.get("CONTROL"):
        cluster.kill(node)
        cluster.start(node)
    time.sleep(6)
    need(wait_for(lambda: is_full() and not cluster.unhealthy(), 30), "writes are not refused again")
    say(f"after {node}: {share():.0%}")
say(cluster.must("quota", "list"))
verdict([share() > 1.2 + 6 * ROW / QUOTA and f"acknowledged rows take {share():.0%} of the quota"], f"the table has {share():.0%} of its quota")
