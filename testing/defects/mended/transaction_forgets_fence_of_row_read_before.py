#!/usr/bin/env -S python3 -B
"""A former holder of a lock runs `transaction`. Its function gets a row through the fenced table, which fences the transaction, and writes to another table.

It must raise `Fenced`, also if the function has got that row before through the plain table.
CONTROL=1 leaves the earlier get out. It takes the Python client: see lib/serving_clients.py.
"""
import os

from lib import Cluster, verdict
from lib.serving_clients import run_with_python_client

PROGRAM = """
import sys
import stratum

client = stratum.Client(sys.argv[1], timeout=20)
jobs, results = client.create_table("jobs"), client.create_table("results")
jobs.fenced("worker", 8).put("j", "", {"owner": "grace"})

def finish(t):
    if sys.argv[2] == "twice":
        t.get(jobs, "j")
    t.get(jobs.fenced("worker", 7), "j")
    t.write(results, "j", stratum.Put("", {"by": "ada"}))

try:
    client.transaction(finish)
except stratum.Fenced:
    pass
print(bool(results.get("j", "")))
"""

cluster = Cluster(nodes=3, shards=2, tune={"store_memory_mib": 64})
said = run_with_python_client(cluster, PROGRAM, cluster.nodes[0].entry["table"], "once" if os.environ.get("CONTROL") else "twice")
verdict([said.strip() == "True" and "a transaction with token 7 wrote after one with token 8"], "it was fenced")
