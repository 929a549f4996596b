#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) restores a cluster, which raises its versions, and drops a table. After the upgrade the table is made again.

Its versions must begin above the old one's. Those of a restore that follows must be above them in turn.
"""
import os
import signal

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.backups import start_backup
from lib.ops_cluster import row

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
first = Cluster(nodes=1)
first.must("table", "create", "t")
folder = start_backup(first, "--ship-every", "300ms")
first.shut_down()
cluster = Cluster(nodes=1, second=True, command=("restore", folder))
old = cluster.ok("PUT", row(0), {"v": "old"})["version"]
cluster.must("table", "drop", "t", "--yes")
lib.cluster.STRATUM = STRATUM
node = cluster.nodes[0]
node.stop(signal.SIGTERM)
node.entry["argv"][0] = STRATUM
node.start()
need(wait_for(lambda: not cluster.unhealthy(), 60), f"{node} did not return")
cluster.must("upgrade", "finalize")
cluster.must("table", "create", "t")
folder = start_backup(cluster, "--ship-every", "300ms")
cluster.must("backup", "stop")
new = cluster.ok("PUT", row(0), {"v": "new"})["version"]
last = Cluster(nodes=1, command=("restore", folder)).ok("PUT", row(0), {"v": "last"})["version"]
verdict([not old < new < last and f"the versions were {old}, {new} and {last}"], "versions only rose")
