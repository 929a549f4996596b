#!/usr/bin/env -S python3 -B
"""Sixteen workers keep making sure of an index that is there already, as short jobs do when they start. That changes nothing.
An operator adds other indexes, with `if_revision` as docs/http.md says and as every client now does.

Each call that changes nothing still gives the table a new revision, so the operator's is always stale, and the change is never made.
A healthy cluster must make it, as a3b352b3 does at once.

With CONTROL=1 the workers make sure of another table's index.
"""
import os
import threading
import time

from lib import Cluster, verdict

cluster = Cluster(nodes=5, shards=4)
for table in ("t", "other"):
    cluster.must("table", "create", table)


def make_sure(node):
    while True:
        cluster.http("PUT", f"/v1/tables/{'other' if os.environ.get('CONTROL') else 't'}/indexes/owner", node=node)


def is_made(column):
    deadline, query = time.monotonic() + 10, "?if_revision=0"
    while time.monotonic() < deadline:
        status, answer = cluster.http("PUT", f"/v1/tables/t/indexes/{column}{query}")
        if status == 400:  # A build without revisions.
            query = ""
        elif status == 200 and "other_revision" in answer:
            query = f"?if_revision={answer['other_revision']}"
        elif status == 200:
            return True
    return False


for k in range(16):
    threading.Thread(target=make_sure, args=[cluster.nodes[k % 5]], daemon=True).start()
time.sleep(1)
failed = [column for column in "abc" if not is_made(column)]
verdict([failed and f"{len(failed)} of 3 indexes are not made within 10 s each"], "every index is made")
