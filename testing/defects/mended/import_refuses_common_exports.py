#!/usr/bin/env -S python3 -B
"""`table import` gets files as pandas, R, `json.dump` and `jq` write them by default, and each must give all of its rows.

The arrays are longer than what the importer reads at once. One that is cut short must stop the import, and so must a CSV file with
no bytes, or one whose unnamed first column has more than row numbers.
"""
import json
from pathlib import Path

from lib import Cluster, verdict

ROWS = [{"id": f"r{k}", "note": '"},\n' * 2000} for k in range(1500)]
FILES = {
    "pandas.csv": (",id,cores\n0,a,8\n1,b,16\n", 2), "r.csv": ('"","id","cores"\n"1","a",8\n"2","b",16\n', 2),
    "dump.json": (json.dumps(ROWS), len(ROWS)), "jq.json": (json.dumps(ROWS, indent=2) + "\n", len(ROWS)), "none.json": ("[]", 0),
    "cut.json": (json.dumps(ROWS)[:-1], None), "empty.csv": ("", None), "labels.csv": (",id\nMazda,a\n", None),
}
cluster, problems = Cluster(nodes=1), []
for name, (text, count) in FILES.items():
    Path(cluster.root, name).write_text(text)
    cluster.must("table", "create", table := name.replace(".", "-"))
    code, said = cluster.cli("table", "import", table, name, "--partition", "id")
    rows = len(cluster.must("table", "scan", table, "--json").splitlines()) if code == 0 else None
    problems.append(rows != count and f"{name} gives {rows} rows: {said[:100]}")
verdict(problems, "all were judged rightly")
