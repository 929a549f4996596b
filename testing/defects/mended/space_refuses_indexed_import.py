#!/usr/bin/env -S python3 -B
"""Rows that take under half of a table's quota of space are imported into it. It is empty, and has a unique index.

docs/usage.md: "writes are paced as if each added its size", and "`stratum table import` only slows down".
An indexed write is paced twice, so one that uses up the second's allowance is then refused by it. With CONTROL=1 the table has no index.
"""
import json
import os
from pathlib import Path

from lib import Cluster, verdict

cluster = Cluster(nodes=3, shards=2)
cluster.ok("PUT", "/v1/tables/t?shards=2")
if not os.environ.get("CONTROL"):
    cluster.must("table", "index", "t", "email", "--unique")
cluster.must("quota", "set", "table", "t", "--space", "1MiB")
rows = [{"partition": f"p{number % 10}", "sort": f"s{number}", "columns": {"email": number, "note": "x" * 70}} for number in range(3000)]
Path(cluster.root, "rows").write_text("\n".join(map(json.dumps, rows)))
code, text = cluster.cli("table", "import", "t", "rows", timeout=150)
verdict([code != 0 and f"the import failed: {text}"], "the rows were imported")
