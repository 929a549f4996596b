#!/usr/bin/env -S python3 -B
"""docs/designing-keys.md: after 100 kills of the example's client, nothing is doubled, leaked or missing, and nothing has swept up."""
import os
import random
import subprocess
import time
from collections import Counter, defaultdict

from common import SMALL, Cluster, need, sh, verdict

ROOM, KILLS = 256, 100
cluster = Cluster(shards=4, tune=SMALL)
sh("go", "build", "-C", "clients/go", "-o", program := f"{cluster.root}/controlplane", "./examples/controlplane")
nodes, told = ",".join(node.entry["table"] for node in cluster.nodes), defaultdict(set)


def rows_of(table):
    page = ""
    while page is not None:
        answer = cluster.ok("GET", f"/v1/tables/{table}/rows?limit=1000{page}")
        yield from answer["rows"]
        page = f"&page={answer['next']}" if answer.get("next") else None


def problems():
    services = {row["partition"]: row["columns"] for row in rows_of("services")}
    for table, column in [("tenants", "tenant"), ("hosts", "host")]:
        rows, used = list(rows_of(table)), Counter(it[column] for it in services.values())
        if differing := {(it["partition"], it["sort"]) for it in rows if it["sort"]} ^ {(it[column], name) for name, it in services.items()}:
            yield f"{len(differing)} services are doubled or missing in {table}"
        if leaks := [it for it in rows if not it["sort"] and it["columns"]["left"] != ROOM - used[it["partition"]]]:
            yield f"{len(leaks)} {table} have leaked room"
    claims = {(row["partition"], row["columns"]["service"]) for row in rows_of("addresses")}
    if differing := claims ^ {(it["address"], name) for name, it in services.items()}:
        yield f"{len(differing)} addresses are leaked or missing"
    if lost := (told["created"] - told["deleting"] - set(services)) | (told["deleted"] & set(services)):
        yield f"{len(lost)} acknowledged creations or deletions are lost"


for _ in range(KILLS):
    with subprocess.Popen([program], stdout=subprocess.PIPE, text=True, env={**os.environ, "STRATUM_NODES": nodes}) as client:
        first = need(client.stdout.readline(), "the client has ended by itself")
        time.sleep(random.uniform(0, 0.2))
        client.kill()
        for line in [first, *client.stdout]:
            told[line.split()[0]].add(line.split()[1])
# A scan is not from one instant, and a call of the last client may be under way for as long as a node has patience.
time.sleep(4)
found = list(problems())
cluster.ok("DELETE", f"/v1/tables/services/rows/{next(rows_of('services'))['partition']}/")
verdict([*found, len(list(problems())) < 5 and "the check misses a service that was deleted alone"],
        f"the tables agree after {KILLS} kills, {len(told['created'])} creations and {len(told['deleted'])} deletions")
