#!/usr/bin/env -S python3 -B
"""An export by `sqlite3 -json` has a bad value in one row, and that row has the same key as the row before. The import stops at the bad
value. The user mends it, and runs the import again.

It succeeds, and the later row has replaced the earlier. On resuming, the importer reads the imported part again for its keys, takes that
part for an array that is not closed, and so forgets its last row. Two rows with one key must stop the import.

With CONTROL=1 the file has plain JSON lines.
"""
import os
from pathlib import Path

from lib import Cluster, need, verdict

cluster = Cluster(nodes=1)
cluster.must("table", "create", "t")


def import_with(cores):
    rows = [f'{{"name":"{name}","cores":{value}}}' for name, value in [("a", 1), ("b", 2), ("b", cores), ("c", 4)]]
    Path(cluster.root, "t.json").write_text("\n".join(rows) if os.environ.get("CONTROL") else "[" + ",\n".join(rows) + "]\n")
    return cluster.cli("table", "import", "t", "t.json", "--partition", "name", "--type", "cores=integer")


need("line 3" in import_with('"n/a"')[1], "the bad value does not stop it")
code, said = import_with(3)
verdict([code == 0 and f"of four rows with three keys it says {said!r}"], said)
