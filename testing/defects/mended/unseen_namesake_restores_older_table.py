#!/usr/bin/env -S python3 -B
"""A table is dropped. While the archive is away, another is made under its name, written to and dropped, and the MetaStore's leader restarts.
So the last table is in no point. `table restore` must ask before it gives the earlier one: at once, in another cluster, and after 300 other drops.

With CONTROL=1 the leader does not restart, so the points get there.
"""
import os

from lib import Cluster, need, say, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import SMALL

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
folder = start_backup(cluster, "--ship-every", "1s")


def live_and_drop(partition):
    cluster.ok("PUT", "/v1/tables/t")
    cluster.ok("PUT", f"/v1/tables/t/rows/{partition}/", {"v": 1})
    cluster.ok("DELETE", "/v1/tables/t", timeout=30)


def problem(target, name, when):
    code, said = target.cli("table", "restore", "t", folder, "--to", name)
    say(f"{when}: {said}")
    need(code == 0 or "--yes" in said, said)
    found = code == 0 and [row["partition"] for row in target.ok("GET", f"/v1/tables/{name}/rows")["rows"]]
    return code == 0 and found != ["last"] and f"{when}, it has {found}, unasked"


live_and_drop("earlier")
cluster.must("backup", "wait")
os.rename(folder, f"{folder}-away")
live_and_drop("last")
if not os.environ.get("CONTROL"):
    leader = cluster.roles()[1]
    cluster.kill(leader)
    cluster.start(leader)
os.rename(f"{folder}-away", folder)
need(wait_for(lambda: cluster.cli("backup", "wait")[0] == 0, 60), "the backup does not go on")
problems = [problem(cluster, "a", "at once"), problem(Cluster(nodes=1, second=True, tune=SMALL), "b", "in another cluster")]
for _ in range(300):
    cluster.ok("PUT", "/v1/tables/scratch")
    cluster.ok("DELETE", "/v1/tables/scratch", timeout=30)
verdict([*problems, problem(cluster, "c", "after 300 drops")], "it asked, or had the last table")
