#!/usr/bin/env -S python3 -B
"""`table watch --after "$CURSOR"` must be refused if the variable is empty, and must not pass over the rows that there are.

CONTROL=1 leaves the option out.
"""
import os

from lib import Cluster, verdict
from lib.instance_backups import SMALL

cluster = Cluster(nodes=1, tune=SMALL)
cluster.must("table", "create", "t")
cluster.must("table", "feed", "t", "--keep", "1h")
cluster.must("table", "put", "t", "p", "s", "owner=ada")
code, said = cluster.cli("table", "watch", "t", "--once", *[] if os.environ.get("CONTROL") else ["--after", ""])
verdict([code == 0 and "owner=ada" not in said and f"it ended well, with no row: {said}"], said)
