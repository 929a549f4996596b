#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) drops a table, and makes it again. Then the cluster is upgraded.

An `if_version` that was read from the first table must not hold in the second. With CONTROL=1 the upgrade comes first.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict
from lib.log_faults import CONTROL
from lib.ops_cluster import row

OLD_RELEASE = "97c10ed1"
lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=1, shards=1)
lib.cluster.STRATUM = STRATUM
cluster.ok("PUT", "/v1/tables/t")
stale = cluster.ok("PUT", row(0), {"v": "old"})["version"]
if CONTROL:
    cluster.upgrade_at_once(*cluster.nodes)
cluster.ok("DELETE", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": "new"})
cluster.upgrade_at_once(*cluster.nodes)
code, _ = cluster.http("PUT", f"{row(0)}?if_version={stale}", {"v": "stale"})
verdict([code == 200 and f"if_version={stale} from the dropped table overwrote a row of its successor"], "the stale write was refused")
