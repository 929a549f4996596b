#!/usr/bin/env -S python3 -B
"""F11: no split, move or snapshot begins without room.

A shard of 100 MB is on five of six nodes, whose disks are real and small. The spare's disk is filled from outside, and so is that of
a replica which was emptied. Neither the operator nor the controller may move the shard to the spare, and the replica must fetch
nothing. Then a full replica must have a split refused. Each goes ahead once there is room.
"""
import os
import time

from common import SMALL, Cluster, await_health, log_of, need, say, verdict, wait_for
from lib import Filler

cluster = Cluster(nodes=6, shards=1, disk=("tmpfs", 700), tune={**SMALL, "replace_after": "5s", "absence_max": "2s", "balance_after": "1h"})
filler = Filler(cluster, "t", 100)
need(wait_for(lambda: filler.megabytes() >= 130, 120), f"the table did not fill: {filler.failures[-1:]}")
filler.stop()
servers = cluster.shard()["log_servers"]
spare, victim = next(node for node in cluster.nodes if node.id not in servers), cluster.node(servers[-1])
need(wait_for(lambda: cluster.shard()["trimmed"] > cluster.shard()["committed"] - 50, 60), "the log was not trimmed")
problems = []


def free_mb(node):
    space = os.statvfs(node.data)
    return space.f_bavail * space.f_frsize >> 20


def fill(node, leaving_mb=80):
    with open(f"{node.data}/ballast", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, free_mb(node) - leaving_mb << 20)


def is_at_rest(node):
    """A new snapshot may be compacted at once. That began with room, and would be the one to run out of it."""
    before = free_mb(node)
    return not wait_for(lambda: free_mb(node) != before, 3, pause=0.05)


def must_refuse(*words):
    code, said = cluster.cli(*words)
    problems.append((code == 0 or "no room on its disk" not in said) and f"{words} gave {code}: {said}")


def moves():
    return [event for event in cluster.ok("GET", "/v1/history") if "began" in event["what"]]


fill(spare)
time.sleep(3)
must_refuse("shard", "move", "s1", ",".join([*servers[:-1], spare.id]))
cluster.kill(victim)
time.sleep(20)
problems.append(moves() and f"the controller began {moves()[-1]}")

victim.wipe()
fill(victim)
victim.start()
least = free_mb(victim)
for _ in range(300):
    least = min(least, free_mb(victim))
    time.sleep(0.05)
say(f"{victim} had {least} MB free at least")
problems.append("no room" not in log_of(victim) and f"{victim} does not say that it has no room: {victim.last_words()}")
problems.append(least < 20 and f"{victim} filled its disk, down to {least} MB")
os.remove(f"{victim.data}/ballast")
await_health(cluster)

need(wait_for(lambda: is_at_rest(victim), 60), f"{victim} keeps compacting")
fill(victim)
time.sleep(3)
must_refuse("shard", "split", "s1")
for node in (victim, spare):
    os.remove(f"{node.data}/ballast")
problems.append(not wait_for(lambda: cluster.cli("shard", "split", "s1")[0] == 0, 60, pause=1) and "no split with room either")
problems += [f"{node} ran out of space" for node in cluster.nodes if "No space left" in log_of(node)]
verdict(problems, "a move, a repair, a snapshot and a split each waited for room")
