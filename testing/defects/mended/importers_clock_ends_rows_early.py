#!/usr/bin/env -S python3 -B
"""A table whose rows have an hour to live is exported, and imported on a machine whose wall clock is two hours ahead. Every node's clock is right.
The command says "imported 20 rows", and all of them are gone at once. Imported over the table itself, the export deletes the rows that were there.

docs/tables.md: a row is deleted "never early by the cluster's time". But the importer turns `expires_at_ms`, which is in the cluster's time, into a
time to live by its own clock. With CONTROL=1 that clock is right.
"""
import os
import time
from pathlib import Path

from lib import Cluster, need, say, sh, verdict
from lib.ops_cluster import row

cluster = Cluster(nodes=3, shards=1)
for table in "t", "copy":
    cluster.must("table", "create", table)
for k in range(20):
    cluster.ok("PUT", row(k) + "?ttl_ms=3600000", {"v": k})
Path(cluster.root, "rows.json").write_text(cluster.must("table", "scan", "t", "--json") + "\n")

# The false clock is for a process whose command line names NAME.toml, so the bookmark is called that.
shim = f"{cluster.root}/false_clocks.so"
sh("cc", "-O2", "-shared", "-fPIC", "-o", shim, str(Path(__file__).parent / "lib/false_clocks.c"), "-ldl")
ahead = 0 if os.environ.get("CONTROL") else 7200 * 10**9
Path(cluster.root, "n9").write_bytes(ahead.to_bytes(48, "little"))
cluster.env = {**cluster.env, "LD_PRELOAD": shim, "CLOCKS_DIR": cluster.root}
for table in "copy", "t":
    say(cluster.must("table", "import", table, "rows.json", "--bookmark", f"{cluster.root}/n9.toml"))
need(any(Path(cluster.root, "n9").read_bytes()[40:]), "the importer does not use the false clock")
time.sleep(1)
left = {table: sum(cluster.http("GET", row(k, table))[0] != 404 for k in range(20)) for table in ("copy", "t")}
verdict([count < 20 and f"{table} has {count} of 20 rows, an hour before they are due" for table, count in left.items()], "all rows are there")
