#!/usr/bin/env -S python3 -B
"""An archive of 0.8.0 (named by OLD) loses the objects with its last whole points, and no later point is whole, since a shard is down. Its batches
do not name each other. A restore with no `--at` must not take an earlier point unasked, and must take it with `--yes`.

With CONTROL=1 no object is lost.
"""
import os
import time
from pathlib import Path

import lib.cluster
from lib import STRATUM, Cluster, Refused, need, succeed, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=10, shards=2, tune={**SMALL, "balance_after": "1h", "replace_after": "1h"})
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "move", "s2", "n6,n7,n8,n9,n10")
cluster.ok("PUT", "/v1/tables/t?shards=2")
folder = start_backup(cluster, "--ship-every", "1s")


def batches():
    """In order. The last number of a name says how many of its points have no shard behind."""
    return sorted(it for it in Path(folder, "points").iterdir() if it.name.replace("-", "").isdigit())


def has_whole_point(batch):
    return int(batch.name.split("-")[-1]) > 0


earlier = set(batches())
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
need(wait_for(lambda: sum(map(has_whole_point, set(batches()) - earlier)) >= 4, 60), "no points are whole")
time.sleep(2)
cluster.kill(*cluster.nodes[5:])
need(wait_for(lambda: not any(map(has_whole_point, batches()[-3:])), 90), "no points are taken while a shard is down")
cluster.shut_down()
for batch in [] if os.environ.get("CONTROL") else filter(has_whole_point, set(batches()) - earlier):
    batch.unlink()
lib.cluster.STRATUM = STRATUM
try:
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder))
except Refused as refusal:
    need("--yes" in str(refusal), refusal)
    Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--yes"))
    succeed("the restore asks")
verdict([not restored.ok("GET", "/v1/tables/t/rows")["rows"] and "the restore settled for an earlier point, which lacks the row"], "the restore has the row")
