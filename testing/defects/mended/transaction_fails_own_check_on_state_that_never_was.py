#!/usr/bin/env -S python3 -B
"""`transaction` must report no failure that no serial order gives, also if the function's own condition is a bare `Check`.

One client makes and deletes a claim and its host together, so at every instant both exist or neither does. Another's function gets the claim,
and if there is none writes a note, with a `Check` that the host is absent. No `ConditionFailed` may come.
With CONTROL=1 the condition is on a `Delete`. It takes the Python client: see lib/serving_clients.py.
"""
import os

from lib import Cluster, need, say, verdict
from lib.serving_clients import run_with_python_client

PROGRAM = """
import collections, sys, threading, time
import stratum
from stratum import Check, Delete, Put, Transaction

nodes, mode = sys.argv[1:]
client, other = stratum.Client(nodes, timeout=20), stratum.Client(nodes, timeout=20)
claims, hosts = client.create_table("claims"), client.create_table("hosts")
end, outcomes = time.monotonic() + 30, collections.Counter()

def goes_on():
    return time.monotonic() < end and outcomes["failed"] < 5

def make_and_delete():
    while goes_on():
        for change in (Put("", {"v": 1}), Delete("")):
            other.transact(Transaction().write(other.table("hosts"), "web-1", change).write(other.table("claims"), "web-1", change))

def note_if_unclaimed(t):
    if not t.get(claims, "web-1"):
        t.write(hosts, "web-1", (Check if mode == "check" else Delete)("", if_version=0), Put("note", {"seen": "free"}))

threading.Thread(target=make_and_delete).start()
while goes_on():
    try:
        client.transaction(note_if_unclaimed)
        outcomes["ended well"] += 1
    except stratum.ConditionFailed:
        outcomes["failed"] += 1
    except stratum.Unavailable:
        pass
print(outcomes["failed"], outcomes["ended well"])
"""

cluster = Cluster(nodes=3, shards=2, tune={"store_memory_mib": 64})
nodes = ",".join(node.entry["table"] for node in cluster.nodes)
failed, well = map(int, run_with_python_client(cluster, PROGRAM, nodes, "delete" if os.environ.get("CONTROL") else "check", timeout=150).split())
say(f"{failed} failed, and {well} ended well")
need(failed or well >= 20, "too few transactions ended")
verdict([failed and f"{failed} of {failed + well} transactions were told that the host exists, having read that it has no claim"],
        f"all {well} transactions ended well")
