#!/usr/bin/env -S python3 -B
"""O9: no restore has a write without one that was acknowledged before it began.

No two wall clocks are within an hour of each other. Clients write in turn to a table of several shards, the namespace and a named
instance, while nodes are killed, their disks hang, shards split, and tables and instances are made and dropped. Then points are restored,
each onto a node of its own. RESTORES says how many (default 12).
"""
import itertools
import math
import os
import random
import time

from common import SMALL, Cluster, clusters, in_background, need, say, verdict, wait_for, wire
from lib.false_clocks import ClockedCluster
from lib.instance_backups import OTHER_PORT, PORT, keys, put, store_at

HOURS = {"n1": -7, "n2": -2, "n3": 0, "n4": 3, "n5": 9}
clusters.private_mounts()
cluster = ClockedCluster(shards=3, tune=SMALL, disk=("ext4", 2000), ahead={name: 3600 * hours for name, hours in HOURS.items()})
cluster.ok("PUT", "/v1/tables/t")
cluster.must("instance", "create", "kv", "side", "--port", PORT)
cluster.must("backup", "start", folder := f"{cluster.root}/backup", "--ship-every", "250ms", "--snapshot-every", "20s")
cluster.must("backup", "wait")

# By name: when it was sent, and when it was acknowledged.
calls, numbers, is_running = {}, itertools.count(), True


def record(name, call):
    calls[name] = (time.monotonic(), math.inf)
    try:
        if call():
            calls[name] = (calls[name][0], time.monotonic())
    except OSError:
        time.sleep(0.05)


def write_in_turn():
    while is_running:
        node, number = random.choice(cluster.nodes), next(numbers)
        if number % 4:
            record(f"k{number}", lambda: cluster.http("PUT", f"/v1/tables/t/rows/k{number}/s", {"v": 1}, node=node, timeout=1)[0] == 200)
        else:
            record(f"k{number}", lambda: put(wire.Grpc((node.entry["host"], PORT), None, 1), f"k{number}"))


def restart(node):
    cluster.kill(node)
    time.sleep(2)
    cluster.start(node)


def freeze(node):
    cluster.freeze(node)
    time.sleep(2)
    cluster.thaw(node)


def churn(number):
    record(f"table{number}", lambda: cluster.http("PUT", f"/v1/tables/table{number}", timeout=30)[0] in (200, 201))
    cluster.http("PUT", "/v1/tables/doomed", timeout=30)
    cluster.cli("instance", "create", "kv", "doomed", "--port", OTHER_PORT)
    time.sleep(1)
    cluster.http("DELETE", "/v1/tables/doomed", timeout=30)
    cluster.cli("instance", "drop", "doomed", "--yes")


writers = [in_background(write_in_turn) for _ in range(4)]
for step in range(4):
    random.choice((restart, freeze))(random.choice(cluster.nodes))
    need(wait_for(lambda: not cluster.unhealthy(), 60), "health does not return")
    cluster.cli("shard", "split", f"s{random.randint(1, 3)}")
    churn(step)
is_running = False
for writer in writers:
    writer.join()
cluster.must("backup", "wait")
shards = len(cluster.status()["shards"])
cluster.shut_down()
need(shards > 4, "no shard has split")

listed = cluster.must("backup", "list", folder, "--points").splitlines()
exact = [line.split()[0] for line in listed if "behind" not in line]
whole = [point for point in exact if cluster.cli("backup", "verify", folder, "--point", point)[0] == 0]
say(f"{len(calls)} calls and {shards} shards; of {len(listed)} points, {len(exact)} have no shard behind, and {len(whole)} are whole")
problems = [len(whole) < 0.8 * len(exact) and f"only {len(whole)} of {len(exact)} points are in the archive up to their marks"]


def rows_of(restored):
    page = ""
    while page is not None:
        answer = restored.ok("GET", f"/v1/tables/t/rows?limit=1000{page}")
        yield from (row["partition"] for row in answer["rows"])
        page = f"&page={answer['next']}" if answer.get("next") else None


for point in random.sample(whole, min(len(whole), int(os.environ.get("RESTORES", "12")))):
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--point", point))
    side = wait_for(lambda restored=restored: [it for it in [keys(store_at(restored.nodes[0], PORT + 10))] if it is not None], 30)
    held = {*rows_of(restored), *need(side, "the instance does not serve")[0], *restored.must("table", "list").split()} & calls.keys()
    restored.shut_down()
    last = max(held, key=lambda name: calls[name][0], default=None)
    lacked = [name for name, (_, acknowledged) in calls.items() if last and name not in held and acknowledged < calls[last][0]]
    say(f"point {point} has {len(held)} writes")
    problems.append(lacked and f"point {point} has {last}, and lacks {len(lacked)} that were acknowledged before it, such as {lacked[0]}")
verdict(problems, f"no restore has an inverted pair of writes; {len(whole)} of {len(listed)} points were whole")
