#!/usr/bin/env -S python3 -B
"""While the archive is away, a table is written to and dropped. Its cluster is then lost. `table restore` into another must have the row, or ask.

The cause: the archive is just as if the cluster had been lost before the write, and that table is restored unasked. With CONTROL=1 the archive stays.
"""
import os

from lib import Cluster, say, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster, other = Cluster(nodes=1, tune=SMALL), Cluster(nodes=1, second=True, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster)
away = folder if os.environ.get("CONTROL") else f"{folder}-away"
os.rename(folder, away)
cluster.ok("PUT", "/v1/tables/t/rows/p/", {"v": 1})
cluster.ok("DELETE", "/v1/tables/t", timeout=60)
cluster.kill(*cluster.nodes)
os.rename(away, folder)
code, said = other.cli("table", "restore", "t", folder)
say(said)
verdict([code == 0 and not other.ok("GET", "/v1/tables/t/rows")["rows"] and "the table came back without its row, unasked"], "it has the row, or asks")
