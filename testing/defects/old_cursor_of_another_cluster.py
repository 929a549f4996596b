#!/usr/bin/env -S python3 -B
"""A watcher saved its cursor on e51ed8b (OLD), whose cursors name no cluster. It resumes on another cluster, of this build, that has a
table of the same name.

The cursor is taken, since to refuse it would have every watcher start over at an upgrade. The watcher is told that it is synced, and
keeps a copy that is wrong for good. The cursor must be refused, or else the copy must come out exact.
"""
import json
import os

from lib import STRATUM, Cluster, need, say, verdict
from lib import cluster as clusters

WATCH = "/v1/tables/config/watch?partition=checkout&once"


def found(rows, **options):
    cluster = Cluster(nodes=1, shards=1, **options)
    cluster.ok("PUT", "/v1/tables/config")
    cluster.ok("PUT", "/v1/tables/config/feed?retention_ms=3600000")
    for sort, value in rows.items():
        cluster.ok("PUT", f"/v1/tables/config/rows/checkout/{sort}", {"v": value})
    return cluster


def follow(cluster, options, copy):
    """Applies a watch's changes to the copy. Returns its last line, which has a cursor unless it failed."""
    _, text = cluster.http("GET", f"{WATCH}&{options}", timeout=20)
    lines = [text] if isinstance(text, dict) else [json.loads(line) for line in text.splitlines()]
    for line in lines:
        if line.get("change") in ("existing", "written"):
            copy[line["row"]["sort"]] = line["row"]["columns"]["v"]
        elif "change" in line:
            copy.pop(line["row"]["sort"], None)
    return lines[-1]


old_rows = {"limit": "old", "owner": "old", "retired": "old"}
new_rows = {"limit": "new", "owner": "new", "region": "new", "zone": "new"}

clusters.STRATUM = os.environ["OLD"]
old, copy = found(old_rows, second=True), {}
cursor = follow(old, "with_rows", copy).get("cursor")
need(cursor and copy == old_rows, "the first watch did not give the rows")
old.shut_down()
clusters.STRATUM = STRATUM

last = follow(found(new_rows), f"cursor={cursor}", copy)
say("the other cluster answers:", last)
is_refused = last.get("code") in ("cursor_too_old", "invalid")
need(is_refused or last.get("synced"), f"the second watch failed otherwise: {last}")
verdict([not is_refused and copy != new_rows and f"the watch says that it is synced, with the copy {copy}; the table has {new_rows}"],
        "the cursor was refused" if is_refused else "the copy is exact")
