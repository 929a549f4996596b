#!/usr/bin/env -S python3 -B
"""A client may write only under the prefix `eu-`. The first line of its file has a typo in the partition, so the import is denied.
The line is mended. But the bookmark keeps a lock that is named after the bad partition, so every later run is denied too, even with --restart.

docs/table-import.md: "After a bad line is mended, or a crash, the same command goes on". With CONTROL=1 the typo is in the second line.
"""
import os
from pathlib import Path

from lib import Cluster, need, say, verdict

cluster = Cluster(nodes=1, shards=1, tls=True)
cluster.must("table", "create", "t")
cluster.add_client("app")
for right in "read", "write":
    cluster.must("access", "grant", "app", right, "table", "t", "--prefix", "eu-")
file, lines = Path(cluster.root, "rows.csv"), ["k,v", *(f"eu-{k},{k}" for k in range(10))]
command = ("table", "import", "t", "rows.csv", "--partition", "k", "--as", "app")
bad = 2 if os.environ.get("CONTROL") else 1
file.write_text("\n".join([*lines[:bad], lines[bad].upper(), *lines[bad + 1:], ""]))
code, said = cluster.cli(*command)
say(said)
need(code != 0 and "cannot write" in said, "the import was not denied")
file.write_text("\n".join([*lines, ""]))
runs = {how: cluster.cli(*command, *how.split()) for how in ("", "--restart")}
verdict([code != 0 and f"the mended file {how}: {said}" for how, (code, said) in runs.items()], "the mended file is imported")
