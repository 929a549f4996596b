#!/usr/bin/env -S python3 -B
"""An instance is made, written to, and dropped by mistake, all between two looks at the map: within one `--ship-every` (the default
10 s here), or within an outage of the archive. The operator restores the cluster to a moment before the drop.

docs/backup.md: a write that was acknowledged before the moment is there, or the moment is refused. `verify` calls it sound, and
`restore` succeeds, with no such instance. With CONTROL=1 the instance is not dropped.
"""
import os

from lib import Cluster, need, succeed, verdict, wait_for
from lib.backups import quiet_moment, restore, start_backup
from lib.instance_backups import PORT, SMALL, listed, put, store_at

cluster = Cluster(shards=1, tune=SMALL)
folder = start_backup(cluster)  # It returns just after a look.
cluster.must("instance", "create", "kv", "staging", "--port", PORT)
need(wait_for(lambda: put(store_at(cluster.nodes[0]), "k1", "v"), 5), "the instance takes no write")
moment = quiet_moment()
if not os.environ.get("CONTROL"):
    cluster.must("instance", "drop", "staging", "--yes")
restored = restore(cluster, folder, moment)
if not restored:
    succeed("the moment is refused")
verdict([not listed(restored, "staging") and "the restore succeeded without an instance, and its key, that were acknowledged before its moment"],
        "the instance is there")
