#!/usr/bin/env -S python3 -B
"""Sixty clients make and drop tables, with a backup running. No restore point may be given up because the map changes while it is read.

With CONTROL=1 there is one client.
"""
import itertools
import os
import threading
from pathlib import Path

from lib import Cluster, need, say, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

CLIENTS, DROPS = 1 if os.environ.get("CONTROL") else 60, 600

cluster = Cluster(shards=1, tune=SMALL)
folder = start_backup(cluster, "--ship-every", "1s")
numbers, dropped = itertools.count(), []


def make_and_drop(node):
    for number in itertools.takewhile(lambda it: it < DROPS, numbers):
        if all(cluster.http(method, f"/v1/tables/t{number}", node=node)[0] == 200 for method in ("PUT", "DELETE")):
            dropped.append(number)


clients = [threading.Thread(target=make_and_drop, args=(node,), daemon=True) for node in itertools.islice(itertools.cycle(cluster.nodes), CLIENTS)]
for client in clients:
    client.start()
for client in clients:
    client.join()
need(dropped, "no table was dropped")
cluster.must("backup", "wait")
cluster.must("backup", "verify", folder)
say(f"{len(dropped)} drops, and {len(cluster.must('backup', 'list', folder, '--points').splitlines())} points")
lines = [line for node in cluster.nodes for line in Path(node.log).read_text(errors="replace").splitlines()]
verdict([line for line in lines if "point was not taken" in line and "changing" in line][:1], "no point was given up for that")
