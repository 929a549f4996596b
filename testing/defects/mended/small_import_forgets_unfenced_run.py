#!/usr/bin/env -S python3 -B
"""A node hangs during `table import`, and the operator interrupts it. They try the file's first row alone, with --restart, which succeeds. Then they
import the whole file with new values, which succeeds too, and every row is right. The node wakes.

The rows must stay (T56; table-import.md: "Each run fences off the late writes of earlier runs with its bookmark").
It tries six times, and can pass by chance. CONTROL=1 leaves the small run out.
"""
import json
import os
import signal
import time
from pathlib import Path

from lib import STRATUM, Cluster, fail, need, say, succeed, wait_for
from lib.instance_backups import SMALL
from lib.ops_cluster import at

KEYS = [f"k{k}" for k in range(7000)]
cluster = Cluster(nodes=3, shards=3, tune=SMALL)


def export(keys, value, pad):
    Path(cluster.root, "rows.csv").write_text("k,v,pad\n" + "".join(f"{key},{value},{'x' * pad}\n" for key in keys))


def old_rows(table, node):
    rows = cluster.must("table", "scan", table, "--json", *at(node, "table")).splitlines()
    need(len(rows) == len(KEYS), "rows are missing")
    return sum(json.loads(it)["columns"]["v"] == "old" for it in rows)


for number in range(6):
    table, (other, hung) = f"t{number}", (cluster.nodes[(number + k) % 3] for k in range(2))
    cluster.must("table", "create", table, "--shards", 3)
    for shard in cluster.status()["shards"]:
        cluster.must("shard", "seal", shard["id"], "--sequencer", hung)
    command = ("table", "import", table, "rows.csv", "--partition", "k")
    export(KEYS, "old", 900)
    first = cluster.spawn(STRATUM, *command, output="import.log")
    need(wait_for(lambda table=table, other=other: cluster.ok("GET", f"/v1/tables/{table}/rows?limit=1", node=other)["rows"], 20, 0.002), "no row came")
    hung.send(signal.SIGSTOP)
    first.terminate()
    was_cut_short = first.wait() != 0
    if not os.environ.get("CONTROL"):
        export(KEYS[:1], "new", 1)
        cluster.must(*command, "--restart", *at(other, "table"))
    export(KEYS, "new", 1)
    cluster.must(*command, "--restart", *at(other, "table"))
    need(old_rows(table, other) == 0, "the import is wrong to begin with")
    hung.send(signal.SIGCONT)
    need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
    time.sleep(2)
    say(table, f"cut short: {was_cut_short}; old rows:", old := old_rows(table, other))
    if old and was_cut_short:
        fail(f"after the import had succeeded, {old} of {len(KEYS)} rows went back to the interrupted run's values")
succeed("the last run's rows stay")
