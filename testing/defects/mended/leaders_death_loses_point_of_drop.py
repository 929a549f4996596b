#!/usr/bin/env -S python3 -B
"""A table is written and dropped, and then the MetaStore's leader dies. After `backup wait` the table must come back as it was just before the drop.

The drop's point was only in that leader's memory, and no later point has the table. With CONTROL=1 no node dies.
"""
from lib import Cluster, verdict
from lib.backups import drop_in_time, start_backup
from lib.log_faults import CONTROL
from lib.script import need, say, wait_for

cluster = Cluster()
cluster.must("table", "create", "t")
cluster.must("table", "put", "t", "p", "early", "v:=1")
folder = start_backup(cluster, "--ship-every", "60s")
leader = cluster.roles()[1]
cluster.must("table", "put", "t", "p", "late", "v:=2")
has_point = drop_in_time(cluster, "t")
if not CONTROL:
    cluster.kill(leader)
    cluster.start(leader)
need(wait_for(lambda: cluster.cli("backup", "wait")[0] == 0, 120), "the backup did not go on")
code, said = cluster.cli("table", "restore", "t", folder)
say(said)
# On a loaded machine a shard may be behind in that point. The restore must then say so.
verdict([code != 0 and "is not whole" not in said and f"the restore failed: {said}",
         has_point and code == 0 and "late" not in cluster.must("table", "scan", "t") and "the restore succeeded, and lacks an acknowledged row"],
        "the table is as it was before the drop, or its point is said not to be whole")
