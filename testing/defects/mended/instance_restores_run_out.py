#!/usr/bin/env -S python3 -B
"""A site tests its backup by restoring an instance under another name, and dropping the copy. That must not be refused after 6,000 times.

In 0.7.0 each copy's token floor was a step above the last copy's, once that was ahead of the clocks. To save time the first copy
gets the floor of the 6,000th. With CONTROL=1 it does not.
"""
from lib import Cluster, fail, verdict
from lib.backups import start_backup
from lib.instance_backups import OTHER_PORT, PORT, SMALL
from lib.log_faults import CONTROL
from lib.ops_cluster import row, value

cluster = Cluster(nodes=1, tune=SMALL)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": 1})
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
folder = start_backup(cluster, "--ship-every", "300ms")
moment = cluster.must("backup", "wait")
for floor in [0 if CONTROL else 8 * 10**15] + [0] * 10:
    code, said = cluster.cli("instance", "restore", "staging", folder, "--to", "copy", "--port", OTHER_PORT, "--floor", floor)
    if code != 0:
        fail(said.splitlines()[-1])
    cluster.must("instance", "drop", "copy", "--yes")
cluster.must("backup", "wait")
cluster.shut_down()
restored = Cluster(nodes=1, second=True, tune=SMALL, command=("restore", folder, "--at", moment))
verdict([value(restored, row(0)) != 1 and "the row is not there"], "every restore is taken, and so is the whole cluster's")
