#!/usr/bin/env -S python3 -B
"""`stratum bench` offers 4 GB/s in rows of 200 KB for 3 s, and then 20 rows a second on the same connections.
The three nodes share one core, since a quick shard works off the rest of the flood in time.

What the shard cannot take should be refused at once. Otherwise the client's writes go on waiting for seconds.
From 3 s after the flood, no write may fail, be refused or have taken over a second. With CONTROL=1 there is no flood.
"""
import os

from lib import Cluster, verdict
from lib.load_offer import Bench, on_cores

FLOOD_SECONDS, GRACE_SECONDS, WATCHED_SECONDS = 3, 3, 8
cores = os.sched_getaffinity(0)
cluster = on_cores({max(cores)}, lambda: Cluster(nodes=3))
load = Bench(cluster, cores, "--reads", 0, "--keys", 500, "--no-load", "--shards", 1, "--warm-up", 0,
             "--threads", 2, "--value-bytes", 200_000, "--rate", 20 if os.environ.get("CONTROL") else 20_000,
             "--seconds", FLOOD_SECONDS, "--then", "20:30")
load.until_second(FLOOD_SECONDS + GRACE_SECONDS + WATCHED_SECONDS)

after = load.seconds[FLOOD_SECONDS + GRACE_SECONDS:]
unserved, slowest_ms = sum(second.shed + second.failed for second in after), max(second.slowest_ms for second in after)
verdict([unserved and f"{unserved} writes failed or were refused over {GRACE_SECONDS} s after the flood",
         slowest_ms > 1000 and f"writes that ended over {GRACE_SECONDS} s after the flood took up to {slowest_ms:.0f} ms"],
        f"writes took up to {slowest_ms:.0f} ms after the flood")
