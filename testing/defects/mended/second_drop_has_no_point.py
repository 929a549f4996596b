#!/usr/bin/env -S python3 -B
"""A client writes a row to a table. A script then drops two tables, one after the other, and that table is the second.

docs/backup.md: "A point is also taken just before a table or an instance is dropped." The taker answers all drops within a second of the
first at once, and takes no point for them. So no point has a row that was acknowledged between the two drops, and before the second began.
With CONTROL=1 the first table is not dropped.
"""
import os
import time

from lib import Cluster, say, verdict
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
for table in ("first", "second"):
    cluster.ok("PUT", f"/v1/tables/{table}")
folder = start_backup(cluster)
time.sleep(2)
if not os.environ.get("CONTROL"):
    cluster.ok("DELETE", "/v1/tables/first")
cluster.ok("PUT", "/v1/tables/second/rows/p/s", {"v": 1})
cluster.ok("DELETE", "/v1/tables/second")
cluster.must("backup", "wait")
cluster.shut_down()

answers = {}
for line in cluster.must("backup", "list", folder, "--points").splitlines()[-4:]:
    restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--point", point := line.split()[0]))
    answers[point] = restored.http("GET", "/v1/tables/second/rows/p/s", timeout=20)
    restored.shut_down()
say(answers)
verdict([all(code != 200 for code, _ in answers.values()) and "no point has the row that was acknowledged before its table's drop began"],
        "a point has the table as it was just before its drop")
