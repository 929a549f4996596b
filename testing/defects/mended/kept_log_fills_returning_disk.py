#!/usr/bin/env -S python3 -B
"""One of five nodes has less room than the others, and is down while 800 MB are written over a few rows. Then it returns.

The log is kept by the room on the disks that answer, and the node copied all of it with no look at its own. So its disk filled, and its log
storage and its store stopped, though the shard has under 50 MB. It must come back without that. CONTROL=1 keeps the log for only 11 s.
"""
import os
import re
import time

from lib import STRATUM, Cluster, need, say, sh, verdict, wait_for
from lib.cluster import Node
from lib.log_faults import CONTROL

WRITTEN_MB, SMALL_DISK_MB = 800, 500


def free_mb(node: Node) -> int:
    space = os.statvfs(node.data)
    return space.f_bavail * space.f_frsize >> 20


def written_mb() -> int:
    """The bench prints its rate once a second, and each write has a tenth of a megabyte."""
    return sum(int(rate) for rate in re.findall(r"(\d+) ops/s", cluster.output("bench.log"))) // 10


tune = {"store_memory_mib": 64, "threads": 2, "flush_every": "1s", "replace_after": "1h"}
cluster = Cluster(shards=1, disk=("tmpfs", 4000), tune=tune | ({"absence_max": "11s"} if CONTROL else {}))
away = cluster.roles()[2][-1]
sh("mount", "-o", f"remount,size={SMALL_DISK_MB}m", away.data)
cluster.kill(away)
bench = cluster.spawn(STRATUM, "bench", "--keys", 100, "--value-bytes", 100_000, "--reads", 0, "--rate", 250, "--seconds", 120, output="bench.log")
need(wait_for(lambda: written_mb() >= WRITTEN_MB, 120), "too little was written")
bench.terminate()
say(f"{away} returns with {free_mb(away)} MB free")
away.start()
began = time.monotonic()
time.sleep(5)
is_well = wait_for(lambda: not cluster.ailments(), 90)
say(f"{'well' if is_well else 'not well'} after {time.monotonic() - began:.0f} s")
with open(away.log, errors="replace") as log:
    stops = sum("No space left" in line for line in log)
verdict([stops and f"{away} filled its own disk, and its log or store stopped {stops} times", not is_well and cluster.ailments()], f"{away} came back, and had room throughout")
