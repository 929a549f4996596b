#!/usr/bin/env -S python3 -B
"""A node hangs during `table import --last-wins`. The operator interrupts the importer, and gives the command again. It succeeds, and
every row is right. The node woke, and committed the writes that it had from the first run, over the rows of later lines.

docs/table-import.md: "the later row replaces the earlier", and after a crash "the same command goes on from there". It tries six times,
and can pass by chance. With CONTROL=1 the node hangs likewise, and the importer is not interrupted.
"""
import json
import os
import signal
import time
from pathlib import Path

from lib import STRATUM, Cluster, fail, need, say, succeed, wait_for
from lib.instance_backups import SMALL
from lib.ops_cluster import at

KEYS = 10_000
cluster = Cluster(nodes=3, shards=1, tune=SMALL)
Path(cluster.root, "rows.csv").write_text("k,v,pad\n" + "".join(
    f"k{k},{v},{'x' * pad}\n" for v, pad in (("old", 900), ("new", 1)) for k in range(KEYS)))


def old_rows(table, node):
    rows = cluster.must("table", "scan", table, "--json", *at(node, "table")).splitlines()
    need(len(rows) == KEYS, "rows are missing")
    return sum(json.loads(it)["columns"]["v"] == "old" for it in rows)


for table in (f"t{number}" for number in range(6)):
    cluster.must("table", "create", table)
    hung, _, (other, *_) = cluster.roles()
    command = ("table", "import", table, "rows.csv", "--partition", "k", "--last-wins")
    first = cluster.spawn(STRATUM, *command, output="import.log")
    need(wait_for(lambda table=table, other=other: cluster.ok("GET", f"/v1/tables/{table}/rows?limit=1", node=other)["rows"], 20, 0.002), "no row came")
    hung.send(signal.SIGSTOP)
    if os.environ.get("CONTROL"):
        need(first.wait(40) == 0, "the import failed")
    else:
        first.terminate()
        first.wait()
        cluster.must(*command, *at(other, "table"))
    need(old_rows(table, other) == 0, "the import is wrong to begin with")
    hung.send(signal.SIGCONT)
    need(wait_for(lambda: not cluster.unhealthy(), 30), "health does not return")
    time.sleep(2)
    say(table, old := old_rows(table, other))
    if old:
        fail(f"after the import had succeeded, {old} of {KEYS} rows went back to an earlier line's value")
succeed("the later lines stay")
