#!/usr/bin/env -S python3 -B
"""A node with `store_memory_mib = 512` has 840 MB of rows, and is restarted. One client then gets them at random.

It must not take more than docs/limits.md says: that setting, and 400 MiB besides.
With CONTROL=1 nearly all gets are for a few rows.
"""
import os

from lib import Cluster, need, verdict, wait_for
from lib.load_offer import Bench

STORE_MIB, ROWS, SECONDS = 512, 1_400_000, 30
ALLOWED_MIB = STORE_MIB + 400

cluster = Cluster(nodes=1, shards=1, tune={"store_memory_mib": STORE_MIB})
node, = cluster.nodes
cluster.must("bench", "--keys", ROWS, "--fill", "1/1")
cluster.kill(node)
node.start()
need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
node.peak_gb = 0
gets = Bench(cluster, os.sched_getaffinity(0), "--keys", ROWS, "--no-load", "--filled", "--reads", 100,
             "--zipf", 2 if os.environ.get("CONTROL") else 0, "--rate", 40_000, "--seconds", 2 * SECONDS)
gets.until_second(SECONDS)
peak_mib = node.peak_gb * 1024
took = f"{node} took {peak_mib:.0f} MiB, where {ALLOWED_MIB:.0f} are allowed, at {gets.rate(0):.0f} gets a second"
verdict([peak_mib > ALLOWED_MIB and took], took)
