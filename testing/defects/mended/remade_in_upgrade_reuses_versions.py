#!/usr/bin/env -S python3 -B
"""Release 0.7.0 (named by OLD) is upgraded but for a dead node, so the format stays. A table and an instance are dropped, and made again.

Before format 8 nothing can make their versions begin above the old ones, so a stale `if_version` or revision would hold. Both must be
refused until the upgrade is final, and then begin above.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict
from lib.cluster import BASE_PORT
from lib.compat_clients import Etcd
from lib.ops_cluster import row

OLD_RELEASE = "97c10ed1"
CREATIONS = ("table", "create", "t"), ("instance", "create", "kv", "red", "--port", BASE_PORT + 9)

lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3)


def make_and_write():
    for words in CREATIONS:
        cluster.must(*words)
    revision = Etcd((cluster.nodes[0].entry["host"], BASE_PORT + 9)).put("k")
    return cluster.ok("PUT", row(0), {"v": 1})["version"], need(revision, "the put was refused")


stale = make_and_write()
lib.cluster.STRATUM = STRATUM
*upgraded, absent = cluster.nodes
cluster.kill(absent)
cluster.upgrade_at_once(*upgraded)
cluster.must("table", "drop", "t", "--yes")
cluster.must("instance", "drop", "red", "--yes")
if taken := [words[0] for words in CREATIONS if "finish the upgrade first" not in cluster.cli(*words)[1]]:
    verdict([f"not refused before format 8: {taken}"], "")
cluster.upgrade_at_once(absent)
cluster.must("upgrade", "finalize")
verdict([new <= old and f"{new} followed {old}" for old, new in zip(stale, make_and_write(), strict=True)], "both waited, and began above")
