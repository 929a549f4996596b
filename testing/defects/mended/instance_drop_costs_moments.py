#!/usr/bin/env -S python3 -B
"""An instance is dropped by mistake. The operator asks the backup for the moment just before that.

The instance's last writes were never shipped, so the moments between two looks at the map are refused, for the whole cluster.
With CONTROL=1 nothing is dropped.
"""
import datetime
import time

from lib import Cluster, verdict
from lib.backups import start_backup
from lib.instance_backups import PORT, SMALL
from lib.log_faults import CONTROL

cluster = Cluster(nodes=1, tune=SMALL)
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
folder = start_backup(cluster, "--ship-every", "3s")
time.sleep(1)
moment = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
if not CONTROL:
    cluster.must("instance", "drop", "staging", "--yes")
time.sleep(5)
cluster.must("backup", "wait")
code, said = cluster.cli("backup", "verify", folder, "--at", moment)
verdict([code != 0 and f"{moment} is refused: {said.splitlines()[-1]}"], "the moment can be restored")
