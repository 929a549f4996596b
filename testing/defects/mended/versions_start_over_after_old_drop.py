#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) drops a table. The cluster is upgraded, and the table is made again.

docs/tables.md: "Such a table's versions begin above the old one's, so an `if_version` from before the drop never holds."
A drop before format 8 leaves no floor, so the successor begins at 1. With CONTROL=1 the drop comes after the upgrade.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict
from lib.log_faults import CONTROL
from lib.ops_cluster import row

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3)
cluster.must("table", "create", "t")
stale = cluster.ok("PUT", row(0), {"v": "old"})["version"]
if not CONTROL:
    cluster.must("table", "drop", "t", "--yes")
lib.cluster.STRATUM = STRATUM
cluster.upgrade_at_once(*cluster.nodes)
cluster.must("upgrade", "finalize")
if CONTROL:
    cluster.must("table", "drop", "t", "--yes")
cluster.must("table", "create", "t")
cluster.ok("PUT", row(0), {"v": "new"})
code, _ = cluster.http("PUT", f"{row(0)}?if_version={stale}", {"v": "stale"})
verdict([code == 200 and f"if_version={stale} from the dropped table overwrote a row of its successor"], "the stale write was refused")
