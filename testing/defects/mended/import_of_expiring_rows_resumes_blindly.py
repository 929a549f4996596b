#!/usr/bin/env -S python3 -B
"""The export of a table whose rows all have a time to live (a day) is imported into a scratch cluster, and stops at a bad line.
The line is mended, and the same command is given to the real cluster, whose table is empty.

It must not skip the earlier lines there. With CONTROL=1 the rows do not expire.
"""
import json
import os
import time
from pathlib import Path

from lib import Cluster, need, say, verdict
from lib.instance_backups import SMALL

scratch, real = (Cluster(nodes=3, shards=1, tune=SMALL, second=second) for second in (False, True))
life = {} if os.environ.get("CONTROL") else {"expires_at_ms": int(time.time() + 86400) * 1000}
lines = [json.dumps({"partition": f"p{k}", "columns": {"v": k}, **life}) + "\n" for k in range(1000)]
lines[989] = json.dumps({"partition": "expired", "columns": {"v": 0}, "expires_at_ms": 1}) + "\n"
file = Path(scratch.root, "rows.jsonl")
for cluster in (scratch, real):
    cluster.must("table", "create", "t")
file.write_text("".join([*lines[:990], "bad\n", *lines[991:]]))
need("first 990 lines" in scratch.cli("table", "import", "t", file)[1], "the import did not stop")
file.write_text("".join(lines))
code, said = real.cli("table", "import", "t", file)
say(code, said)
count = len(real.must("table", "scan", "t", "--json").splitlines())
resumed = scratch.cli("table", "import", "t", file)[1]
verdict([code == 0 and count < 999 and f"it says `{said.splitlines()[-1]}`, and the table has {count}",
         "going on from line 991" not in resumed and f"it does not go on where it began: {resumed}"], "it asks for --restart")
