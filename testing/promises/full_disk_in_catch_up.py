#!/usr/bin/env -S python3 -B
"""F10, F11: the log that is kept for a replica gives way before a disk fills, and a disk that fills during its catch-up loses nothing.

Five nodes have small disks, and take writes throughout. One is down while more is written than the disks could keep. It then returns
several times, and at each step of its transfer something else takes all the room on its disk, or on its donor's.
"""
import os
import re
import time

from common import SMALL, Cluster, Load, await_health, log_of, need, say, verdict, wait_for

STEPS = {"the first copy": r"fetching a snapshot of \d+ bytes from (\w+)", "a later round": r"bytes from (\w+)[^$]*bytes more"}
cluster = Cluster(shards=1, disk=("tmpfs", 600), tune={**SMALL, "replace_after": "1h", "snapshot_mib_per_second": 20})
cluster.ok("PUT", "/v1/tables/t")
victim, problems = cluster.roles()[2][-1], []
others = [node for node in cluster.nodes if node is not victim]
load = Load(cluster, others, pause=0.02)


def free_mb(node):
    space = os.statvfs(node.data)
    return space.f_bavail * space.f_frsize >> 20


def fill(node):
    try:
        with open(f"{node.data}/ballast", "wb", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass
    except OSError:
        pass


cluster.kill(victim)
bench = cluster.spawn(os.path.abspath(victim.entry["argv"][0]), "bench", "--cluster", cluster.json, "--keys", 3000, "--value-bytes", 10_000,
                      "--reads", 0, "--rate", 1000, "--seconds", 70, output="bench.log")
least = 600
while bench.poll() is None:
    least = min(least, *map(free_mb, others))
    time.sleep(0.1)
say(f"700 MB were offered while {victim} was down, and each disk had {least} MB free at least")
problems += [f"{node} ran short of space" for node in others if re.search("No space left|out of disk space", log_of(node))]

for step, pattern in STEPS.items():
    for whose in ("receiver", "donor"):
        known = len(log_of(victim))
        victim.start()
        begun = need(wait_for(lambda known=known, pattern=pattern: re.search(pattern, log_of(victim)[known:]), 90, pause=0.002), f"{step} never began")
        full = victim if whose == "receiver" else cluster.node(begun[1])
        fill(full)
        time.sleep(5)
        os.remove(f"{full.data}/ballast")
        await_health(cluster)
        say(f"all are healthy again, after the {whose}'s disk was full in {step}")
        problems.append(not cluster.ok("POST", "/v1/verify", timeout=100)["ok"] and f"the replicas differ after {step}")
        cluster.kill(victim)
        victim.wipe()

victim.start()
await_health(cluster)
verdict([*problems, load.lost(victim)], f"all {load.count()} acknowledged writes are there")
