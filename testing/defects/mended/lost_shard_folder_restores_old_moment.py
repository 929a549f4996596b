#!/usr/bin/env -S python3 -B
"""A shard is split while a backup runs. Rows are written, and `backup wait` succeeds. The archive then lacks the child's folder, as after
a copy of the backup that was cut short. The cluster is lost, and is restored without `--at`.

docs/backup.md: if an object is missing, `restore` writes nothing, and "never settles for an earlier moment by itself". But `verify` calls the
backup sound, and `restore` succeeds with a moment from before the split, however long ago. With CONTROL=1 only the child's `base/` is lost.
"""
import os
import shutil

from lib import Cluster, Refused, say, succeed, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL
from lib.ops_cluster import row, value

cluster = Cluster(shards=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "500ms")
cluster.must("shard", "split", "s1")
cluster.must("backup", "wait")
for k in range(20):
    cluster.ok("PUT", row(k), {"v": k})
say("saved up to", cluster.must("backup", "wait"))
cluster.shut_down()
shutil.rmtree(f"{folder}/s2/base" if os.environ.get("CONTROL") else f"{folder}/s2")
say("verify:", cluster.cli("backup", "verify", folder))
try:
    restored = Cluster(second=True, tune=SMALL, command=("restore", folder))
except Refused:
    succeed("the restore is refused")
missing = sum(value(restored, row(k)) == "missing" for k in range(20))
verdict([missing and f"the restore succeeded, and lacks {missing} of 20 rows that `backup wait` had confirmed"], "all rows are there")
