#!/usr/bin/env -S python3 -B
"""`stratum bench` floods a table on the namespace's shard with puts, through the sequencer's node. The other four nodes share one core.

Unless the writes are paced by those four, they fall behind, and their ZooKeeper clients wait. No read may fail or take over a second.
With CONTROL=1 there are only 1,000 puts a second.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, need, say, sh, verdict, wire
from lib.import_sources import attempt
from lib.load_offer import Bench

RATE, SECONDS = 1000 if os.environ.get("CONTROL") else 200_000, 15

cores = sorted(os.sched_getaffinity(0))[:3]
need(len(cores) == 3, "it takes three cores")
cluster = Cluster(nodes=5, shards=1, tune={"store_memory_mib": 256})
sequencer = cluster.roles()[0]
for node in cluster.nodes:
    sh("taskset", "--all-tasks", "--cpu-list", "--pid", str(cores[node is sequencer]), str(node.pid))
sessions = [cluster.zookeeper(node, timeout=20) for node in cluster.nodes]
puts = Bench(cluster, cores[2:], "--node", sequencer.entry["table"], "--reads", 0, "--no-load", "--value-bytes", 20, "--zipf", 0,
             "--threads", 1, "--rate", RATE, "--seconds", 60)
puts.until_second(1)


def trouble(node, session):
    end = time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        answer = attempt(lambda: session.call(wire.EXISTS, wire.string("/") + b"\0"))
        waited = time.monotonic() - began
        if waited > 1 or not answer:
            return f"a read at {node} {'took' if answer else 'lost its connection after'} {waited:.1f} s"
        time.sleep(0.02)


with ThreadPoolExecutor(len(sessions)) as pool:
    troubles = list(pool.map(trouble, cluster.nodes, sessions))
say(f"{puts.rate(0):.0f} puts a second were done")
verdict(troubles, "every read took under a second")
