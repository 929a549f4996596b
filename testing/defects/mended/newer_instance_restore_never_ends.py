#!/usr/bin/env -S python3 -B
"""A cluster tries this release, and keeps one node of the last, which OLD names, as docs/operations.md advises. An instance is restored
into it from the backup of another cluster, which is wholly upgraded.

No shard is to use a format before the cluster has it. But nothing refuses the restore. The old node's replica stops, the command waits for it
without a word, and status says that all is healthy. With CONTROL=1 every node is upgraded.
"""
import os

import lib.cluster
from lib import STRATUM, Cluster, need, verdict, wait_for
from lib.backups import start_backup
from lib.instance_backups import PORT, SMALL

source = Cluster(nodes=1, shards=1, tune=SMALL)
source.must("instance", "create", "kv", "a", "--port", PORT)
folder = start_backup(source, "--ship-every", "300ms")
source.shut_down()
lib.cluster.STRATUM = need(os.environ.get("OLD"), "OLD must name the last release's program")
cluster = Cluster(shards=1, tune=SMALL, second=True)
lib.cluster.STRATUM = STRATUM
for node in cluster.nodes[:5 if os.environ.get("CONTROL") else 4]:
    cluster.kill(node)
    node.entry["argv"][0] = STRATUM
    cluster.start(node)
    need(wait_for(lambda: not cluster.unhealthy(), 30), f"{node} is not healthy")
code, said = cluster.cli("instance", "restore", "a", folder, "--port", PORT, timeout=70)
verdict([code is None and f"the restore of an empty instance has not ended in 70 s, and status finds {cluster.findings() or 'nothing'}"], said[:100])
