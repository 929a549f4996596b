#!/usr/bin/env -S python3 -B
"""Two of five nodes are down, and the wall clock of a third stands still while it runs. A row has 2 s to live, and `backup wait` is run.

A slow clock is counted on only by as much as it moves, so the shard's time stops: nothing expires, and `backup wait` does not end.
Both went on in 19faeba8. With CONTROL=1 that clock is an hour behind, and runs.
"""
import os
import time

from lib import in_background, verdict, wait_for
from lib.backups import start_backup
from lib.false_clocks import ClockedCluster
from lib.ops_cluster import row

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
start_backup(cluster, "--ship-every", "1s")
_, _, wrong, *dead = cluster.nodes
cluster.kill(*dead)
time.sleep(6)
cluster.ok("PUT", row("a"), {"v": 1})


def hold_clock(since):
    while True:
        cluster.set_wall_clock(wrong, -3600 if os.environ.get("CONTROL") else since - time.monotonic())
        time.sleep(0.0005)


in_background(hold_clock, time.monotonic())
time.sleep(3)
cluster.ok("PUT", row("m") + "?ttl_ms=2000", {"v": 1})
code, text = cluster.cli("backup", "wait", timeout=40)
is_gone = wait_for(lambda: cluster.http("GET", row("m"))[0] == 404, 10)
verdict([code != 0 and f"backup wait: {text}", not is_gone and "a row with 2 s to live is still there"], "the time runs on")
