#!/usr/bin/env -S python3 -B
"""One write deletes 6,000 rows of just over 4 KB, with keys of 200 bytes, from a table with 16 indexes.

It is within the limits, its index entries come to 23 MB, and 19faeba8 takes it. The tombstones of the reverse entries double that, and it
is rejected. With CONTROL=1 the rows are just under 4 KB.
"""
import os

from lib import Cluster, verdict

TABLE, KEYS = "/v1/tables/t", [f"{number:0200}" for number in range(6000)]

cluster = Cluster(nodes=1, shards=1)
cluster.ok("PUT", TABLE)
row = {f"c{number}": 1 for number in range(16)}
for column in row:
    cluster.ok("PUT", f"{TABLE}/indexes/{column}")
row["pad"] = "p" * (3700 if os.environ.get("CONTROL") else 4100)
for first in range(0, len(KEYS), 50):
    cluster.ok("POST", f"{TABLE}/rows/p", [{"sort": key, "put": row} for key in KEYS[first:first + 50]], timeout=20)
code, answer = cluster.http("POST", f"{TABLE}/rows/p", [{"sort": key, "delete": True} for key in KEYS], timeout=20)
verdict([code != 200 and f"the delete got {code}: {answer}"], "the rows are deleted")
