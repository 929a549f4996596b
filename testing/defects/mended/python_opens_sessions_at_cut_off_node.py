#!/usr/bin/env -S python3 -B
"""A Python client is given one node, and learns the others from the routes. That node has no replica. It is cut off from its peers, and
on the majority's side a table is dropped and made again. The client cannot write to it while the cut lasts.

The cut-off node still opens sessions, which the new table refuses as too old, and the client always opens the next one there too.
This is go_client_opens_sessions_at_cut_off_node, which was mended only in Go. With CONTROL=1 the table is made again before the cut.
It takes root, and the Python client: see lib/serving_clients.py.
"""
import os
import subprocess
import time

from lib import Cluster, need, verdict
from lib.log_faults import CONTROL, cut_off, private_network

PROGRAM = """
import sys, time
import stratum

table = stratum.Client(sys.argv[1], timeout=10).table("t")
for _ in range(5):
    table.put("p", "s", {"v": 1})
    time.sleep(0.1)
print("ready", flush=True)
input()
for _ in range(3):
    try:
        table.put("p", "s", {"v": 3})
    except stratum.Error as error:
        print(repr(error)[:250])
"""

private_network()
cluster = Cluster(nodes=6, shards=1)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
seed = cluster.node("n6")
most = [it for it in cluster.nodes if it is not seed]
cluster.ok("PUT", "/v1/tables/t")
python = os.environ.get("STRATUM_PYTHON", "target/tools/python-client/bin/python")
client = subprocess.Popen([python, "-c", PROGRAM, seed.entry["table"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
cluster.children.append(client)
need(client.stdout.readline() == "ready\n", "the client does not work to begin with")
steps = [lambda: cut_off(seed, most), lambda: [cluster.ok(verb, "/v1/tables/t") for verb in ("DELETE", "PUT")]]
for step in reversed(steps) if CONTROL else steps:
    step()
    time.sleep(3)
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 2})
failures = client.communicate("\n", timeout=60)[0].splitlines()
verdict([len(failures) == 3 and f"all five replicas serve, and 3 writes of 10 s each raised {failures[-1]}"], "the client wrote")
