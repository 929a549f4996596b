#!/usr/bin/env -S python3 -B
"""`stratum bench` offers 300 puts of 100 KB a second, under a quota that lets in about 20.

A client that sent each refused put again and again would make the nodes read several times as much as with no quota.
They may get at most twice the calls that are offered. With CONTROL=1 there is no quota.
"""
import json
import os

from lib import Cluster, verdict
from lib.load_offer import Bench

OFFERED = 300
cluster = Cluster(nodes=3)
cluster.must("table", "create", "flood")
if not os.environ.get("CONTROL"):
    cluster.must("quota", "set", "table", "flood", "--rate", "500")
load = Bench(cluster, os.sched_getaffinity(0), "--table", "flood", "--reads", 0, "--keys", 20, "--no-load",
             "--value-bytes", 100_000, "--rate", OFFERED, "--seconds", 30)
load.until_second(12)

calls = json.loads(cluster.must("top", "--json"))["all"]["calls"]
seen = f"the nodes got {calls:.0f} calls a second, for {OFFERED} offered"
verdict([calls > 2 * OFFERED and seen], seen)
