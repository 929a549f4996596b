#!/usr/bin/env -S python3 -B
"""One shard of a table is down. A file's only row is for another shard, which takes puts. The import fails, since its fence needs every shard.

With CONTROL=1 the import is done while all are up.
"""
import os
from pathlib import Path

from lib import Cluster, need, verdict

cluster = Cluster(nodes=7, shards=2)
cluster.must("table", "create", "t")
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
cluster.must("shard", "move", "s2", "n3,n4,n5,n6,n7")
if not os.environ.get("CONTROL"):
    cluster.kill(*cluster.nodes[4:])
key = need(next((k for k in "abcdefgh" if cluster.cli("table", "put", "t", k, "s", "v=1", "--timeout", 4)[0] == 0), None), "no put works")
Path(cluster.root, "rows.csv").write_text(f"k,v\n{key},2\n")
code, said = cluster.cli("table", "import", "t", "rows.csv", "--partition", "k", "--timeout", 10)
verdict([code != 0 and said], "the row was imported")
