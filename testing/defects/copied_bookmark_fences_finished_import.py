#!/usr/bin/env -S python3 -B
"""An import is killed and resumed, and succeeds. Its folder is copied. The first folder's file is imported twice more, and then the copy's, once.
No two runs overlap, and no node has a fault.

The last import must succeed (table-import.md: "The next import then begins at the first line").
The cause: `Bookmark::finish` now keeps the lock and its count for good. The copy has both, so its token is too low. --restart keeps them too, and the
error does not name the bookmark. CONTROL=1 does not kill the first run.
"""
import os
import shutil
from pathlib import Path

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.instance_backups import SMALL

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
cluster.must("table", "create", "t")
first, copy = Path(cluster.root, "first"), Path(cluster.root, "copy")
first.mkdir()
(first / "rows.csv").write_text("k,pad\n" + "".join(f"k{k},{'x' * 900}\n" for k in range(30000)))


def command(folder):
    return "table", "import", "t", folder / "rows.csv", "--partition", "k"


if not os.environ.get("CONTROL"):
    run = cluster.spawn(STRATUM, *command(first), output="import.log")
    need(wait_for(lambda: cluster.ok("GET", "/v1/tables/t/rows?limit=1")["rows"], 20, 0.002), "no row came")
    run.kill()
    need(run.wait() != 0, "the import ended too soon")
cluster.must(*command(first))
shutil.copytree(first, copy)
for _ in range(2):
    cluster.must(*command(first))
code, said = cluster.cli(*command(copy), "--restart")
say(said)
verdict([code != 0 and f"the copy's import fails, even with --restart: {said}"], "the copy is imported")
