#!/usr/bin/env -S python3 -B
"""A table is exported with bars, as `sqlite3 -header` and `psql -A` do by default. Neither quotes a field. One value begins with a quote,
and a value of a later row ends with one.

`stratum table import --delimiter '|'` takes all rows between the two for one field, and succeeds. Only tabs were mended.
Every line must become a row with its own text, or else the import must stop.

With CONTROL=1 the delimiter is a tab.
"""
import json
import os
from pathlib import Path

from lib import Cluster, succeed, verdict

delimiter = "\t" if os.environ.get("CONTROL") else "|"
notes = {"a": '"spare', "b": "rack", "c": "shelf", "d": '19"', "e": '"blue"'}
cluster = Cluster(nodes=1)
Path(cluster.root, "t.txt").write_text("".join(f"{name}{delimiter}{note}\n" for name, note in [("name", "note"), *notes.items()]))
cluster.must("table", "create", "t")
code, said = cluster.cli("table", "import", "t", "t.txt", "--partition", "name", "--delimiter", delimiter)
if code:
    succeed(f"it stops: {said}")
rows = map(json.loads, cluster.must("table", "scan", "t", "--json").splitlines())
found = {row["partition"]: row["columns"].get("note") for row in rows}
verdict([found != notes and f'of five rows it says "{said}", and the table has {found}'], "every row has its text")
