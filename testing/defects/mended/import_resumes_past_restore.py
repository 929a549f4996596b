#!/usr/bin/env -S python3 -B
"""An import must not go on from its bookmark in a restored cluster, which may lack rows that it counts as imported.

It stops at a bad line three times: after rows that last for good, after rows that last a day, and after rows that have expired. The cluster
is restored to before the second of those. With CONTROL=1 the import goes on in the first cluster.
"""
import json
import os
import time
from pathlib import Path

from lib import Cluster, need, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

ROWS = 4000
cluster = Cluster(nodes=1, tune=SMALL)
cluster.must("table", "create", "t")
folder, file, text, moments = start_backup(cluster), Path(cluster.root, "rows.jsonl"), "", []
for end in (0, int(time.time() + 86400) * 1000, 1):
    text += "".join(json.dumps({"partition": f"p{end}-{k}", "columns": {"v": k}, "expires_at_ms": end}) + "\n" for k in range(ROWS))
    file.write_text(text + "bad\n")
    need("lines are imported" in cluster.cli("table", "import", "t", file)[1], "the import did not stop")
    moments.append(cluster.must("backup", "wait").split()[-1])
if not os.environ.get("CONTROL"):
    cluster = Cluster(nodes=1, tune=SMALL, second=True, command=("restore", folder, "--at", moments[0], "--yes"))
file.write_text(text)
code, said = cluster.cli("table", "import", "t", file)
if code != 0:
    need("--restart" in said, said)
    said = cluster.must("table", "import", "t", file, "--restart")
count = len(cluster.must("table", "scan", "t", "--json").splitlines())
verdict([count < 2 * ROWS and f"it says `{said.splitlines()[-1]}`, and the table has {count} of {2 * ROWS}"], "the table has every row")
