#!/usr/bin/env -S python3 -B
"""A shard splits, and its five nodes are lost a few seconds later, before the next round of shipping. The other shard goes on taking writes.

docs/backup.md: with `--allow-behind` "every other shard is exact", and one that is behind "is as it was some time before". `restore` first
checks all "as `verify` does". But the child ships at once and the parent only at the next round, so the archive lacks the fork. `verify` calls
each later point sound, and `restore` fails on each, after it has founded the new cluster. With CONTROL=1 the shard does not split.
"""
import os
import time

from lib import Cluster, Refused, fail, say, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster = Cluster(nodes=10, shards=2, tune={**SMALL, "balance_after": "1h", "replace_after": "1h"})
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "move", "s2", "n6,n7,n8,n9,n10")
cluster.must("table", "create", "t", "--shards", 2)
folder = start_backup(cluster)
if not os.environ.get("CONTROL"):
    cluster.must("shard", "split", "s2")
time.sleep(4)
cluster.kill(*cluster.nodes[5:])
cluster.must("ns", "set", "/later", "precious")
time.sleep(18)
cluster.shut_down()

say(cluster.must("backup", "verify", folder, "--allow-behind"))
try:
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--allow-behind"))
except Refused as refusal:
    fail(f"a point that `verify` calls sound is not restored: {refusal}")
verdict([restored.must("ns", "get", "/later") != "precious" and "the shard that went on is not exact"], "the shard that went on is exact")
