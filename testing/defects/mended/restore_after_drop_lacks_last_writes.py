#!/usr/bin/env -S python3 -B
"""A table is written, dropped, and at once restored as the runbook says. It must come back as it was just before the drop, or be refused.

The drop's point was not in the archive until the next `--ship-every`, so the restore took an earlier one, and succeeded.
With CONTROL=1, `backup wait` comes between the drop and the restore.
"""
from lib import Cluster, verdict
from lib.backups import drop_in_time, start_backup
from lib.log_faults import CONTROL
from lib.script import say

cluster = Cluster()
cluster.must("table", "create", "t")
cluster.must("table", "put", "t", "p", "early", "v:=1")
folder = start_backup(cluster, "--ship-every", "60s")
cluster.must("table", "put", "t", "p", "late", "v:=2")
has_point = drop_in_time(cluster, "t")
if CONTROL:
    cluster.must("backup", "wait")
code, said = cluster.cli("table", "restore", "t", folder)
say(said)
verdict([has_point and code == 0 and "late" not in cluster.must("table", "scan", "t") and "the restore succeeded, and lacks a row that was acknowledged before the drop"],
        "the table is as it was before the drop, or the restore is refused")
