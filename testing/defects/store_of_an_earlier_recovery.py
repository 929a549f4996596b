#!/usr/bin/env -S python3 -B
"""An operator recovers without two nodes, and later with just those two and an empty one. No node that runs knows of the first recovery,
so the second leaps to the same positions. A node of the first then returns with its store, but without its log files.

Its store stands inside the new log, so it plays on from there. For some seconds it gives rows that were given up, in place of
acknowledged ones. It must never do so. With CONTROL=1 it keeps its log files, which show the conflict, and the script passes.
"""
import os
import shutil
import time

from lib import Cluster, say, verdict
from lib.ops_cluster import at, row, value

cluster = Cluster(tune={"flush_every": "1s"})
returning, emptied = cluster.nodes[0], cluster.nodes[2]
first, second = cluster.nodes[:2], cluster.nodes[3:]


def go_on_with(present, absent, rows, text):
    cluster.kill(*absent, emptied)
    emptied.wipe()
    cluster.start(emptied, *[node for node in present if node.has_ended()])
    time.sleep(3)
    cluster.must("recover", "--accept-loss", *at(present[0]))
    for k in range(rows):
        cluster.ok("PUT", row(k), {"v": text}, node=present[0])
    say(f"{present} have gone on without {absent}")
    time.sleep(3)


cluster.ok("PUT", "/v1/tables/t")
time.sleep(2)
go_on_with(first, second, 10, "given up")
go_on_with(second, first, 45, "acknowledged")
if not os.environ.get("CONTROL"):
    shutil.rmtree(f"{returning.data}/log")
returning.start()

seen, deadline = [], time.monotonic() + 10
while time.monotonic() < deadline:
    time.sleep(0.05)
    seen.append(value(cluster, row(1), returning))
verdict(["given up" in seen and f"{returning} gave a row that had been overwritten, {seen.count('given up')} times"],
        f"{returning} gave nothing stale")
