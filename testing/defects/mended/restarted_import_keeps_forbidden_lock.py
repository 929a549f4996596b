#!/usr/bin/env -S python3 -B
"""A job imports each region's rows from the same file name, as a client that may write only that region's prefix. The import of eu- stops at a
bad line. The job goes on to us-, with --restart. That client may write every row of its file, and so must succeed.

With CONTROL=1 the bookmark is deleted.
"""
import os
from pathlib import Path

from lib import Cluster, need, verdict

cluster = Cluster(nodes=1, shards=1, tls=True)
cluster.must("table", "create", "t")


def load(region, end):
    cluster.add_client(region)
    cluster.must("access", "grant", region, "write", "table", "t", "--prefix", f"{region}-")
    Path(cluster.root, "rows.csv").write_text("k,v\n" + "".join(f"{region}-{k},{'x' * 1000}\n" for k in range(10000)) + end)
    return cluster.cli("table", "import", "t", "rows.csv", "--partition", "k", "--restart", "--bookmark", "mark", "--as", region)


code, said = load("eu", "too,many,fields\n")
need(code != 0 and "10002" in said, f"the bad line did not stop it: {said}")
if os.environ.get("CONTROL"):
    os.remove(f"{cluster.root}/mark")
code, said = load("us", "")
verdict([code != 0 and said], "the second file was imported")
