#!/usr/bin/env -S python3 -B
"""A table is dropped and made again, on other shards too, while a client still holds a version from before.

table.proto says that a key's versions are never reused. So each table of that name must begin above the last: after a drop, after a
table that was never written, and after a restore to a moment before any table had the name.
"""
import json
from itertools import pairwise

from lib import Cluster, verdict

cluster = Cluster(nodes=3, shards=3)
folder, versions = f"{cluster.root}/backup", []


def put(cluster):
    """The versions of rows on every shard."""
    for partition in "abcdefgh":
        cluster.must("table", "put", "t", partition, "s", "owner=ada")
    return [json.loads(cluster.must("table", "get", "t", partition, "s", "--json"))["version"] for partition in "abcdefgh"]


cluster.must("backup", "start", folder, "--ship-every", "1s")
moment = cluster.must("backup", "wait").splitlines()[-1]
cluster.must("backup", "stop")
for shards, is_written in [(1, True), (3, True), (2, False), (1, True)]:
    cluster.must("table", "create", "t", "--shards", shards)
    if is_written:
        versions.append(put(cluster))
    cluster.must("table", "drop", "t", "--yes")
cluster.shut_down()
restored = Cluster(nodes=3, second=True, command=("restore", folder, "--at", moment))
restored.must("table", "create", "t")
versions.append(put(restored))
verdict([min(new) <= max(old) and f"versions {new} followed {old}" for old, new in pairwise(versions)], "versions only rose")
