#!/usr/bin/env -S python3 -B
"""`stratum table import` has more writes under way than a quota of rate lets in before their deadline. It must slow down, and not stop."""
import json
from pathlib import Path

from lib import Cluster, verdict

ROWS = 2000
cluster = Cluster(nodes=1)
cluster.must("table", "create", "t")
cluster.must("quota", "set", "table", "t", "--rate", "100")
rows = Path(cluster.root, "rows.jsonl")
rows.write_text("".join(json.dumps({"partition": f"p{row}", "columns": {"v": row}}) + "\n" for row in range(ROWS)))
code, said = cluster.cli("table", "import", "t", rows, timeout=240)
cluster.must("quota", "remove", "table", "t")
found = len(cluster.must("table", "scan", "t", "--json").splitlines())
verdict([code != 0 and said, found != ROWS and f"{found} of {ROWS} rows are there"], "every row is imported")
