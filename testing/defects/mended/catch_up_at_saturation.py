#!/usr/bin/env -S python3 -B
"""The brief's third failure, with rows of its size. `stratum bench` offers 150 MB/s in writes of 600 B, which may be more
than the shard takes. A follower is down for 20 s of that, and returns.

It fetches a snapshot, and must then play the log faster than it grows, at the rate that its peers can only just play. So it stayed
behind for as long as the flood lasted, and the shard was left with a replica fewer. It must be healthy within 100 s, while the flood goes
on and no second passes without a commit. With CONTROL=1 a fifth of the rate is offered.
It needs 16 cores and 80 GB of memory, and has a network of its own.
"""
import os
import time

from lib import Cluster, need, say, verdict
from lib.load_offer import Bench, isolate

PATIENCE = 100
isolate(memory_gb=70)
cluster = Cluster(memory_gb=8)
load = Bench(cluster, os.sched_getaffinity(0), "--reads", 0, "--zipf", 0, "--keys", 2_000_000, "--no-load", "--shards", 1,
             "--seconds", 200, "--threads", 4, "--rate", 50_000 if os.environ.get("CONTROL") else 250_000)
load.until_second(10)
sequencer, _, followers = cluster.roles()
victim = followers[-1]
cluster.kill(victim)
time.sleep(20)
victim.start()

returned, committed, stalls, lags = time.monotonic(), None, 0, []
while (is_behind := cluster.unhealthy(victim)) and time.monotonic() - returned < PATIENCE:
    time.sleep(1)
    if status := cluster.status(sequencer):
        shard = status["shards"][0]
        stalls, committed = stalls + (shard["committed"] == committed), shard["committed"]
        lags += [replica["lag_seconds"] for replica in shard["replicas"] if replica["node"] == victim.id]
took = time.monotonic() - returned
need(load.process.poll() is None, f"the flood ended early: {' '.join(load.report[-3:])}")
say(f"{victim}'s lag in seconds:", lags[::10])
verdict([is_behind and f"{victim} is still behind after {PATIENCE} s: {cluster.http('GET', '/healthz', node=victim)[1]}",
         stalls and f"{stalls} seconds passed without a commit"],
        f"{victim} caught up in {took:.0f} s")
